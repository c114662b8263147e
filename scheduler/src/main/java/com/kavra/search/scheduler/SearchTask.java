package com.kavra.search.scheduler;

import com.kavra.search.scheduler.memory.MemoryAccount;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Resumable search work.
 *
 * <p>Successive calls may come from different threads, but never overlap, and each happens before
 * the next. A submitted task ends with exactly one call of {@link #complete} or {@link #abort}.
 */
public interface SearchTask {
  /**
   * Works until the result is ready or {@code slice} has expired. The calling thread may have a low
   * kernel priority, so this method must not hold a lock that other requests wait for.
   *
   * @return true if the result is ready, false if the task needs another slice
   */
  boolean runSlice(TimeSlice slice);

  /** Delivers the result. Called on a search worker once {@link #runSlice} has returned true. */
  void complete();

  /**
   * Ends the task without a result. Called on a search worker or the submitting thread.
   *
   * @param cause a busy error if the scheduler had no room, a {@code CancellationException} if
   *     {@link #isCancelled} returned true, or whatever {@link #runSlice} threw
   */
  void abort(Throwable cause);

  /**
   * Returns a hash that is equal for searches that differ only in their values. The scheduler
   * expects them to need equal CPU time. May be called from any thread.
   */
  default int computeShape() {
    return 0;
  }

  /** Returns the time from the submission of the task to the deadline of its search. */
  default long getTimeoutNanos() {
    return TimeUnit.SECONDS.toNanos(25);
  }

  /**
   * Returns a value that is equal for the tasks of one search, such as those of its shards. They
   * are no overload for each other. May be called from any thread.
   */
  default Object getSearchKey() {
    return this;
  }

  /**
   * Returns whether an earlier task of the search has waited in this node's queue. This one then
   * goes before the tasks of new searches.
   */
  default boolean isFollowUp() {
    return false;
  }

  /**
   * Returns whether the search will queue again for its query. If such a task is nearly free, it
   * goes before those of queries, so that the search waits only once.
   */
  default boolean precedesQuery() {
    return false;
  }

  /** Returns whether the task should wait out an overload, since other nodes work on its search. */
  default boolean toleratesQueueing() {
    return false;
  }

  /** Returns the account that {@link CurrentTask} charges, or null if the task reserves nothing. */
  default @Nullable MemoryAccount getMemoryAccount() {
    return null;
  }

  /** Returns whether nobody waits for the result. May be called from any thread at any time. */
  boolean isCancelled();
}
