package com.kavra.search.server.http.connection;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Reports the transfer of a request or a response that is slow, or takes too long. Confined to its
 * event loop.
 */
final class TransferTimer {
  static final long MIN_CONTENDED_BYTES_PER_SECOND = 256 << 10;
  private static final long PERIOD_NANOS = Duration.ofSeconds(1).toNanos();

  private final long deadlineNanos;
  private final LongSupplier transferredBytes;
  private final Runnable slowTransferAction;
  private final Runnable expiryAction;
  private final Future<?> checks;
  private long lastTransferredBytes;

  /**
   * Starts the timer.
   *
   * @param slowTransferAction runs after each second with less than {@link
   *     #MIN_CONTENDED_BYTES_PER_SECOND}, and may free memory that other requests need
   * @param expiryAction runs at most once
   */
  TransferTimer(
      EventLoop eventLoop,
      Duration timeout,
      LongSupplier transferredBytes,
      Runnable slowTransferAction,
      Runnable expiryAction) {
    this.deadlineNanos = System.nanoTime() + timeout.toNanos();
    this.transferredBytes = transferredBytes;
    this.slowTransferAction = slowTransferAction;
    this.expiryAction = expiryAction;
    lastTransferredBytes = transferredBytes.getAsLong();
    long periodNanos = Math.min(PERIOD_NANOS, timeout.toNanos());
    checks =
        eventLoop.scheduleWithFixedDelay(
            this::checkProgress, periodNanos, periodNanos, TimeUnit.NANOSECONDS);
  }

  void cancel() {
    checks.cancel(false);
  }

  private void checkProgress() {
    long progressBytes = transferredBytes.getAsLong() - lastTransferredBytes;
    lastTransferredBytes += progressBytes;
    if (System.nanoTime() - deadlineNanos >= 0) {
      cancel();
      expiryAction.run();
    } else if (progressBytes < MIN_CONTENDED_BYTES_PER_SECOND) {
      slowTransferAction.run();
    }
  }
}
