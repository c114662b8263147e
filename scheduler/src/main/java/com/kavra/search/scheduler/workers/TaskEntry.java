package com.kavra.search.scheduler.workers;

import static java.util.Objects.requireNonNull;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.scheduler.CurrentTask;
import com.kavra.search.scheduler.GuardedStep;
import com.kavra.search.scheduler.SearchTask;
import com.kavra.search.scheduler.TimeSlice;
import com.kavra.search.scheduler.WorkerThread;
import java.time.Duration;
import java.util.Comparator;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A submitted task and its accounts. It belongs to one queue or one thread at a time, and the
 * queues order the hand-offs.
 */
final class TaskEntry implements TimeSlice {
  /** Oldest first. */
  static final Comparator<TaskEntry> BY_AGE =
      (first, second) -> Long.signum(first.submitNanos - second.submitNanos);

  static final Comparator<TaskEntry> BY_RANK =
      (first, second) -> Long.signum(first.getRankNanos() - second.getRankNanos());

  /** After this wait every task is measured, so that a shape that has become costly shows soon. */
  private static final long MEASURED_WAIT_NANOS = CostQueue.TARGET_DELAY.toNanos();

  /**
   * Reading a thread's CPU time is a system call, and most tasks have a single slice. So one first
   * slice in this many is measured, and stands for the others in the metrics.
   */
  private static final int CPU_SAMPLING_PERIOD = 16;

  /** A task that has used less CPU time cannot have allocated much. */
  private static final long MIN_HEAP_CHECK_CPU_NANOS = Duration.ofMillis(10).toNanos();

  /** A task that has used less CPU time keeps its position. */
  private static final long RANK_UNIT_NANOS = Duration.ofMillis(1).toNanos();

  private final SearchTask task;
  private final TaskClock clock;
  private final int affinityKey;
  private final long submitNanos;
  private ClassMetrics metrics;
  private long sliceEndNanos;
  private volatile long cpuNanos;

  /** The part of {@link #cpuNanos} that is the elapsed time of an unmeasured first slice. */
  private long estimatedCpuNanos;

  private boolean started;
  private @Nullable ShapeCost shapeCost;
  private @Nullable Integer shape;
  private boolean isFullyMeasured;
  private volatile boolean isDeferred;
  private boolean ended;
  private @Nullable CompletableFuture<?> awaitedEvent;
  private boolean isExpensive;
  private boolean isOutlier;
  private @Nullable Throwable failure;

  TaskEntry(
      SearchTask task, int affinityKey, ClassMetrics metrics, long submitNanos, TaskClock clock) {
    this.clock = clock;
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
    if (ended || endIfCancelled()) {
      return 0;
    }
    sliceEndNanos = startNanos + sliceNanos;
    if (!started) {
      started = true;
      long waitNanos = startNanos - submitNanos;
      metrics.queueDelay().recordDuration(waitNanos);
      isFullyMeasured =
          shapeCost == null || shapeCost.needsSample(startNanos) || waitNanos > MEASURED_WAIT_NANOS;
      if (!isFullyMeasured) {
        return runSampledSlice(startNanos, sliceNanos);
      }
    }
    long sliceCpuNanos = measureSlice();
    addCpuTime(sliceCpuNanos);
    return sliceCpuNanos;
  }

  private long runSampledSlice(long startNanos, long sliceNanos) {
    isFullyMeasured = clock.shouldSample(CPU_SAMPLING_PERIOD);
    if (isFullyMeasured) {
      cpuNanos = measureSlice();
      metrics.cpuNanos().add(CPU_SAMPLING_PERIOD * cpuNanos);
    } else {
      callTask();
      estimatedCpuNanos = Math.min(clock.getMonotonicNanos() - startNanos, sliceNanos);
      cpuNanos = estimatedCpuNanos;
    }
    return cpuNanos;
  }

  /** Uses CPU time, since elapsed time would demote whatever ran during a pause or a preemption. */
  private long measureSlice() {
    long startCpuNanos = clock.getThreadCpuNanos();
    callTask();
    return clock.getThreadCpuNanos() - startCpuNanos;
  }

  private void callTask() {
    WorkerThread.setRunningTask(task);
    try {
      if (cpuNanos >= MIN_HEAP_CHECK_CPU_NANOS) {
        CurrentTask.checkHeap();
      }
      ended = task.runSlice(this);
    } catch (OutOfMemoryError e) {
      endWithFailure(GuardedStep.createRefusal(e));
    } catch (RuntimeException | Error e) {
      endWithFailure(e);
    } finally {
      WorkerThread.setRunningTask(null);
    }
  }

