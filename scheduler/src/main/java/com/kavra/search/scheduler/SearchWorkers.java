package com.kavra.search.scheduler;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The workers that run simple searches, from three queues. See journal/scheduler.md.
 *
 * <ul>
 *   <li><b>New</b> tasks, in order of arrival. Nearly all end within their first slice.
 *   <li><b>Continued</b> tasks, in turn, for up to half of the time. They do not wait behind the
 *       new ones a second time.
 *   <li><b>Deferred</b> tasks, whose shape the {@link FloodDetector} reports, oldest first, for a
 *       fifth of the time and whatever the others leave. If only several shapes together flood the
 *       workers, and tasks queue, then all {@link CostlyShapes} are deferred.
 * </ul>
 *
 * <p>Thread-safe.
 */
final class SearchWorkers implements AutoCloseable {
  private static final long SLICE_NANOS = Duration.ofMillis(2).toNanos();

  private static final long LONG_SLICE_NANOS = SLICE_NANOS * 3 / 4;

  /**
   * After a long first slice, the CPU time of this many is measured. Only those count as a flood,
   * since preemption makes many ordinary slices long.
   */
  private static final int MEASURED_SLICE_COUNT = 8;

  /** Waking and parking a worker cost about 10 µs, so a wait this short is left to those awake. */
  private static final long TOLERATED_WAIT_NANOS = 400_000;

  /** A longer step was paused, and counts as this long in the estimate of the queue delay. */
  private static final long MAX_STEP_SAMPLE_NANOS = Duration.ofMillis(25).toNanos();

  private static final Duration TARGET_QUEUE_DELAY = Duration.ofMillis(20);

  /**
   * A shorter queue is slow because the node lacks CPU, which rejecting a few clients cannot cure.
   */
  private static final int MIN_SHEDDING_QUEUE_LENGTH = 32;

  private static final long MAX_DEFERRED_WAIT_NANOS = Duration.ofSeconds(1).toNanos();
  private static final String DEFERRED_REFUSAL_REASON =
      "the node has more slow searches of this kind than it can serve";

  private static final int CAPACITY = 8192;
  private static final int DEFERRED_CAPACITY = CAPACITY / 2;

  /** The one shape of {@link #combinedFloodDetector}. */
  private static final int ALL_SHAPES = 0;

  private final int workerCount;
  private final TaskClock clock;
  private final Consumer<TaskEntry> demotedTaskConsumer;
  private final DemotionPolicy demotionPolicy = new DemotionPolicy();
  private final FloodDetector floodDetector;
  private final FloodDetector combinedFloodDetector;
  private final CostlyShapes costlyShapes = new CostlyShapes();

  /** Shorter than any queue that is shed. */
  private final int minCongestedQueueLength;

  private final ColdStartAllowance coldStart;
  private final SecondaryQueue continuedTasks;
  private final SecondaryQueue deferredTasks;
  private final LoadShedder loadShedder;
  private final LoadShedder deferredShedder;
  private final WorkerPool pool;

  /** The elapsed time for which a step occupies a worker, including preemption and delivery. */
  private final MovingAverage stepNanos = new MovingAverage(SLICE_NANOS / 2, 256);

  /** Like {@link #stepNanos}, including the steps that only defer a task. */
  private final MovingAverage dequeueNanos = new MovingAverage(SLICE_NANOS / 2, 256);

  /**
   * @param workDecorator may add other work to that of the workers
   */
  SearchWorkers(
      int workerCount,
      Consumer<TaskEntry> demotedTaskConsumer,
      UnaryOperator<WorkerPool.Work> workDecorator,
      OverrunMonitor monitor,
      TaskClock clock) {
    this.clock = clock;
    long nowNanos = clock.getMonotonicNanos();
    this.workerCount = workerCount;
    this.demotedTaskConsumer = demotedTaskConsumer;
    floodDetector = new FloodDetector(workerCount, nowNanos);
    combinedFloodDetector = new FloodDetector(workerCount, nowNanos);
    minCongestedQueueLength = Math.max(MIN_SHEDDING_QUEUE_LENGTH / 2, 4 * workerCount);
    coldStart = new ColdStartAllowance(workerCount);
    continuedTasks = new SecondaryQueue(workerCount, /* timeShare= */ 0.5, nowNanos);
    deferredTasks = new SecondaryQueue(workerCount, /* timeShare= */ 0.2, nowNanos);
    loadShedder = new LoadShedder(TARGET_QUEUE_DELAY, nowNanos);
    deferredShedder = new LoadShedder(TARGET_QUEUE_DELAY, nowNanos);
    pool =
        new WorkerPool(
            workerCount,
            KernelPriority.SEARCH,
            "search-",
            workDecorator.apply(new Work()),
            monitor);
  }

  /** Queues a new task, or returns false if there is no room. */
  boolean offerTask(TaskEntry entry) {
    if (getQueuedCount() >= CAPACITY) {
      return false;
    }
    enqueueTask(entry);
    return true;
  }

