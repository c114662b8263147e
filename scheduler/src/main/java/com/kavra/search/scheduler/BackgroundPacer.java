package com.kavra.search.scheduler;

import java.time.Duration;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Makes one long background task sleep while simple searches queue. Its kernel priority alone would
 * leave it a quarter of a core during a burst. Sleep has to be earned by work, so under a lasting
 * overload the task still runs a fifth of the time: merges that fall behind make every search
 * dearer. Confined to the task's thread. See journal/storage-speed.md.
 */
final class BackgroundPacer implements Runnable {
  static final long WORK_NANOS = Duration.ofMillis(1).toNanos();
  static final long SLEEP_NANOS = Duration.ofMillis(20).toNanos();
  static final long MAX_SLEEP_CREDIT_NANOS = Duration.ofSeconds(1).toNanos();
  static final int SLEEP_PER_WORK = 4;
  static final long MAX_QUEUE_DELAY_NANOS = Duration.ofMillis(1).toNanos();

  /** The task calls about once a microsecond, which is too often to read the clock. */
  static final int CALLS_PER_CHECK = 32;

  private final LongSupplier queueDelayNanos;
  private final LongSupplier clock;
  private final LongConsumer sleeper;
  private int callCount;
  private long workStartNanos;
  private long sleepCreditNanos;

  BackgroundPacer(LongSupplier queueDelayNanos, LongSupplier clock, LongConsumer sleeper) {
    this.queueDelayNanos = queueDelayNanos;
    this.clock = clock;
    this.sleeper = sleeper;
    this.workStartNanos = clock.getAsLong();
  }

  @Override
  public void run() {
    if (++callCount % CALLS_PER_CHECK != 0 || clock.getAsLong() - workStartNanos < WORK_NANOS) {
      return;
    }
    sleepCreditNanos =
        Math.min(MAX_SLEEP_CREDIT_NANOS, sleepCreditNanos + SLEEP_PER_WORK * WORK_NANOS);
    if (sleepCreditNanos >= SLEEP_NANOS && queueDelayNanos.getAsLong() > MAX_QUEUE_DELAY_NANOS) {
      sleepCreditNanos -= SLEEP_NANOS;
      sleeper.accept(SLEEP_NANOS);
    }
    workStartNanos = clock.getAsLong();
  }
}
