package com.kavra.search.engine.search.result;

/**
 * The buckets that shards left out of a terms aggregation, although they may affect the response.
 *
 * @param bucketCount a lower bound of their number, summed over the shards
 * @param maxDocCount the most documents that one key can have in them, or {@link #UNBOUNDED}
 */
public record MissingBuckets(long bucketCount, long maxDocCount) {
  public static final MissingBuckets NONE = new MissingBuckets(0, 0);
  public static final long UNBOUNDED = 1L << 48;

  MissingBuckets add(MissingBuckets other) {
    return other.bucketCount == 0
        ? this
        : new MissingBuckets(
            bucketCount + other.bucketCount, Math.min(UNBOUNDED, maxDocCount + other.maxDocCount));
  }
}
