package com.kavra.search.scheduler;

import com.kavra.search.scheduler.memory.HeapAccounts;
import com.kavra.search.scheduler.memory.MemoryBudget;
import com.kavra.search.scheduler.overload.WorkerLoad;
import java.util.concurrent.Executor;

/**
 * Divides a node's CPU time between searches and background work. Thread-safe.
 *
 * <p>{@code CoreScheduler} is the implementation on real threads. A simulation implements the
 * abstract methods on its own event queue.
 */
public interface Scheduler {
  /**
   * Queues {@code task}, or aborts it with a busy error if its class has no room (I12).
   *
   * @param affinityKey tasks with equal keys prefer the same worker; the shard's hash code
   */
  void submit(SearchTask task, SearchClass searchClass, int affinityKey);

  /**
   * Counts the arrival of a simple search of {@code shape}, and returns whether to reject it. The
   * check is the caller's, so that it comes before any work, and so that the later phases of an
   * accepted search are not rejected.
   */
  default boolean shouldShedLoad(int shape) {
    return shouldShedLoad();
  }

  /**
   * Returns whether {@code shape} is above the cheapest cost level that has traffic, and the costly
   * levels have a backlog.
   */
  default boolean isCostlyBacklog(int shape) {
    return false;
  }

  /** Returns whether to reject a search before parsing it, because even the cheapest would be. */
  default boolean shouldShedLoad() {
    return false;
  }

  /**
   * Adds {@code delta} to the number of tasks that have been admitted and will be submitted soon.
   * {@link #shouldShedLoad()} counts them, so that it admits no search whose later reads {@link
   * #shouldShedLoad(int)} would reject.
   */
  default void addPendingTasks(int delta) {}

  /** Returns whether the cheapest searches have just been rejected. */
  default boolean isSheddingLoad() {
    return false;
  }

  /**
   * Returns whether code is slower than it will be once the JIT compiler has finished, so that a
   * queue will drain by itself.
   */
  default boolean isWarmingUp() {
    return false;
  }

  /** Returns how simple searches have fared in the last tenth of a second. */
  default SearchLoad getSearchLoad() {
    return SearchLoad.IDLE;
  }

  /** While no client waits for the node's searches, {@link #getSearchLoad} reports none. */
  default void setSearchesSynthetic(boolean areSynthetic) {}

  /** Returns how long a simple task would wait for a worker if it were submitted now. */
  default long estimateQueueDelayNanos() {
    return 0;
  }

  /** Returns the recent load of the workers, from which coordinators derive their credit. */
  default WorkerLoad getWorkerLoad() {
    return WorkerLoad.IDLE;
  }

  /** Returns the node's accounts. By default, each caller gets accounts of its own. */
  default HeapAccounts getHeapAccounts() {
    return HeapAccounts.createForProcess();
  }

  /** Returns the memory that the requests on this node share. */
  default MemoryBudget getMemoryBudget() {
    return MemoryBudget.createUnlimited();
  }

  /** Returns the number of tasks that can run at once. */
  default int getWorkerCount() {
    return 1;
  }

  /**
   * Returns the executor for buffer flushes and merges. It has a guaranteed share of the CPU. While
   * indexing is paused it starts no task, so nothing that must finish may wait for one.
   */
  Executor getIndexingExecutor();

  /**
   * Returns the executor for other long work, such as partition exports and term statistics. It has
   * the same priority as indexing and is never paused.
   */
  Executor getBackgroundExecutor();

  /**
   * Returns an action for one background task that can wait, to run between its steps of about a
   * microsecond. The action sleeps while simple searches need the CPU.
   */
  default Runnable createBackgroundPacer() {
    return () -> {};
  }

  /** Holds back or releases the tasks of the indexing executor. Running tasks finish. */
  void setIndexingPaused(boolean paused);
}
