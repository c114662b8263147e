package com.kavra.search.engine.search.aggregation;

import com.kavra.search.engine.search.result.BucketLimits;
import com.kavra.search.scheduler.CurrentTask;

/** Counts the buckets of all aggregators of one search against the limit (I12). */
final class BucketBudget {
  /** The counters and hash table entries of a bucket, or the summary of a metric. */
  private static final long BUCKET_BYTES = 48;

  private long bucketCount;

  /** Counts {@code count} more buckets, and reserves their memory. Throws a 4xx past a limit. */
  void addBuckets(long count) {
    bucketCount += count;
    BucketLimits.checkCollectedCount(bucketCount);
    CurrentTask.reserveMemory(count * BUCKET_BYTES);
  }
}
