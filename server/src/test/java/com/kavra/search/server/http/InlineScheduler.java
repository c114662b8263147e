package com.kavra.search.server.http;

import com.kavra.search.scheduler.Scheduler;
import com.kavra.search.scheduler.SearchClass;
import com.kavra.search.scheduler.SearchTask;
import com.kavra.search.scheduler.TimeSlice;
import com.kavra.search.scheduler.memory.MemoryBudget;
import java.util.concurrent.Executor;

/** Runs each task to its end on the thread that submits it. */
public record InlineScheduler(MemoryBudget budget, boolean isSheddingLoad) implements Scheduler {
  public InlineScheduler(MemoryBudget budget) {
    this(budget, /* isSheddingLoad= */ false);
  }

  @Override
  public void submit(SearchTask task, SearchClass searchClass, int affinityKey) {
    task.runSlice(TimeSlice.UNLIMITED);
    task.complete();
  }

  @Override
  public MemoryBudget getMemoryBudget() {
    return budget;
  }

  @Override
  public Executor getIndexingExecutor() {
    return Runnable::run;
  }

  @Override
  public Executor getBackgroundExecutor() {
    return Runnable::run;
  }

  @Override
  public void setIndexingPaused(boolean paused) {}
}
