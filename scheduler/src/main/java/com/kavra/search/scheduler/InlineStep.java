package com.kavra.search.scheduler;

import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a step that is usually short on an I/O thread, and aborts it if it reaches work that only a
 * worker may do, or if a {@link CurrentTask#pollPreemption} finds that it has run for too long.
 */
public final class InlineStep {
  private static final long MAX_DURATION_NANOS = Duration.ofMillis(2).toNanos();
  private static final ScopedValue<InlineStep> CURRENT = ScopedValue.newInstance();

  private final LongSupplier clock;
  private final long startNanos;

  /** Aborts a step. Code that polls passes it on, like any cancellation. */
  public static final class WorkerRequiredException extends CancellationException {
    WorkerRequiredException() {}
  }

  private InlineStep(LongSupplier clock) {
    this.clock = clock;
    startNanos = clock.getAsLong();
  }

  /**
   * Returns the result of {@code step}, or null if it must be repeated on a worker.
   *
   * @param clock returns monotonic nanoseconds
   */
  public static <T> @Nullable T tryCall(LongSupplier clock, Supplier<T> step) {
    try {
      return ScopedValue.where(CURRENT, new InlineStep(clock)).call(step::get);
    } catch (WorkerRequiredException _) {
      return null;
    }
  }

  /** Ends the enclosing {@link #tryCall}, if there is one. Call it before work that can be long. */
  public static void requireWorker() {
    if (CURRENT.isBound()) {
      throw new WorkerRequiredException();
    }
  }

  /** Returns whether the calling thread is in a {@link #tryCall} that has run for too long. */
  static boolean isExpired() {
    if (!CURRENT.isBound()) {
      return false;
    }
    InlineStep step = CURRENT.get();
    return step.clock.getAsLong() - step.startNanos > MAX_DURATION_NANOS;
  }
}
