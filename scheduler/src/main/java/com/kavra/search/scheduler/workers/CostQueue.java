package com.kavra.search.scheduler.workers;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.kavra.search.scheduler.overload.LoadShedder;
import com.kavra.search.scheduler.overload.LoadShedder.Tolerance;
import java.time.Duration;
import java.util.Deque;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The simple tasks of one cost level, in the order of {@link TaskEntry#getRankNanos}. Each level is
 * overloaded, and sheds, by itself.
 *
 * <p>Thread-safe. Nearly all tasks end in their first slice, and those take no lock.
 */
final class CostQueue {
  static final Duration TARGET_DELAY = Duration.ofMillis(20);

  /** No read is admitted to an overloaded queue for a longer wait. */
  private static final long LATE_NANOS = Duration.ofMillis(250).toNanos();

  /** Leaves an overloaded node time to answer a search within 100 ms. */
  private static final long MAX_OVERLOAD_WAIT_NANOS = Duration.ofMillis(50).toNanos();

  /** For a task whose search has run on other nodes. Admission keeps the queue far shorter. */
  private static final long MAX_TOLERATED_WAIT_NANOS = Duration.ofSeconds(1).toNanos();

  /** Leaves a search time for its other phases within the default timeout. */
  private static final long MAX_WAIT_NANOS = Duration.ofSeconds(10).toNanos();

  /**
   * A shorter queue is slow because the node lacks CPU, which rejecting a few clients cannot cure.
   */
  private static final int MIN_SHEDDING_SIZE = 32;

  /**
   * A few busy clients would prolong the shedding of a short queue for ever. After this time the
   * queue may grow again, which only an overload makes it do.
   */
  private static final long MAX_SHORT_QUEUE_SHEDDING_NANOS = Duration.ofSeconds(10).toNanos();

  /** Keeps one pause from inflating the estimated delay. */
  private static final long MAX_INTERVAL_SAMPLE_NANOS = Duration.ofMillis(5).toNanos();

  private static final long TRAFFIC_MEMORY_NANOS = Duration.ofMillis(500).toNanos();

  private final int capacity;
  private final LoadShedder loadShedder;

  /** The time between the starts of two tasks, while the second one waits. */
  private final MovingAverage startIntervalNanos = new MovingAverage(0, 128);

  private volatile long lastStartNanos;
  private volatile long lastLongQueueNanos;
  private volatile @Nullable Object lastStartedSearchKey;

  private final AtomicInteger size = new AtomicInteger();
  private final Deque<TaskEntry> newTasks = new ConcurrentLinkedDeque<>();

  @GuardedBy("this")
  private final Queue<TaskEntry> startedTasks = new PriorityQueue<>(TaskEntry.BY_RANK);

  private volatile @Nullable TaskEntry firstStartedTask;

  CostQueue(int capacity, long nowNanos) {
    this.capacity = capacity;
    loadShedder = new LoadShedder(TARGET_DELAY, nowNanos);
    lastStartNanos = nowNanos - TRAFFIC_MEMORY_NANOS;
    lastLongQueueNanos = nowNanos - MAX_SHORT_QUEUE_SHEDDING_NANOS;
  }

  void addTask(TaskEntry entry) {
    size.incrementAndGet();
    if (entry.hasStarted()) {
      addStartedTask(entry);
    } else {
      newTasks.addLast(entry);
    }
  }

  @Nullable TaskEntry peekFirst() {
    if (getSize() == 0) {
      return null;
    }
    TaskEntry started = firstStartedTask;
    TaskEntry oldest = newTasks.peekFirst();
    return started == null || (oldest != null && TaskEntry.BY_RANK.compare(oldest, started) < 0)
        ? oldest
        : started;
  }

  boolean firstToleratesQueueing() {
    TaskEntry first = peekFirst();
    return first != null && first.toleratesQueueing();
  }

  @Nullable TaskEntry pollFirst() {
    TaskEntry started = firstStartedTask;
    return recordRemoval(
        started != null && started.equals(peekFirst()) ? pollStartedTask() : newTasks.pollFirst());
  }

  /**
   * Like {@link #pollFirst}, but passes over a backlog that is late already. Serving that in order
   * would make every later search late too.
   */
  @Nullable TaskEntry pollSkippingBacklog(long nowNanos) {
    if (getSize() < MIN_SHEDDING_SIZE || findOldestWaitingOver(LATE_NANOS, nowNanos) == null) {
      return pollFirst();
    }
    return recordRemoval(firstStartedTask == null ? newTasks.pollLast() : pollStartedTask());
  }

  /**
   * Removes a task that has waited too long for its first slice, if there is one. The tasks of one
   * search are no overload for each other.
   */
  @Nullable TaskEntry pollOverdue(boolean isOverloaded, long nowNanos) {
    TaskEntry oldest = newTasks.peekFirst();
    TaskEntry newest = newTasks.peekLast();
    return oldest != null
            && nowNanos - oldest.getSubmitNanos() > computeMaxWaitNanos(oldest, isOverloaded)
            && newest != null
            && !newest.getSearchKey().equals(oldest.getSearchKey())
            && newTasks.remove(oldest)
        ? recordRemoval(oldest)
        : null;
  }

  /** Returns whether a task has waited for its first slice for over half of the target. */
  boolean hasBacklog(long nowNanos) {
    return findOldestWaitingOver(TARGET_DELAY.toNanos() / 2, nowNanos) != null;
  }

  /** Returns the first task if it has missed its latency target by far. */
  @Nullable TaskEntry findLateTask(long nowNanos) {
    TaskEntry first = peekFirst();
    return first != null && nowNanos - first.getRankNanos() > LATE_NANOS ? first : null;
  }

  /**
   * Counts the arrival of a search, and returns whether to reject it.
   *
   * @param pendingCount the admitted searches that have not reached this queue yet
   */
  boolean shouldReject(int pendingCount, Tolerance tolerance, boolean isNewProcess, long nowNanos) {
    long delayNanos = estimateDelayNanos(getSize() + pendingCount, nowNanos);
    if (isNewProcess) {
      // The intervals of interpreted code overstate the wait many times.
      delayNanos = Math.min(delayNanos, LoadShedder.MAX_WARM_UP_DELAY.toNanos());
    }
    return loadShedder.shouldReject(delayNanos, tolerance, nowNanos);
  }

  /** Returns whether a task has waited for its first slice for longer than the target. */
  boolean missesTarget(long nowNanos) {
    return findOldestWaitingOver(TARGET_DELAY.toNanos(), nowNanos) != null;
  }

  boolean isShedding(long nowNanos) {
    return loadShedder.isShedding(nowNanos);
  }

  /** Records that {@code entry} gets its first slice. */
  void recordStart(TaskEntry entry, long nowNanos) {
    long intervalNanos = Math.min(nowNanos - lastStartNanos, nowNanos - entry.getSubmitNanos());
    lastStartNanos = nowNanos;
    lastStartedSearchKey = entry.getSearchKey();
    startIntervalNanos.addSample(Math.clamp(intervalNanos, 0, MAX_INTERVAL_SAMPLE_NANOS));
  }

  /** Returns whether a task has started within {@link #TRAFFIC_MEMORY_NANOS}. */
  boolean hasTraffic(long nowNanos) {
    return nowNanos - lastStartNanos < TRAFFIC_MEMORY_NANOS;
  }

  /** Returns how long {@code entry}, which has just been taken, or an older task has waited. */
  long getLongestWaitNanos(TaskEntry entry, long nowNanos) {
    TaskEntry oldest = newTasks.peekFirst();
    return Math.max(
        nowNanos - entry.getSubmitNanos(), oldest == null ? 0 : nowNanos - oldest.getSubmitNanos());
  }

  int getSize() {
    return size.get();
  }

  boolean isFull() {
    return getSize() >= capacity;
  }

  private long estimateDelayNanos(int taskCount, long nowNanos) {
    long delayNanos = taskCount * startIntervalNanos.getMean();
    if (taskCount >= MIN_SHEDDING_SIZE) {
      lastLongQueueNanos = nowNanos;
      return delayNanos;
    }
    if (nowNanos - lastLongQueueNanos > MAX_SHORT_QUEUE_SHEDDING_NANOS) {
      return 0;
    }
    if (isShedding(nowNanos)) {
      return delayNanos;
    }
    // An overload of costly searches returns with a queue that is late while it is still short.
    TaskEntry oldest = loadShedder.hasRecentlyShed(nowNanos) ? newTasks.peekFirst() : null;
    return oldest == null ? 0 : nowNanos - oldest.getSubmitNanos();
  }

  /**
   * Refusing a part of a search that has started, here or on many nodes, wastes the other parts.
   */
  private long computeMaxWaitNanos(TaskEntry entry, boolean isOverloaded) {
    if (!isOverloaded) {
      return MAX_WAIT_NANOS;
    }
    if (entry.toleratesQueueing()) {
      return MAX_TOLERATED_WAIT_NANOS;
    }
    return entry.getSearchKey().equals(lastStartedSearchKey) ? LATE_NANOS : MAX_OVERLOAD_WAIT_NANOS;
  }

  private @Nullable TaskEntry findOldestWaitingOver(long waitNanos, long nowNanos) {
    TaskEntry oldest = newTasks.peekFirst();
    return oldest != null && nowNanos - oldest.getSubmitNanos() > waitNanos ? oldest : null;
  }

  private synchronized void addStartedTask(TaskEntry entry) {
    startedTasks.add(entry);
    firstStartedTask = startedTasks.peek();
  }

  private synchronized @Nullable TaskEntry pollStartedTask() {
    TaskEntry entry = startedTasks.poll();
    firstStartedTask = startedTasks.peek();
    return entry;
  }

  private @Nullable TaskEntry recordRemoval(@Nullable TaskEntry entry) {
    if (entry != null) {
      size.decrementAndGet();
    }
    return entry;
  }
}