  /** Queues a task that has been accepted before, such as one that has only its outcome left. */
  void enqueueTask(TaskEntry entry) {
    pool.enqueue(entry, TOLERATED_WAIT_NANOS / Math.max(1, stepNanos.getMean()));
  }

  void wakeWorker() {
    pool.wakeWorker(0);
  }

  boolean shouldShedLoad() {
    long nowNanos = clock.getMonotonicNanos();
    long delayNanos = estimateSheddableDelayNanos(countUndeferredTasks(), dequeueNanos.getMean());
    // The queue at the start of a flood drains as soon as its shapes are known.
    return isFlooded(nowNanos)
        ? loadShedder.shouldRejectInFlood(delayNanos, nowNanos)
        : loadShedder.shouldReject(delayNanos, nowNanos);
  }

  boolean isSheddingLoad() {
    return loadShedder.isShedding(clock.getMonotonicNanos());
  }

  boolean toleratesColdStartDelay() {
    return coldStart.toleratesQueue(countUndeferredTasks(), clock.getMonotonicNanos());
  }

  long estimateQueueDelayNanos() {
    return getQueuedCount() / workerCount * stepNanos.getMean();
  }

  int getQueuedCount() {
    return countUndeferredTasks() + getDeferredCount();
  }

  int getDeferredCount() {
    return deferredTasks.getSize();
  }

  @Override
  public void close() {
    pool.close();
  }

  private long estimateSheddableDelayNanos(int taskCount, long taskNanos) {
    return taskCount < MIN_SHEDDING_QUEUE_LENGTH
            || coldStart.toleratesQueue(taskCount, clock.getMonotonicNanos())
        ? 0
        : taskCount / workerCount * taskNanos;
  }

  private boolean isFlooded(long nowNanos) {
    return combinedFloodDetector.isFlooding(() -> ALL_SHAPES, nowNanos);
  }

  private boolean isCongested() {
    return getQueuedCount() >= minCongestedQueueLength;
  }

  private boolean shouldDefer(TaskEntry entry, long nowNanos) {
    return floodDetector.isFlooding(entry::getShape, nowNanos)
        || (isFlooded(nowNanos)
            && isCongested()
            && costlyShapes.isCostly(entry.getShape(), nowNanos));
  }

  /** The first second of a flood is queued like any burst, and can be many seconds of work. */
  private boolean isOverdue(TaskEntry deferredEntry, long nowNanos) {
    return !deferredEntry.hasStarted()
        && deferredShedder.isShedding(nowNanos)
        && nowNanos - deferredEntry.getSubmitNanos() > MAX_DEFERRED_WAIT_NANOS;
  }

  private void recordLongSlice(TaskEntry entry, long sliceNanos) {
    long nowNanos = clock.getMonotonicNanos();
    floodDetector.recordLongSlice(entry.getShape(), sliceNanos, nowNanos);
    combinedFloodDetector.recordLongSlice(ALL_SHAPES, sliceNanos, nowNanos);
  }

  /**
   * Reports a measured slice. A task is long by the sum of its slices, because a preempted slice
   * ends with little CPU time.
   */
  private void recordMeasuredSlice(TaskEntry entry, long sliceCpuNanos, long startNanos) {
    long taskCpuNanos = entry.getMeasuredCpuNanos();
    boolean wasLong = taskCpuNanos - sliceCpuNanos >= LONG_SLICE_NANOS;
    boolean isLong = taskCpuNanos >= LONG_SLICE_NANOS;
    if (isLong) {
      // The shares of the workers are elapsed time.
      long elapsedNanos = clock.getMonotonicNanos() - startNanos;
      double slowdown = (double) elapsedNanos / Math.max(1, sliceCpuNanos);
      recordLongSlice(entry, wasLong ? elapsedNanos : (long) (slowdown * (double) taskCpuNanos));
    }
    if (!wasLong && (isLong || entry.hasSucceeded()) && isFlooded(startNanos)) {
      costlyShapes.recordTask(entry.getShape(), isLong, startNanos);
    }
  }

  private int countUndeferredTasks() {
    return pool.getQueuedCount() + continuedTasks.getSize();
  }

  private final class Work implements WorkerPool.Work {
    /** By worker, the task that is in its first slice. */
    private final AtomicReferenceArray<@Nullable TaskEntry> startingTasks =
        new AtomicReferenceArray<>(workerCount);

    /** By worker. A race with a detached thread only changes which slices are measured. */
    private final int[] remainingMeasuredCounts = new int[workerCount];

    @Override
    public boolean isAvailable(int workerIndex) {
      return getQueuedCount() > 0;
    }

