package com.kavra.search.scheduler.workers;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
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
  static final long SLICE_NANOS = 1_000_000;

  /**
   * Leaves an admitted search time to finish on every node before its deadline. A rejection wastes
   * no work, because the search is still queued on the other nodes.
   */
  static final long MAX_EXPECTED_WAIT_NANOS = Duration.ofSeconds(4).toNanos();

  /** Searches that arrive this soon after the oldest are queued whatever their expected wait. */
  private static final long TOLERATED_BURST_NANOS = Duration.ofMillis(10).toNanos();

  private static final long INITIAL_COMPLETION_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

  private static final long EVICTION_CHECK_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

  private final int admittedCapacity;

  /** The time between two successful tasks, while there are tasks. */
  private final MovingAverage completionIntervalNanos =
      new MovingAverage(INITIAL_COMPLETION_INTERVAL_NANOS, 8);

  @GuardedBy("this")
  private long intervalStartNanos;

  @GuardedBy("this")
  private int runningCount;

  @GuardedBy("this")
  private final PriorityQueue<TaskEntry> admitted =
      new PriorityQueue<>(
          Comparator.comparing(TaskEntry::hasEnded).reversed().thenComparing(TaskEntry.BY_AGE));

  @GuardedBy("this")
  private final DemotedTasks demoted;

  @GuardedBy("this")
  private boolean demotedTurn;

  @GuardedBy("this")
  private long lastEvictionCheckNanos;

  private volatile int size;

  /** A task that was taken for one slice, and the order to which it returns. */
  record Turn(TaskEntry entry, boolean admitted) {}

  ExpensiveQueue(int admittedCapacity, int demotedCapacity) {
    this.admittedCapacity = admittedCapacity;
    this.demoted = new DemotedTasks(demotedCapacity);
  }

  /**
   * Adds a task that was classified as expensive. Returns false if there is no room and its search
   * has no task queued.
   */
  synchronized boolean offerAdmitted(TaskEntry entry) {
    startIntervalIfIdle(entry.getSubmitNanos());
    if ((admitted.size() >= admittedCapacity || isWaitTooLong(entry.getSubmitNanos()))
        && admitted.stream().map(TaskEntry::getSearchKey).noneMatch(entry.getSearchKey()::equals)) {
      return false;
    }
    admitted.add(entry);
    updateSize();
    return true;
  }

  /** Adds a demoted search. Returns the search that was evicted to make room, if any. */
  synchronized @Nullable TaskEntry addDemoted(TaskEntry entry, long nowNanos) {
    startIntervalIfIdle(nowNanos);
    demoted.addTask(entry);
    TaskEntry evicted = demoted.evictTask(estimateBacklogNanos(nowNanos), nowNanos);
    updateSize();
    return evicted;
  }

  /** Removes the task that gets the next slice, or returns null if there is none. */
  synchronized @Nullable Turn poll() {
    if (size == 0) {
      return null;
    }
    demotedTurn = !demotedTurn;
    runningCount++;
    Turn turn =
        demotedTurn && demoted.getSize() > 0
            ? new Turn(demoted.removeShortest(), false)
            : new Turn(removeOldest(), true);
    updateSize();
    return turn;
  }

  /**
   * Like {@link #poll}, for only the demoted task with the least CPU time. Simple searches may wait
   * for what it builds.
   */
  synchronized @Nullable Turn pollDemoted() {
    if (demoted.getSize() == 0) {
      return null;
    }
    runningCount++;
    Turn turn = new Turn(demoted.removeShortest(), false);
    updateSize();
    return turn;
  }

  /** Ends the waiting tasks of the first order with a 429, and removes them. */
  synchronized List<TaskEntry> rejectAdmitted(String reason) {
    List<TaskEntry> rejected = new ArrayList<>(admitted);
    admitted.clear();
    updateSize();
    for (TaskEntry entry : rejected) {
      if (!entry.hasEnded()) {
        entry.endAsBusy(reason);
      }
    }
    return rejected;
  }

  /**
   * Takes back a task that needs another slice, even if the queue has filled. Returns false if the
   * task has ended or is suspended instead.
   */
  synchronized boolean finishTurn(Turn turn, long nowNanos) {
    runningCount--;
    if (turn.entry().hasSucceeded()) {
      completionIntervalNanos.addSample(nowNanos - intervalStartNanos);
      intervalStartNanos = nowNanos;
    }
    if (turn.entry().hasEnded() || turn.entry().isSuspended()) {
      turn.entry().markExpensive();
      return false;
    }
    if (turn.admitted()) {
      admitted.add(turn.entry());
    } else {
      demoted.addTask(turn.entry());
      evictOverdueTask(nowNanos);
    }
    updateSize();
    return true;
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
  private void startIntervalIfIdle(long nowNanos) {
    if (size + runningCount == 0) {
      intervalStartNanos = nowNanos;
    }
  }

  @GuardedBy("this")
  private boolean isWaitTooLong(long nowNanos) {
    TaskEntry oldest = admitted.peek();
    return oldest != null
        && nowNanos - oldest.getSubmitNanos() > TOLERATED_BURST_NANOS
        && admitted.size() * estimateIntervalNanos(nowNanos) > MAX_EXPECTED_WAIT_NANOS;
  }

  @GuardedBy("this")
  private long estimateBacklogNanos(long nowNanos) {
    return (admitted.size() + demoted.getSize()) * estimateIntervalNanos(nowNanos);
  }

  @GuardedBy("this")
  private long estimateIntervalNanos(long nowNanos) {
    // The interval in progress is a lower bound of the next sample.
    return Math.max(
        completionIntervalNanos.getMean(),
        (nowNanos - intervalStartNanos) / Math.max(1, runningCount));
  }

  /** The evicted task stays queued, and its next turn reports the 429. */
  @GuardedBy("this")
  private void evictOverdueTask(long nowNanos) {
    if (Math.abs(nowNanos - lastEvictionCheckNanos) >= EVICTION_CHECK_INTERVAL_NANOS) {
      lastEvictionCheckNanos = nowNanos;
      TaskEntry evicted = demoted.evictTask(estimateBacklogNanos(nowNanos), nowNanos);
      if (evicted != null) {
        evicted.endAsBusy("the node's expensive searches cannot all finish within their timeouts");
        admitted.add(evicted);
      }
    }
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
