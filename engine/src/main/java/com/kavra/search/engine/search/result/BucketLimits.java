package com.kavra.search.engine.search.result;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.search.Aggregation;
import com.kavra.search.scheduler.CurrentTask;

/** Bounds the memory of aggregations (I12). */
public final class BucketLimits {
  /** The most buckets in a response; OpenSearch's default {@code search.max_buckets}. */
  public static final int MAX_RESPONSE_BUCKETS = 65_535;

  /** The most buckets of one pass of a search before they are cut to the requested sizes. */
  public static final int MAX_COLLECTED_BUCKETS = 1_000_000;

  /** The memory of one bucket or metric of a result, without its key and its children. */
  static final long RESULT_BYTES = 64;

  private BucketLimits() {}

  /** Reserves the memory of {@code bucketCount} result buckets of {@code aggregation}. */
  public static void reserveResultBuckets(Aggregation aggregation, long bucketCount) {
    CurrentTask.pollPreemption();
    CurrentTask.reserveMemory(
        bucketCount * (1 + aggregation.subAggregations().size()) * RESULT_BYTES);
  }

  /** Throws a 400 if {@code bucketCount} exceeds {@link #MAX_COLLECTED_BUCKETS}. */
  public static void checkCollectedCount(long bucketCount) {
    if (bucketCount > MAX_COLLECTED_BUCKETS) {
      throw createCollectedLimitException();
    }
  }

  static KavraException createCollectedLimitException() {
    return ErrorType.ILLEGAL_ARGUMENT.createException(
        "too many buckets: exact aggregation is limited to %d distinct buckets;"
            + " narrow the query or aggregate on a field with fewer values",
        MAX_COLLECTED_BUCKETS);
  }

  static void checkResponseCount(double bucketCount) {
    if (bucketCount > MAX_RESPONSE_BUCKETS) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "too many buckets: a response may have at most %d, got at least %.0f",
          MAX_RESPONSE_BUCKETS, bucketCount);
    }
  }
}
