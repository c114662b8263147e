package com.kavra.search.engine.search;

import com.kavra.search.scheduler.CurrentTask;
import com.kavra.search.scheduler.KernelPriority;
import com.kavra.search.scheduler.SearchTask;
import com.kavra.search.scheduler.TimeSlice;
import com.kavra.search.scheduler.WorkerThread;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.CompletableFuture;

/** Observes each {@link CurrentTask#pollPreemption} of a step, on a detached worker thread. */
final class PollCounter implements SearchTask {
  private static final ThreadMXBean THREADS =
      ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

  private final Runnable step;
  private final long maxPollCount;
  private final CompletableFuture<PollCounter> result = new CompletableFuture<>();
  private long pollCount;
  private long lastAllocatedBytes;
  private long maxUnpolledBytes;

  private PollCounter(Runnable step, long maxPollCount) {
    this.step = step;
    this.maxPollCount = maxPollCount;
  }

  /** Runs {@code step} as a task that is cancelled after {@code maxPollCount} polls. */
  static CompletableFuture<PollCounter> startStep(Runnable step, long maxPollCount) {
    PollCounter counter = new PollCounter(step, maxPollCount);
    new WorkerThread("poll-counter", KernelPriority.BATCH, counter::runDetached).start();
    return counter.result;
  }

  long getPollCount() {
    return pollCount;
  }

  /** Returns the largest allocation between two polls. */
  long getMaxUnpolledBytes() {
    return maxUnpolledBytes;
  }

  @Override
  public boolean runSlice(TimeSlice slice) {
    lastAllocatedBytes = THREADS.getCurrentThreadAllocatedBytes();
    step.run();
    recordPoll();
    return true;
  }

  @Override
  public void complete() {
    result.complete(this);
  }

  @Override
  public void abort(Throwable cause) {
    result.completeExceptionally(cause);
  }

  @Override
  public boolean isCancelled() {
    return pollCount >= maxPollCount;
  }

  private void runDetached(WorkerThread thread) {
    try {
      thread.tryDetach(thread.beginStep(), this::recordPoll);
      WorkerThread.setRunningTask(this);
      runSlice(() -> false);
      complete();
    } catch (RuntimeException | Error e) {
      abort(e);
    }
  }

  private void recordPoll() {
    long allocatedBytes = THREADS.getCurrentThreadAllocatedBytes();
    maxUnpolledBytes = Math.max(maxUnpolledBytes, allocatedBytes - lastAllocatedBytes);
    lastAllocatedBytes = allocatedBytes;
    pollCount++;
  }
}
