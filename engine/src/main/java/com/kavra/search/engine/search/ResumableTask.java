package com.kavra.search.engine.search;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.kavra.search.scheduler.TimeSlice;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Work that can be suspended at the end of a time slice. Calls may come from different threads, one
 * after another. A task holds only memory, so it is cancelled by not running it again. The snapshot
 * that it reads must stay retained during every call.
 */
public interface ResumableTask<T> {
  /**
   * Makes progress until the task is finished or {@code slice} has expired.
   *
   * @return whether the task is finished
   * @throws KavraException if the request turns out to be invalid or exceeds a memory limit
   */
  boolean run(TimeSlice slice);

  /** Returns the result of the finished task. */
  T getResult();

  /** Runs the task to its end and returns its result. */
  default T runToCompletion() {
    checkState(run(TimeSlice.UNLIMITED), "the task yielded in an unlimited time slice");
    return getResult();
  }

  /** Returns a task of one step, which calls {@code step}. */
  static <T> ResumableTask<T> fromStep(Supplier<T> step) {
    return new ResumableTask<>() {
      private @Nullable T result;

      @Override
      public boolean run(TimeSlice slice) {
        result = step.get();
        return true;
      }

      @Override
      public T getResult() {
        return requireNonNull(result);
      }
    };
  }

  /** Returns a task that runs this one, and then applies {@code mapper} to its result. */
  default <R> ResumableTask<R> mapResult(Function<T, R> mapper) {
    return thenRun(result -> fromStep(() -> mapper.apply(result)));
  }

  /**
   * Returns a task that runs this one, and then the one that {@code factory} creates from its
   * result.
   */
  default <R> ResumableTask<R> thenRun(Function<T, ResumableTask<R>> factory) {
    ResumableTask<T> first = this;
    return new ResumableTask<>() {
      private @Nullable ResumableTask<R> second;

      @Override
      public boolean run(TimeSlice slice) {
        if (second == null && first.run(slice)) {
          second = factory.apply(first.getResult());
        }
        return second != null && second.run(slice);
      }

      @Override
      public R getResult() {
        return requireNonNull(second).getResult();
      }
    };
  }
}
