package com.kavra.search.benchmark.workload;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * The parameters that determine every generated listing.
 *
 * @param descriptionPercent the length of descriptions, where 100 is about 715 bytes
 * @param shareCount the number of equal shares: one for each load generator process, or for each
 *     shard. Listing {@code n} belongs to share {@code n % shareCount}.
 */
public record Corpus(long seed, int listingCount, int descriptionPercent, int shareCount) {
  private static final int MAX_LISTING_COUNT = 2_100_000_000;

  public Corpus {
    checkArgument(
        listingCount >= 100 && listingCount <= MAX_LISTING_COUNT,
        "listingCount must be between 100 and %s, got %s",
        MAX_LISTING_COUNT,
        listingCount);
    checkArgument(
        descriptionPercent >= 1 && descriptionPercent <= 100,
        "descriptionPercent must be between 1 and 100, got %s",
        descriptionPercent);
    checkArgument(
        shareCount > 0 && listingCount % shareCount == 0,
        "listingCount %s must be a multiple of shareCount %s",
        listingCount,
        shareCount);
  }

  /** Returns the number of listings in one share. */
  public int getShareSize() {
    return listingCount / shareCount;
  }
}
