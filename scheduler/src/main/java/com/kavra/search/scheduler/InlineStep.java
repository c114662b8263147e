package com.kavra.search.scheduler;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a step that is usually short on the calling thread, and gives it up if it reaches work that
 * only a worker may do.
 */
public final class InlineStep {
  private static final ScopedValue<Boolean> IS_INLINE = ScopedValue.newInstance();

  private static final class WorkerRequiredException extends RuntimeException {
    WorkerRequiredException() {
      super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    }
  }

  private InlineStep() {}

  /** Returns the result of {@code step}, or null if it must be repeated on a worker. */
  public static <T> @Nullable T tryCall(Supplier<T> step) {
    try {
      return ScopedValue.where(IS_INLINE, true).call(step::get);
    } catch (WorkerRequiredException _) {
      return null;
    }
  }

  /** Ends the enclosing {@link #tryCall}, if there is one. Call it before work that can be long. */
  public static void requireWorker() {
    if (IS_INLINE.isBound()) {
      throw new WorkerRequiredException();
    }
  }
}
