package com.kavra.search.engine.search.aggregation;

import com.kavra.search.engine.search.result.BucketLimits;
import com.kavra.search.scheduler.CurrentTask;

/** Counts the buckets of some aggregators of one search against the limit (I12). */
final class BucketBudget {
  /** The counters and hash table entries of a bucket, or the summary of a metric. */
  private static final long BUCKET_BYTES = 48;

  private final boolean throwsPastLimit;
  private final boolean allowsSamples;
  private long bucketCount;

  /** Without {@code throwsPastLimit}, the owner must stop once {@link #isPastLimit}. */
  BucketBudget(boolean throwsPastLimit, boolean allowsSamples) {
    this.throwsPastLimit = throwsPastLimit;
    this.allowsSamples = allowsSamples;
  }

  /** Returns whether each bucket of a percentiles aggregation also keeps a sample of its values. */
  boolean allowsSamples() {
    return allowsSamples;
  }

  boolean isPastLimit() {
    return bucketCount > BucketLimits.MAX_COLLECTED_BUCKETS;
  }

  long getBucketCount() {
    return bucketCount;
  }

  /** Counts {@code count} more buckets, and reserves their memory. Throws a 4xx past a limit. */
  void addBuckets(long count) {
    bucketCount += count;
    // The owner checks between batches, and one batch may not add another whole limit.
    BucketLimits.checkCollectedCount(throwsPastLimit ? bucketCount : bucketCount / 2);
    CurrentTask.reserveMemory(count * BUCKET_BYTES);
  }
}
