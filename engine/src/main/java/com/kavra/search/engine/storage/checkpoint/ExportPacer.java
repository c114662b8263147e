package com.kavra.search.engine.storage.checkpoint;

import java.util.function.LongSupplier;

/**
 * Makes one thread of an export yield to searches as a merge does, but for at most half of the
 * time, because moves are what relieves an overloaded node. Confined to that thread.
 */
final class ExportPacer implements Runnable {
  /** The export calls about once a microsecond, which is too often to read the clock. */
  static final int CALLS_PER_CHECK = 256;

  private static final long MAX_SLEEP_CREDIT_NANOS = 1_000_000_000;

  private final Runnable mergePacer;
  private final LongSupplier clock;
  private int callCount;
  private long workStartNanos;
  private long sleepCreditNanos;

  ExportPacer(Runnable mergePacer, LongSupplier clock) {
    this.mergePacer = mergePacer;
    this.clock = clock;
    workStartNanos = clock.getAsLong();
  }

  @Override
  public void run() {
    if (++callCount % CALLS_PER_CHECK != 0) {
      return;
    }
    long workEndNanos = clock.getAsLong();
    sleepCreditNanos =
        Math.min(MAX_SLEEP_CREDIT_NANOS, sleepCreditNanos + workEndNanos - workStartNanos);
    for (int call = 0; sleepCreditNanos > 0 && call < CALLS_PER_CHECK; call++) {
      mergePacer.run();
    }
    workStartNanos = clock.getAsLong();
    sleepCreditNanos -= workStartNanos - workEndNanos;
  }
}
