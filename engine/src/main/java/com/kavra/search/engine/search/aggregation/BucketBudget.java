package com.kavra.search.engine.search.aggregation;

import com.kavra.search.engine.search.result.BucketLimits;

/** Counts the buckets of all aggregators of one search against the limit (I12). */
final class BucketBudget {
  private long bucketCount;

  /** Counts {@code count} more buckets, and throws a 400 past the limit. */
  void addBuckets(long count) {
    bucketCount += count;
    BucketLimits.checkCollectedCount(bucketCount);
  }
}
