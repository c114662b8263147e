package com.kavra.search.server.http.connection;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Ends the transfer of a request or a response that takes too long. A slow client may take the
 * whole timeout, unless it holds memory that other requests need. Confined to its event loop.
 */
final class TransferTimer {
  static final long MIN_CONTENDED_BYTES_PER_SECOND = 256 << 10;
  private static final long PERIOD_NANOS = Duration.ofSeconds(1).toNanos();

  private final long deadlineNanos;
  private final LongSupplier transferredBytes;
  private final BooleanSupplier holdsContendedMemory;
  private final Runnable expiryAction;
  private final Future<?> checks;
  private long lastTransferredBytes;

  /** Starts the timer. {@code expiryAction} runs at most once. */
  TransferTimer(
      EventLoop eventLoop,
      Duration timeout,
      LongSupplier transferredBytes,
      BooleanSupplier holdsContendedMemory,
      Runnable expiryAction) {
    this.deadlineNanos = System.nanoTime() + timeout.toNanos();
    this.transferredBytes = transferredBytes;
    this.holdsContendedMemory = holdsContendedMemory;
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
    if (System.nanoTime() - deadlineNanos >= 0
        || (progressBytes < MIN_CONTENDED_BYTES_PER_SECOND
            && holdsContendedMemory.getAsBoolean())) {
      cancel();
      expiryAction.run();
    }
  }
}
