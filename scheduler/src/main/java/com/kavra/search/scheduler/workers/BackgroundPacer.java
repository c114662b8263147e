package com.kavra.search.scheduler.workers;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Makes one thread of low priority sleep while simple searches queue. Its kernel priority alone may
 * leave it a whole core during a burst. Sleep has to be earned by work, so under a lasting overload
 * the thread keeps a share of the time. Confined to that thread. See journal/storage-speed.md.
 */
final class BackgroundPacer implements Runnable {
  /** How a kind of work sleeps. */
  enum Policy {
    /** Runs a fifth of the time, because merges that fall behind make every search slower. */
    INDEXING(4, Duration.ofMillis(20)),
    /** Runs a tenth of the time. */
    EXPENSIVE_SEARCH(9, Duration.ofNanos(9 * ExpensiveQueue.SLICE_NANOS));

    final int sleepPerWork;
    final long sleepNanos;

    Policy(int sleepPerWork, Duration sleep) {
      this.sleepPerWork = sleepPerWork;
      this.sleepNanos = sleep.toNanos();
    }
  }

  static final long WORK_NANOS = Duration.ofMillis(1).toNanos();
  static final long MAX_SLEEP_CREDIT_NANOS = Duration.ofSeconds(1).toNanos();
  static final long MAX_QUEUE_DELAY_NANOS = Duration.ofMillis(1).toNanos();

  /** The task calls about once a microsecond, which is too often to read the clock. */
  static final int CALLS_PER_CHECK = 32;

  private final Policy policy;
  private final LongSupplier queueDelayNanos;
  private final LongSupplier clock;
  private final LongConsumer sleeper;
  private int callCount;
  private long workStartNanos;
  private long sleepCreditNanos;

  BackgroundPacer(
      Policy policy, LongSupplier queueDelayNanos, LongSupplier clock, LongConsumer sleeper) {
    this.policy = policy;
    this.queueDelayNanos = queueDelayNanos;
    this.clock = clock;
    this.sleeper = sleeper;
    this.workStartNanos = clock.getAsLong();
  }

  /** Returns a pacer on the system clock. */
  static BackgroundPacer create(Policy policy, LongSupplier queueDelayNanos) {
    return new BackgroundPacer(policy, queueDelayNanos, System::nanoTime, LockSupport::parkNanos);
  }

  /** Called between steps of about a microsecond. */
  @Override
  public void run() {
    if (++callCount % CALLS_PER_CHECK != 0 || clock.getAsLong() - workStartNanos < WORK_NANOS) {
      return;
    }
    recordWork(WORK_NANOS);
    workStartNanos = clock.getAsLong();
  }

  /** Called after a step of {@code workNanos}. */
  void recordWork(long workNanos) {
    sleepCreditNanos =
        Math.min(MAX_SLEEP_CREDIT_NANOS, sleepCreditNanos + policy.sleepPerWork * workNanos);
    if (sleepCreditNanos >= policy.sleepNanos
        && queueDelayNanos.getAsLong() > MAX_QUEUE_DELAY_NANOS) {
      sleepCreditNanos -= policy.sleepNanos;
      sleeper.accept(policy.sleepNanos);
    }
  }
}
