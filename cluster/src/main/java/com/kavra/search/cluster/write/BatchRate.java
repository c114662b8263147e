package com.kavra.search.cluster.write;

import java.time.Duration;

/**
 * The rate of batch writes that leaves other requests their latency. Like TCP's congestion window,
 * it starts low, rises while nothing queues, and falls faster than it rises. Not thread-safe.
 */
final class BatchRate {
  static final double MIN_BYTES_PER_SECOND = 128 << 10;
  private static final double INITIAL_BYTES_PER_SECOND = 512 << 10;
  private static final double MAX_BYTES_PER_SECOND = 128 << 20;
  private static final double INCREASE_FACTOR = 1.05;
  private static final double DECREASE_FACTOR = 0.75;
  private static final long INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

  /** Chunks that all take this much longer than the fastest one queue at a leader or a replica. */
  private static final long MAX_EXTRA_LATENCY_NANOS = Duration.ofMillis(12).toNanos();

  /** After this time, a latency or a rate no longer describes the cluster. */
  private static final long MAX_SAMPLE_AGE_NANOS = Duration.ofSeconds(10).toNanos();

  private double bytesPerSecond = INITIAL_BYTES_PER_SECOND;
  private long intervalStartNanos;
  private boolean wereSearchesCongested;
  private long intervalMinLatencyNanos = Long.MAX_VALUE;
  private long minLatencyNanos = Long.MAX_VALUE;

  BatchRate(long nowNanos) {
    intervalStartNanos = nowNanos;
  }

  double getBytesPerSecond(long nowNanos) {
    return nowNanos - intervalStartNanos > MAX_SAMPLE_AGE_NANOS
        ? INITIAL_BYTES_PER_SECOND
        : bytesPerSecond;
  }

  /** Records that all shards have answered a chunk after {@code latencyNanos}. */
  void recordChunk(long latencyNanos, boolean areSearchesCongested, long nowNanos) {
    wereSearchesCongested |= areSearchesCongested;
    intervalMinLatencyNanos = Math.min(intervalMinLatencyNanos, latencyNanos);
    if (nowNanos - intervalStartNanos < INTERVAL_NANOS) {
      return;
    }
    // At the lowest rate, the latency is not due to batch writes.
    minLatencyNanos =
        bytesPerSecond <= MIN_BYTES_PER_SECOND
            ? intervalMinLatencyNanos
            : Math.min(minLatencyNanos, intervalMinLatencyNanos);
    boolean isCongested =
        wereSearchesCongested
            || intervalMinLatencyNanos - minLatencyNanos > MAX_EXTRA_LATENCY_NANOS;
    bytesPerSecond =
        Math.clamp(
            getBytesPerSecond(nowNanos) * (isCongested ? DECREASE_FACTOR : INCREASE_FACTOR),
            MIN_BYTES_PER_SECOND,
            MAX_BYTES_PER_SECOND);

    intervalStartNanos = nowNanos;
    wereSearchesCongested = false;
    intervalMinLatencyNanos = Long.MAX_VALUE;
  }
}