    @Override
    public void runStep(int workerIndex) {
      long startNanos = clock.getMonotonicNanos();
      SecondaryQueue queue = selectSecondaryQueue(workerIndex, startNanos);
      TaskEntry entry =
          queue == null ? pool.poll(workerIndex) : queue.poll(workerIndex, startNanos);
      if (entry == null) {
        return;
      }
      boolean isDeferred = queue == deferredTasks;
      if (entry.hasEnded()) {
        entry.deliverOutcome();
      } else if (entry.isSuspended()) {
        entry.resumeAfterEvent(SearchWorkers.this::enqueueTask);
      } else if (entry.isExpensive()) {
        demotedTaskConsumer.accept(entry);
      } else if (isDeferred && isOverdue(entry, startNanos)) {
        entry.rejectAsBusy(DEFERRED_REFUSAL_REASON);
        deferredTasks.chargeStep(workerIndex, startNanos, clock.getMonotonicNanos() - startNanos);
      } else if (!isDeferred && shouldDefer(entry, startNanos)) {
        deferTask(entry, workerIndex, startNanos);
        dequeueNanos.addSample(
            Math.min(clock.getMonotonicNanos() - startNanos, MAX_STEP_SAMPLE_NANOS));
      } else {
        long elapsedNanos = runSlice(entry, isDeferred, workerIndex, startNanos);
        if (queue != null) {
          queue.chargeStep(workerIndex, startNanos, elapsedNanos);
        }
        if (!isDeferred) {
          stepNanos.addSample(Math.min(elapsedNanos, MAX_STEP_SAMPLE_NANOS));
          dequeueNanos.addSample(Math.min(elapsedNanos, MAX_STEP_SAMPLE_NANOS));
        }
      }
    }

    @Override
    public void recordOverrun(int workerIndex) {
      TaskEntry entry = startingTasks.getAndSet(workerIndex, null);
      if (entry != null) {
        recordLongSlice(entry, Long.MAX_VALUE);
      }
    }

    /** Returns null for the queue of new tasks. */
    private @Nullable SecondaryQueue selectSecondaryQueue(int workerIndex, long nowNanos) {
      if (deferredTasks.isDue(workerIndex, nowNanos)) {
        return deferredTasks;
      }
      if (pool.getQueuedCount() > 0 && !continuedTasks.isDue(workerIndex, nowNanos)) {
        return null;
      }
      return continuedTasks.getSize() > 0 ? continuedTasks : deferredTasks;
    }

    /** Returns the elapsed time. */
    private long runSlice(TaskEntry entry, boolean isDeferred, int workerIndex, long startNanos) {
      boolean isFirstSlice = !entry.hasStarted();
      startingTasks.setRelease(workerIndex, isFirstSlice ? entry : null);
      boolean isMeasured =
          isFirstSlice && (remainingMeasuredCounts[workerIndex] > 0 || isCongested());
      if (isMeasured) {
        remainingMeasuredCounts[workerIndex] =
            Math.max(0, remainingMeasuredCounts[workerIndex] - 1);
        entry.requestMeasurement();
      }
      long sliceCpuNanos = entry.runSlice(startNanos, SLICE_NANOS);
      boolean wasReportedAsOverrun =
          isFirstSlice && !startingTasks.compareAndSet(workerIndex, entry, null);
      if (isFirstSlice && !wasReportedAsOverrun && sliceCpuNanos >= LONG_SLICE_NANOS) {
        remainingMeasuredCounts[workerIndex] = MEASURED_SLICE_COUNT;
      }
      if ((isMeasured || !isFirstSlice) && !wasReportedAsOverrun) {
        recordMeasuredSlice(entry, sliceCpuNanos, startNanos);
      }

      if (entry.hasEnded()) {
        coldStart.recordEndedTask();
        demotionPolicy.recordEndedTask(entry.getCpuNanos());
        entry.deliverOutcome();
      } else if (entry.isSuspended()) {
        entry.resumeAfterEvent(SearchWorkers.this::enqueueTask);
      } else if (demotionPolicy.shouldDemote(entry.getCpuNanos(), sliceCpuNanos, entry::getShape)) {
        demotedTaskConsumer.accept(entry);
      } else {
        if (isDeferred) {
          deferredTasks.addFirst(entry);
        } else {
          continuedTasks.addLast(entry);
        }
        wakeWorkerForBacklog(workerIndex);
      }
      return clock.getMonotonicNanos() - startNanos;
    }

    private void deferTask(TaskEntry entry, int workerIndex, long nowNanos) {
      long delayNanos = estimateSheddableDelayNanos(deferredTasks.getSize(), SLICE_NANOS);
      if (!entry.hasStarted()
          && (deferredShedder.shouldReject(delayNanos, nowNanos)
              || getDeferredCount() >= DEFERRED_CAPACITY)) {
        entry.rejectAsBusy(DEFERRED_REFUSAL_REASON);
      } else {
        deferredTasks.addLast(entry);
        wakeWorkerForBacklog(workerIndex);
      }
    }

    private void wakeWorkerForBacklog(int workerIndex) {
      if (getQueuedCount() > 1) {
        pool.wakeWorker(workerIndex);
      }
    }
  }
}
