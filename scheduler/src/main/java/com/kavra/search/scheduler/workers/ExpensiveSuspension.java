package com.kavra.search.scheduler.workers;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.kavra.search.scheduler.overload.WorkerLoad;
import java.time.Duration;

/**
 * Decides when expensive searches get no CPU time, so that none runs while simple searches are
 * refused (P4). That begins at a shorter queue than any refusal does. Thread-safe.
 */
final class ExpensiveSuspension {
  /** Under the standing delay that the coordinators' credit maintains in an overload. */
  static final long MIN_STANDING_DELAY_NANOS = Duration.ofMillis(4).toNanos();

  /** Spans the moments in which the queue of an overloaded node is empty. */
  static final long HOLD_NANOS = Duration.ofMillis(500).toNanos();

  /** After this long, the suspended searches get a 429 in place of a timeout. */
  static final long MAX_WAIT_NANOS = Duration.ofSeconds(2).toNanos();

  /** What happens to the searches that were admitted as expensive. */
  enum State {
    RUNNING,
    WAITING,
    REJECTED
  }

  @GuardedBy("this")
  private long startNanos;

  @GuardedBy("this")
  private long endNanos;

  ExpensiveSuspension(long nowNanos) {
    startNanos = nowNanos;
    endNanos = nowNanos;
  }

  /** Returns the state that follows from {@code load} and the loads before it. */
  synchronized State updateState(WorkerLoad load, long nowNanos) {
    if (load.isOverloaded() || load.standingDelayNanos() >= MIN_STANDING_DELAY_NANOS) {
      startNanos = nowNanos - endNanos < 0 ? startNanos : nowNanos;
      endNanos = nowNanos + HOLD_NANOS;
    }
    if (nowNanos - endNanos >= 0) {
      return State.RUNNING;
    }
    return nowNanos - startNanos < MAX_WAIT_NANOS ? State.WAITING : State.REJECTED;
  }
}