  void addCpuTime(long nanos) {
    long totalNanos = cpuNanos + nanos;
    cpuNanos = totalNanos;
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

  /** Ends the task with a 429, and tells it so. */
  void rejectAsBusy(String reason) {
    endAsBusy(reason);
    deliverOutcome();
  }

  /** Ends the task with a 429, which {@link #deliverOutcome} reports. */
  void endAsBusy(String reason) {
    metrics.rejectedTasks().increment();
    endWithFailure(new KavraException(ErrorType.BUSY, reason));
  }

  /** Charges the task's later slices to {@code lowerClassMetrics}. */
  void demote(ClassMetrics lowerClassMetrics) {
    metrics.demotedTasks().increment();
    metrics = lowerClassMetrics;
  }

  /** Counts a queued task that a cheaper one overtakes. For any thread. */
  void recordDeferral() {
    if (!isDeferred) {
      isDeferred = true;
      metrics.deferredTasks().increment();
    }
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
    return awaitedEvent != null || clock.getMonotonicNanos() - sliceEndNanos >= 0;
  }

  @Override
  public void suspendUntil(CompletableFuture<?> event) {
    awaitedEvent = event;
  }

  /** Returns whether the last slice has called {@link #suspendUntil}, and another is needed. */
  boolean isSuspended() {
    return awaitedEvent != null && !ended;
  }

  /** Passes this suspended task to {@code queue} once its event has completed. */
  void resumeAfterEvent(Consumer<TaskEntry> queue) {
    CompletableFuture<?> event = requireNonNull(awaitedEvent);
    awaitedEvent = null;
    var _ = event.whenComplete((_, _) -> queue.accept(this));
  }

  /** Records that the task returns to the expensive class after a suspension. */
  void markExpensive() {
    isExpensive = true;
  }

  boolean isExpensive() {
    return isExpensive;
  }

  /** Records that the task has left the cost level of its shape. */
  void markOutlier() {
    isOutlier = true;
  }

  boolean isOutlier() {
    return isOutlier;
  }

  /** Returns whether only {@link #deliverOutcome} remains to be called. */
  boolean hasEnded() {
    return ended;
  }

  boolean hasStarted() {
    return started;
  }

  boolean hasSucceeded() {
    return ended && failure == null;
  }

  int getAffinityKey() {
    return affinityKey;
  }

  /** Returns the {@linkplain SearchTask#computeShape shape} of the task, on any thread. */
  int getShape() {
    Integer knownShape = shape;
    if (knownShape == null) {
      knownShape = task.computeShape();
      shape = knownShape;
    }
    return knownShape;
  }

  /** See {@link SearchTask#getSearchKey}. */
  Object getSearchKey() {
    return task.getSearchKey();
  }

  boolean precedesQuery() {
    return task.precedesQuery();
  }

  boolean toleratesQueueing() {
    return task.toleratesQueueing();
  }

  boolean isFollowUp() {
    return task.isFollowUp();
  }

  /** Returns the cost of the shape of a task that was submitted as simple. */
  ShapeCost getShapeCost() {
    return requireNonNull(shapeCost);
  }

  /** Returns false for a task that has only been in the expensive queue. */
  boolean hasShapeCost() {
    return shapeCost != null;
  }

  void setShapeCost(ShapeCost cost) {
    shapeCost = cost;
  }

  long getDeadlineNanos() {
    return submitNanos + task.getTimeoutNanos();
  }

  /**
   * Returns the time by which the task is ordered: its submission, delayed by the CPU time that it
   * has used. For any thread.
   */
  long getRankNanos() {
    return submitNanos + cpuNanos / RANK_UNIT_NANOS * RANK_UNIT_NANOS;
  }

  long getSubmitNanos() {
    return submitNanos;
  }

  long getCpuNanos() {
    return cpuNanos;
  }

  /** Like {@link #getCpuNanos}, without elapsed time, which a preemption or a pause inflates. */
  long getMeasuredCpuNanos() {
    return cpuNanos - estimatedCpuNanos;
  }

  /** Returns false if {@link #getCpuNanos} includes the elapsed time of the first slice. */
  boolean isFullyMeasured() {
    return isFullyMeasured;
  }

  private void endWithFailure(Throwable cause) {
    failure = cause;
    ended = true;
  }
}
