package com.kavra.search.engine.storage.write;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntFunction;

/**
 * Numbered tasks without side effects, whose results one consumer takes in order while helper
 * threads compute later ones. The consumer never waits for a helper, which a busy machine may not
 * run for milliseconds: it computes another task meanwhile, or repeats the helper's.
 */
final class SharedTasks<T> {
  private final IntFunction<T> task;
  private final AtomicReferenceArray<T> results;
  private final AtomicInteger nextUnclaimed = new AtomicInteger();

  SharedTasks(int taskCount, IntFunction<T> task) {
    this.task = task;
    this.results = new AtomicReferenceArray<>(taskCount);
  }

  /** Computes tasks until all are claimed. Any thread may call it, or none. */
  void computeRemaining() {
    while (computeNext()) {}
  }

  /** Returns the result of a task. Called by the consumer, at most once for each. */
  T takeResult(int taskNumber) {
    nextUnclaimed.accumulateAndGet(taskNumber, Math::max);
    while (results.get(taskNumber) == null && computeNext()) {}
    T result = results.getAndSet(taskNumber, null);
    return result == null ? task.apply(taskNumber) : result;
  }

  /** Leaves the unclaimed tasks undone. */
  void cancel() {
    nextUnclaimed.set(results.length());
  }

  private boolean computeNext() {
    int taskNumber = nextUnclaimed.getAndIncrement();
    if (taskNumber >= results.length()) {
      return false;
    }
    results.set(taskNumber, task.apply(taskNumber));
    return true;
  }
}
