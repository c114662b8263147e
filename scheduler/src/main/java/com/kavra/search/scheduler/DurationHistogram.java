package com.kavra.search.scheduler;

import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/**
 * Counts durations in buckets whose upper bounds double from 16 microseconds to 34 seconds, and one
 * bucket for the rest. A further bound at 50 ms, the latency target, splits one bucket. Recording
 * takes no lock and does not allocate. Thread-safe.
 */
public final class DurationHistogram {
  /** The number of buckets, including the unbounded last one. */
  public static final int BUCKET_COUNT = 24;

  /** The bucket that ends at the latency target. */
  public static final int TARGET_BUCKET_INDEX = 12;

  private static final long TARGET_NANOS = 50_000_000;

  private static final int FIRST_BOUND_BITS = 14;

  private final LongAdder[] bucketCounts =
      Stream.generate(LongAdder::new).limit(BUCKET_COUNT).toArray(LongAdder[]::new);
  private final LongAdder totalNanos = new LongAdder();

  /** Returns the exclusive upper bound of a bucket, which is infinite for the last one. */
  public static double getUpperBoundSeconds(int bucketIndex) {
    return switch (bucketIndex) {
      case BUCKET_COUNT - 1 -> Double.POSITIVE_INFINITY;
      case TARGET_BUCKET_INDEX -> TARGET_NANOS / 1e9;
      default ->
          (1L << (FIRST_BOUND_BITS + bucketIndex - (bucketIndex > TARGET_BUCKET_INDEX ? 1 : 0)))
              / 1e9;
    };
  }

  public void recordDuration(long nanos) {
    int bitCount = Long.SIZE - Long.numberOfLeadingZeros(Math.max(nanos, 0));
    int bucketIndex = bitCount - FIRST_BOUND_BITS + (nanos >= TARGET_NANOS ? 1 : 0);
    bucketCounts[Math.clamp(bucketIndex, 0, BUCKET_COUNT - 1)].increment();
    totalNanos.add(nanos);
  }

  /** Returns the number of durations in each bucket. The counts are not cumulative. */
  public long[] getBucketCounts() {
    return Stream.of(bucketCounts).mapToLong(LongAdder::sum).toArray();
  }

  public long getTotalNanos() {
    return totalNanos.sum();
  }
}
