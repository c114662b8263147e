package com.kavra.search.scheduler;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Tells a running {@link SearchTask} when to return control to the scheduler. */
@FunctionalInterface
public interface TimeSlice {
  /** A slice that never expires, for callers that run a task to completion. */
  TimeSlice UNLIMITED = () -> false;

  /**
   * Never expires, but lets the scheduler pause or end the task, for work that cannot return to it.
   */
  TimeSlice PREEMPTIBLE =
      () -> {
        CurrentTask.pollPreemption();
        return false;
      };

  /**
   * Returns whether the task must save its position and return. A call reads the clock, so poll
   * every 50 to 100 microseconds of work, not for every document.
   */
  boolean isExpired();

  /**
   * Ends this slice, and delays the task's next one until {@code event} has completed. A slice that
   * no scheduler owns ignores it, so the task must check the event again.
   */
  default void suspendUntil(CompletableFuture<?> event) {}

  /**
   * Returns true once {@code event} has completed, or throws its failure. Returns false if the task
   * must return and call again in its next slice, which follows the event. A slice that no
   * scheduler owns blocks instead.
   */
  default boolean tryAwait(CompletableFuture<?> event) {
    if (!event.isDone()) {
      suspendUntil(event);
      if (isExpired()) {
        return false;
      }
    }
    try {
      event.join();
      return true;
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
