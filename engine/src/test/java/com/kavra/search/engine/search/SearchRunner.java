package com.kavra.search.engine.search;

import com.kavra.search.scheduler.ExpensiveWorkMode;
import com.kavra.search.scheduler.SchedulerConfig;
import com.kavra.search.scheduler.SearchClass;
import com.kavra.search.scheduler.SearchTask;
import com.kavra.search.scheduler.TimeSlice;
import com.kavra.search.scheduler.memory.MemoryAccount;
import com.kavra.search.scheduler.memory.MemoryBudget;
import com.kavra.search.scheduler.workers.CoreScheduler;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Runs work on real search workers, each task with an account of one memory budget. */
final class SearchRunner implements AutoCloseable {
  private final CoreScheduler scheduler =
      CoreScheduler.start(new SchedulerConfig(2, ExpensiveWorkMode.COOPERATIVE));
  private final MemoryBudget budget;

  SearchRunner(long maxRequestBytes) {
    this(new MemoryBudget(2 * maxRequestBytes));
  }

  SearchRunner(MemoryBudget budget) {
    this.budget = budget;
  }

  <T> CompletableFuture<T> startStep(Supplier<T> step) {
    return startTask(ResumableTask.fromStep(step), SearchClass.SIMPLE);
  }

  /** Cancelling the returned future cancels the task. */
  <T> CompletableFuture<T> startTask(ResumableTask<T> task, SearchClass searchClass) {
    Task<T> scheduled = new Task<>(task, budget.openAccount(), new CompletableFuture<>());
    scheduler.submit(scheduled, searchClass, 0);
    return scheduled.result;
  }

  @Override
  public void close() {
    scheduler.close();
  }

  private record Task<T>(ResumableTask<T> task, MemoryAccount account, CompletableFuture<T> result)
      implements SearchTask {
    @Override
    public boolean runSlice(TimeSlice slice) {
      return task.run(slice);
    }

    @Override
    public void complete() {
      account.close();
      result.complete(task.getResult());
    }

    @Override
    public void abort(Throwable cause) {
      account.close();
      result.completeExceptionally(cause);
    }

    @Override
    public boolean isCancelled() {
      return result.isCancelled();
    }

    @Override
    public MemoryAccount getMemoryAccount() {
      return account;
    }
  }
}
