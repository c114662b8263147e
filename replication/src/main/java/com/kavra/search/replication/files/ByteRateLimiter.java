package com.kavra.search.replication.files;

import java.time.Duration;

/** Spaces transfers out so that they average a given rate. Thread-safe. */
final class ByteRateLimiter {
  /** Unused time is credited up to this long, so that round trips do not lower the rate. */
  private static final long MAX_CREDIT_NANOS = Duration.ofMillis(20).toNanos();

  private final double nanosPerByte;
  private long paidUntilNanos;
  private int rateDivisor = 1;

  ByteRateLimiter(long bytesPerSecond, long nowNanos) {
    this.nanosPerByte = 1e9 / bytesPerSecond;
    this.paidUntilNanos = nowNanos;
  }

  synchronized void setRateDivisor(int divisor) {
    rateDivisor = divisor;
  }

  /** Accounts for {@code byteCount} transferred bytes, and returns how long to pause. */
  synchronized Duration chargeBytes(long byteCount, long nowNanos) {
    long debtNanos =
        Math.max(paidUntilNanos - nowNanos, -MAX_CREDIT_NANOS)
            + (long) (byteCount * nanosPerByte * rateDivisor);
    paidUntilNanos = nowNanos + debtNanos;
    return Duration.ofNanos(Math.max(debtNanos, 0));
  }
}
