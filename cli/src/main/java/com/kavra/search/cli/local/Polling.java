package com.kavra.search.cli.local;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Waits for a condition that another process makes true. */
final class Polling {
  static final Duration DEFAULT_INTERVAL = Duration.ofMillis(100);

  private Polling() {}

  /** Returns whether {@code condition} became true within {@code timeout}. */
  static boolean waitUntil(Duration timeout, BooleanSupplier condition) {
    return waitUntil(timeout, DEFAULT_INTERVAL, condition);
  }

  static boolean waitUntil(Duration timeout, Duration interval, BooleanSupplier condition) {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - startNanos > timeout.toNanos()) {
        return false;
      }
      Uninterruptibles.sleepUninterruptibly(interval);
    }
    return true;
  }
}
