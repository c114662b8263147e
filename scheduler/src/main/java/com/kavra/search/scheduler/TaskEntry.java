package com.kavra.search.scheduler;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;

/**
 * A submitted task and its accounts. It belongs to one queue or one thread at a time, and the
 * queues order the hand-offs.
 */
final class TaskEntry implements TimeSlice {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final SearchTask task;
  private final int affinityKey;
  private final long submitNanos;
  private ClassMetrics metrics;
  private long sliceEndNanos;
  private long cpuNanos;
  private boolean started;
  private boolean ended;
  private @Nullable Throwable failure;

  TaskEntry(SearchTask task, int affinityKey, ClassMetrics metrics, long submitNanos) {
    this.task = task;
    this.affinityKey = affinityKey;
    this.metrics = metrics;
    this.submitNanos = submitNanos;
  }

  /**
   * Runs the task from {@code startNanos} for about {@code sliceNanos}, unless it is cancelled.
   * Returns the CPU time of the slice.
   */
  long runSlice(long startNanos, long sliceNanos) {
    if (endIfCancelled()) {
      return 0;
    }
    if (!started) {
      started = true;
      metrics.queueDelay().recordDuration(startNanos - submitNanos);
    }
    sliceEndNanos = startNanos + sliceNanos;
    // CPU time, because elapsed time would demote whatever ran during a collection or a preemption.
    long startCpuNanos = THREADS.getCurrentThreadCpuTime();
    try {
      ended = task.runSlice(this);
    } catch (RuntimeException | Error e) {
      endWithFailure(e);
    }
    long sliceCpuNanos = THREADS.getCurrentThreadCpuTime() - startCpuNanos;
    addCpuTime(sliceCpuNanos);
    return sliceCpuNanos;
  }

  void addCpuTime(long nanos) {
    cpuNanos += nanos;
    metrics.cpuNanos().add(nanos);
  }

  /** Ends the task if nobody waits for it any longer, and returns whether that was so. */
  boolean endIfCancelled() {
    if (!task.isCancelled()) {
      return false;
    }
    metrics.cancelledTasks().increment();
    endWithFailure(new CancellationException("the search was cancelled"));
    return true;
  }

  void reject(Throwable busyError) {
    metrics.rejectedTasks().increment();
    endWithFailure(busyError);
  }

  /** Charges the task's later slices to {@code lowerClassMetrics}. */
  void demote(ClassMetrics lowerClassMetrics) {
    metrics.demotedTasks().increment();
    metrics = lowerClassMetrics;
  }

  /** Tells the task how it ended. */
  void deliverOutcome() {
    if (failure == null) {
      metrics.completedTasks().increment();
      task.complete();
    } else {
      task.abort(failure);
    }
  }

  @Override
  public boolean isExpired() {
    return System.nanoTime() - sliceEndNanos >= 0;
  }

  /** Returns whether only {@link #deliverOutcome} remains to be called. */
  boolean hasEnded() {
    return ended;
  }

  int getAffinityKey() {
    return affinityKey;
  }

  long getSubmitNanos() {
    return submitNanos;
  }

  long getCpuNanos() {
    return cpuNanos;
  }

  private void endWithFailure(Throwable cause) {
    failure = cause;
    ended = true;
  }
}
