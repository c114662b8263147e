package com.kavra.search.cluster.snapshot.repository;

import com.kavra.search.cluster.snapshot.store.BlobStore;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Detects that one blocking file operation makes no progress, as on a hung disk or mount. It counts
 * ticks instead of reading a clock, so a pause of the process is no stall. Thread-safe.
 */
public final class StallDetector {
  public static final Duration TICK_INTERVAL = Duration.ofSeconds(1);
  public static final int TIMEOUT_SECONDS = 20;

  private static final long MIN_BYTES_PER_SECOND = 4 << 20;

  private final AtomicLong remainingTickCount = new AtomicLong(TIMEOUT_SECONDS);
  private volatile long minTickCount;

  /**
   * Returns the timeout of a step that processes {@code byteCount} bytes without reporting
   * progress.
   */
  public static Duration computeTimeout(long byteCount) {
    return Duration.ofSeconds(TIMEOUT_SECONDS + byteCount / MIN_BYTES_PER_SECOND);
  }

  /** Counts one {@link #TICK_INTERVAL}. */
  public void recordTick() {
    remainingTickCount.decrementAndGet();
  }

  public boolean isStalled() {
    return remainingTickCount.get() <= 0;
  }

  /** Leaves each later step the time for two attempts of a request to {@code store}. */
  void allowRetry(BlobStore store) {
    minTickCount = 2 * store.getReadTimeout().toSeconds();
  }

  void recordProgress() {
    startStep(0);
  }

  /** Records progress, and expects no more until {@code byteCount} bytes have been processed. */
  void startStep(long byteCount) {
    remainingTickCount.set(Math.max(minTickCount, computeTimeout(byteCount).toSeconds()));
  }

  /** Suspends the timeout until the next progress. */
  void suspendTimeout() {
    remainingTickCount.set(Long.MAX_VALUE);
  }
}
