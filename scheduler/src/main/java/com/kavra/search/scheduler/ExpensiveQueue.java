package com.kavra.search.scheduler;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the next slice of expensive work. Two orders take turns:
 *
 * <ul>
 *   <li><b>Oldest first</b>, among the searches that were admitted as expensive. Each runs to
 *       completion, so that under overload some searches finish and few hold memory.
 *   <li><b>Least CPU time first</b>, among the demoted searches. Most of them are ordinary searches
 *       that need a few milliseconds more, and they must not wait behind scans of several seconds.
 * </ul>
 *
 * <p>The demoted search that has used most joins the first order when its age earns it the turn.
 * {@link DemotedTasks} decides which one is rejected when there are too many. Thread-safe.
 */
final class ExpensiveQueue {
  static final long SLICE_NANOS = 500_000;

  private final int admittedCapacity;

  @GuardedBy("this")
  private final PriorityQueue<TaskEntry> admitted = new PriorityQueue<>(TaskEntry.BY_AGE);

  @GuardedBy("this")
  private final DemotedTasks demoted;

  @GuardedBy("this")
  private boolean demotedTurn;

  private volatile int size;

  /** A task that was taken for one slice, and the order to which it returns. */
  record Turn(TaskEntry entry, boolean admitted) {}

  ExpensiveQueue(int admittedCapacity, int demotedCapacity) {
    this.admittedCapacity = admittedCapacity;
    this.demoted = new DemotedTasks(demotedCapacity);
  }

  /** Adds a search that was classified as expensive. Returns false if there is no room. */
  synchronized boolean offerAdmitted(TaskEntry entry) {
    if (admitted.size() >= admittedCapacity) {
      return false;
    }
    admitted.add(entry);
    updateSize();
    return true;
  }

  /** Adds a demoted search. Returns the search that was evicted to make room, if any. */
  synchronized @Nullable TaskEntry addDemoted(TaskEntry entry, long nowNanos) {
    demoted.addTask(entry);
    TaskEntry evicted = demoted.evictTask(nowNanos);
    updateSize();
    return evicted;
  }

  /** Removes the task that gets the next slice, or returns null if there is none. */
  synchronized @Nullable Turn poll() {
    if (size == 0) {
      return null;
    }
    demotedTurn = !demotedTurn;
    Turn turn =
        demotedTurn && demoted.getSize() > 0
            ? new Turn(demoted.removeShortest(), false)
            : new Turn(removeOldest(), true);
    updateSize();
    return turn;
  }

  /**
   * Takes back a task that needs another slice. It keeps its admission even if the queue filled.
   */
  synchronized void requeue(Turn turn) {
    if (turn.admitted()) {
      admitted.add(turn.entry());
    } else {
      demoted.addTask(turn.entry());
    }
    updateSize();
  }

  /** Ends and removes the waiting tasks that were cancelled, so that they free their snapshots. */
  synchronized List<TaskEntry> removeCancelled() {
    List<TaskEntry> cancelled = new ArrayList<>();
    admitted.removeIf(entry -> entry.endIfCancelled() && cancelled.add(entry));
    demoted.removeTasksIf(entry -> entry.endIfCancelled() && cancelled.add(entry));
    updateSize();
    return cancelled;
  }

  /** Returns the number of waiting tasks, without taking the lock. */
  int getSize() {
    return size;
  }

  @GuardedBy("this")
  private TaskEntry removeOldest() {
    TaskEntry oldest = admitted.peek();
    TaskEntry promoted =
        demoted.removeLongestIf(
            longest -> oldest == null || TaskEntry.BY_AGE.compare(longest, oldest) < 0);
    return promoted == null ? admitted.remove() : promoted;
  }

  @GuardedBy("this")
  private void updateSize() {
    size = admitted.size() + demoted.getSize();
  }
}
