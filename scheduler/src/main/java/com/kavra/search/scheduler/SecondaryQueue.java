package com.kavra.search.scheduler;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/** A queue that gets a fixed share of the time of each worker that has other work. Thread-safe. */
final class SecondaryQueue {
  /** A longer step was paused, or has lost its worker. */
  private static final long MAX_CHARGED_STEP_NANOS = Duration.ofMillis(10).toNanos();

  private final Deque<TaskEntry> tasks = new ConcurrentLinkedDeque<>();
  private final AtomicInteger size = new AtomicInteger();
  private final Multiset<Object> searchKeys = ConcurrentHashMultiset.create();
  private final double timeShare;

  /** By worker, the time at which the queue is next due. */
  private final AtomicLongArray dueNanos;

  SecondaryQueue(int workerCount, double timeShare, long nowNanos) {
    this.timeShare = timeShare;
    dueNanos = new AtomicLongArray(workerCount);
    for (int i = 0; i < workerCount; i++) {
      dueNanos.set(i, nowNanos);
    }
  }

  void addFirst(TaskEntry entry) {
    size.incrementAndGet();
    searchKeys.add(entry.getSearchKey());
    tasks.addFirst(entry);
  }

  void addLast(TaskEntry entry) {
    size.incrementAndGet();
    searchKeys.add(entry.getSearchKey());
    tasks.addLast(entry);
  }

  int getSize() {
    return size.get();
  }

  boolean hasTaskOfSameSearch(TaskEntry entry) {
    return searchKeys.contains(entry.getSearchKey());
  }

  boolean hasTaskOfOtherSearch(TaskEntry entry) {
    return searchKeys.elementSet().stream().anyMatch(key -> !key.equals(entry.getSearchKey()));
  }

  /** Returns whether the queue has a task, and has had less than its share of the worker. */
  boolean isDue(int workerIndex, long nowNanos) {
    return getSize() > 0 && nowNanos - dueNanos.get(workerIndex) >= 0;
  }

  /** Takes a task. Until {@link #chargeStep} corrects it, its step counts as the longest. */
  @Nullable TaskEntry poll(int workerIndex, long nowNanos) {
    TaskEntry entry = tasks.poll();
    if (entry != null) {
      size.decrementAndGet();
      searchKeys.remove(entry.getSearchKey());
      chargeStep(workerIndex, nowNanos, MAX_CHARGED_STEP_NANOS);
    }
    return entry;
  }

  void chargeStep(int workerIndex, long startNanos, long stepNanos) {
    dueNanos.set(
        workerIndex, startNanos + (long) (Math.min(stepNanos, MAX_CHARGED_STEP_NANOS) / timeShare));
  }
}
