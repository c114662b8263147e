package com.kavra.search.engine.search;

import static com.google.common.base.Preconditions.checkState;

import com.kavra.search.scheduler.TimeSlice;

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
}
