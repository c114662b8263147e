package com.kavra.search.simulation.cluster;

import com.kavra.search.scheduler.Scheduler;
import com.kavra.search.scheduler.SearchClass;
import com.kavra.search.scheduler.SearchTask;
import com.kavra.search.scheduler.memory.HeapAccounts;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** Runs search tasks in any order, with time slices that expire at random. */
record SimulatedScheduler(
    Executor workers, RandomGenerator random, BooleanSupplier dropsTask, HeapAccounts heapAccounts)
    implements Scheduler {
  @Override
  public void submit(SearchTask task, SearchClass searchClass, int affinityKey) {
    if (!dropsTask.getAsBoolean()) {
      workers.execute(() -> runSlice(task));
    }
  }

  @Override
  public Executor getIndexingExecutor() {
    return workers;
  }

  @Override
  public Executor getBackgroundExecutor() {
    return workers;
  }

  @Override
  public HeapAccounts getHeapAccounts() {
    return heapAccounts;
  }

  @Override
  public void setIndexingPaused(boolean paused) {}

  private void runSlice(SearchTask task) {
    if (task.isCancelled()) {
      task.abort(new CancellationException());
      return;
    }
    boolean isFinished;
    try {
      isFinished = task.runSlice(() -> random.nextInt(8) == 0);
    } catch (RuntimeException e) {
      task.abort(e);
      return;
    }
    if (isFinished) {
      task.complete();
    } else {
      workers.execute(() -> runSlice(task));
    }
  }
}
