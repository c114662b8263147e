package com.kavra.search.cluster.search.fanout;

import com.kavra.search.engine.search.ResumableTask;
import com.kavra.search.scheduler.SearchTask;
import com.kavra.search.scheduler.TimeSlice;
import com.kavra.search.scheduler.memory.MemoryAccount;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Work of a read's coordinator that is too long for an I/O thread. It ends with the read. */
record CoordinatorTask<T>(ReadScope scope, ResumableTask<T> task, CompletableFuture<T> result)
    implements SearchTask {
  @Override
  public boolean runSlice(TimeSlice slice) {
    return task.run(slice);
  }

  @Override
  public void complete() {
    result.completeAsync(task::getResult, scope);
  }

  @Override
  public void abort(Throwable cause) {
    scope.execute(() -> result.completeExceptionally(cause));
  }

  /** What a read has reserved tells the size of its request and of its replies. */
  @Override
  public int computeShape() {
    return Objects.hash(task.getClass(), Long.highestOneBit(getMemoryAccount().getReservedBytes()));
  }

  @Override
  public Object getSearchKey() {
    return scope.getSearchId();
  }

  @Override
  public boolean toleratesQueueing() {
    return scope.getRequestCount() > 0;
  }

  @Override
  public boolean isCancelled() {
    return scope.isClosed();
  }

  @Override
  public MemoryAccount getMemoryAccount() {
    return scope.getMemoryAccount();
  }
}
