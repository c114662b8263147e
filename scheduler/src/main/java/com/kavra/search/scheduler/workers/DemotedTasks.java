package com.kavra.search.scheduler.workers;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.MinMaxPriorityQueue;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The demoted tasks that wait for a slice, in one flow for each {@linkplain SearchTask#computeShape
 * shape}. A flood of searches that only look cheap has few shapes, so as in fair queueing it delays
 * and evicts its own kind, not the occasional ordinary search that costs as much.
 *
 * <p>No flow is empty. Not thread-safe.
 */
final class DemotedTasks {
  /** Before this wait, the estimate of the backlog is too uncertain to reject a search. */
  static final long MIN_EVICTION_WAIT_NANOS = Duration.ofSeconds(5).toNanos();

  /**
   * The tasks of this many searches, which one {@code _msearch} may run at once, may exceed the
   * capacity. Each search has one task for each of its shards on the node.
   */
  private static final int MAX_SEARCH_COUNT_OVER_CAPACITY = 8;

  private static final Comparator<TaskEntry> BY_CPU_TIME =
      Comparator.comparingLong(TaskEntry::getCpuNanos);

  private final int capacity;
  private final Map<Integer, MinMaxPriorityQueue<TaskEntry>> flowsByShape = new HashMap<>();
  private int size;

  DemotedTasks(int capacity) {
    this.capacity = capacity;
  }

  int getSize() {
    return size;
  }

  void addTask(TaskEntry entry) {
    flowsByShape
        .computeIfAbsent(entry.getShape(), _ -> MinMaxPriorityQueue.orderedBy(BY_CPU_TIME).create())
        .add(entry);
    size++;
  }

  /**
   * Removes and returns the oldest task of the largest flow, if the capacity is exceeded or if
   * beside other searches that task would miss its deadline. There must be a task.
   *
   * @param backlogNanos the expected time until all expensive tasks have finished
   */
  @Nullable TaskEntry evictTask(long backlogNanos, long nowNanos) {
    MinMaxPriorityQueue<TaskEntry> largestFlow = selectFlow(flow -> -flow.size());
    TaskEntry oldest = Collections.min(largestFlow, TaskEntry.BY_AGE);
    boolean isOverdue =
        nowNanos - oldest.getSubmitNanos() > MIN_EVICTION_WAIT_NANOS
            && nowNanos + backlogNanos - oldest.getDeadlineNanos() > 0
            && hasMoreSearchesThan(1);
    if (!isOverdue && !isOverCapacity()) {
      return null;
    }
    largestFlow.remove(oldest);
    return recordRemoval(largestFlow, oldest);
  }

  /** Removes the task with the least CPU time, multiplied by the size of its flow. */
  TaskEntry removeShortest() {
    MinMaxPriorityQueue<TaskEntry> selectedFlow =
        selectFlow(flow -> flow.size() * flow.element().getCpuNanos());
    return recordRemoval(selectedFlow, selectedFlow.removeFirst());
  }

  /**
   * Removes the task with the most CPU time, unless there is none or it fails {@code condition}.
   */
  @Nullable TaskEntry removeLongestIf(Predicate<TaskEntry> condition) {
    if (size == 0) {
      return null;
    }
    MinMaxPriorityQueue<TaskEntry> selectedFlow =
        selectFlow(flow -> -getLongest(flow).getCpuNanos());
    return condition.test(getLongest(selectedFlow))
        ? recordRemoval(selectedFlow, selectedFlow.removeLast())
        : null;
  }

  void removeTasksIf(Predicate<TaskEntry> condition) {
    flowsByShape.values().forEach(flow -> flow.removeIf(condition));
    flowsByShape.values().removeIf(MinMaxPriorityQueue::isEmpty);
    size = flowsByShape.values().stream().mapToInt(MinMaxPriorityQueue::size).sum();
  }

  private boolean isOverCapacity() {
    return size > capacity
        && hasMoreSearchesThan(Math.min(capacity, MAX_SEARCH_COUNT_OVER_CAPACITY));
  }

  private boolean hasMoreSearchesThan(int searchCount) {
    return flowsByShape.values().stream()
        .flatMap(Collection::stream)
        .map(TaskEntry::getSearchKey)
        .distinct()
        .skip(searchCount)
        .findAny()
        .isPresent();
  }

  private MinMaxPriorityQueue<TaskEntry> selectFlow(
      ToLongFunction<MinMaxPriorityQueue<TaskEntry>> keyToMinimize) {
    return Collections.min(flowsByShape.values(), Comparator.comparingLong(keyToMinimize));
  }

  private TaskEntry recordRemoval(MinMaxPriorityQueue<TaskEntry> flow, TaskEntry entry) {
    size--;
    if (flow.isEmpty()) {
      flowsByShape.remove(entry.getShape());
    }
    return entry;
  }

  private static TaskEntry getLongest(MinMaxPriorityQueue<TaskEntry> flow) {
    return requireNonNull(flow.peekLast());
  }
}
