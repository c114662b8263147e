package com.kavra.search.scheduler.workers;

import com.kavra.search.scheduler.KernelPriority;
import com.kavra.search.scheduler.SearchTask;
import com.kavra.search.scheduler.TimeSlice;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;

/** A task whose slices the test supplies. {@code outcome} holds the thread that completed it. */
final class FakeTask implements SearchTask {
  final CompletableFuture<Thread> outcome = new CompletableFuture<>();
  volatile KernelPriority completionPriority;
  volatile boolean cancelled;
  int shape;
  boolean isFollowUp;
  boolean precedesQuery;
  Object searchKey = this;

  private final Predicate<TimeSlice> sliceBody;

  FakeTask(Predicate<TimeSlice> sliceBody) {
    this.sliceBody = sliceBody;
  }

  static FakeTask createInstant() {
    return new FakeTask(_ -> true);
  }

  /** Returns a task of one step, which uses {@code cpuTime}. */
  static FakeTask createSingleStep(Duration cpuTime) {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    return new FakeTask(
        _ -> {
          long endNanos = threads.getCurrentThreadCpuTime() + cpuTime.toNanos();
          while (threads.getCurrentThreadCpuTime() < endNanos) {
            Thread.onSpinWait();
          }
          return true;
        });
  }

  /** Returns a task that uses up {@code sliceCount} slices. */
  static FakeTask createBusy(int sliceCount) {
    AtomicInteger remainingCount = new AtomicInteger(sliceCount);
    return new FakeTask(
        slice -> {
          while (!slice.isExpired()) {
            Thread.onSpinWait();
          }
          return remainingCount.decrementAndGet() == 0;
        });
  }

  @Override
  public boolean runSlice(TimeSlice slice) {
    return sliceBody.test(slice);
  }

  @Override
  public void complete() {
    completionPriority = KernelPriority.getCurrent();
    outcome.complete(Thread.currentThread());
  }

  @Override
  public void abort(Throwable cause) {
    outcome.completeExceptionally(cause);
  }

  @Override
  public boolean isFollowUp() {
    return isFollowUp;
  }

  @Override
  public boolean precedesQuery() {
    return precedesQuery;
  }

  @Override
  public Object getSearchKey() {
    return searchKey;
  }

  @Override
  public int computeShape() {
    return shape;
  }

  @Override
  public boolean isCancelled() {
    return cancelled;
  }
}
