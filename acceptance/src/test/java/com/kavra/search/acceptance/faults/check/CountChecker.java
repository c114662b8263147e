package com.kavra.search.acceptance.faults.check;

import com.kavra.search.acceptance.faults.history.Filter;
import com.kavra.search.acceptance.faults.history.Listing;
import com.kavra.search.acceptance.faults.history.Read;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * P3, I6 and I7: totals and facet counts are exact. They equal the hits of the same response.
 * Otherwise only documents whose match a concurrent write changes may count either way.
 */
final class CountChecker implements Checker {
  @Override
  public void check(IndexedHistory history, Consumer<String> violations) {
    for (Read read : history.getReads()) {
      List<List<Listing>> candidatesByKey =
          read.kind().returnsAllMatches()
              ? read.hits().stream().map(hit -> List.of(hit.listing())).toList()
              : IntStream.range(read.fromKey(), read.toKey())
                  .mapToObj(key -> history.getTimeline(key).getPossibleListings(read.exchange()))
                  .toList();
      checkCount(read, Filter.NONE, read.total(), candidatesByKey, violations);
      long facetSum = 0;
      for (int brand = 0; brand < read.brandCounts().size(); brand++) {
        long count = read.brandCounts().get(brand);
        checkCount(
            read, new Filter(Filter.Kind.BRAND_TERM, brand), count, candidatesByKey, violations);
        facetSum += count;
      }
      if (!read.brandCounts().isEmpty() && facetSum != read.total()) {
        violations.accept(
            "%s has total %d and facets %s".formatted(read, read.total(), read.brandCounts()));
      }
    }
  }

  private static void checkCount(
      Read read,
      Filter bucket,
      long count,
      List<List<Listing>> candidatesByKey,
      Consumer<String> violations) {
    long minCount = 0;
    long maxCount = 0;
    for (List<Listing> candidates : candidatesByKey) {
      boolean mustMatch = true;
      boolean canMatch = false;
      for (Listing listing : candidates) {
        mustMatch &= read.filter().mustMatch(listing) && bucket.mustMatch(listing);
        canMatch |= read.filter().canMatch(listing) && bucket.canMatch(listing);
      }
      minCount += mustMatch ? 1 : 0;
      maxCount += canMatch ? 1 : 0;
    }
    if (count < minCount || count > maxCount) {
      violations.accept(
          "%s counted %d for %s, expected %d to %d"
              .formatted(read, count, bucket, minCount, maxCount));
    }
  }
}
