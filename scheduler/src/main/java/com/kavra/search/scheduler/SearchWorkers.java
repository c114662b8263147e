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
 *       fifth of the time and whatever the others leave.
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

  private static final int CAPACITY = 8192;

  private final int workerCount;
  private final Consumer<TaskEntry> demotedTaskConsumer;
  private final DemotionPolicy demotionPolicy = new DemotionPolicy();
  private final FloodDetector floodDetector;
  private final ColdStartAllowance coldStart;
  private final SecondaryQueue continuedTasks;
  private final SecondaryQueue deferredTasks;
  private final LoadShedder loadShedder;
  private final LoadShedder deferredShedder;
  private final WorkerPool pool;

  /** The elapsed time for which a step occupies a worker, including preemption and delivery. */
  private final MovingAverage stepNanos = new MovingAverage(SLICE_NANOS / 2, 256);

  /**
   * @param workDecorator may add other work to that of the workers
   */
  SearchWorkers(
      int workerCount,
      Consumer<TaskEntry> demotedTaskConsumer,
      UnaryOperator<WorkerPool.Work> workDecorator,
      OverrunMonitor monitor) {
    long nowNanos = System.nanoTime();
    this.workerCount = workerCount;
    this.demotedTaskConsumer = demotedTaskConsumer;
    floodDetector = new FloodDetector(workerCount, nowNanos);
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
    return loadShedder.shouldReject(
        estimateSheddableDelayNanos(countUndeferredTasks(), stepNanos.getMean()),
        System.nanoTime());
  }

  boolean isSheddingLoad() {
    return loadShedder.isShedding(System.nanoTime());
  }

  long estimateQueueDelayNanos() {
    return getQueuedCount() / workerCount * stepNanos.getMean();
  }

  int getQueuedCount() {
    return countUndeferredTasks() + deferredTasks.getSize();
  }

  @Override
  public void close() {
    pool.close();
  }

  private long estimateSheddableDelayNanos(int taskCount, long taskNanos) {
    return taskCount < MIN_SHEDDING_QUEUE_LENGTH
            || coldStart.toleratesQueue(taskCount, System.nanoTime())
        ? 0
        : taskCount / workerCount * taskNanos;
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
      long startNanos = System.nanoTime();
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
      } else if (!isDeferred && floodDetector.isFlooding(entry::getShape, startNanos)) {
        deferTask(entry, workerIndex, startNanos);
      } else {
        long elapsedNanos = runSlice(entry, isDeferred, workerIndex, startNanos);
        if (queue != null) {
          queue.chargeStep(workerIndex, startNanos, elapsedNanos);
        }
        if (!isDeferred) {
          stepNanos.addSample(Math.min(elapsedNanos, MAX_STEP_SAMPLE_NANOS));
        }
      }
    }

    @Override
    public void recordOverrun(int workerIndex) {
      TaskEntry entry = startingTasks.getAndSet(workerIndex, null);
      if (entry != null) {
        floodDetector.recordLongSlice(entry.getShape(), Long.MAX_VALUE, System.nanoTime());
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
      boolean isMeasured = isFirstSlice && remainingMeasuredCounts[workerIndex] > 0;
      if (isMeasured) {
        remainingMeasuredCounts[workerIndex]--;
        entry.requestMeasurement();
      }
      long sliceCpuNanos = entry.runSlice(startNanos, SLICE_NANOS);
      if (startingTasks.compareAndSet(workerIndex, entry, null)
          && sliceCpuNanos >= LONG_SLICE_NANOS) {
        remainingMeasuredCounts[workerIndex] = MEASURED_SLICE_COUNT;
        if (isMeasured) {
          floodDetector.recordLongSlice(entry.getShape(), sliceCpuNanos, System.nanoTime());
        }
      }
      if (!isFirstSlice && sliceCpuNanos >= LONG_SLICE_NANOS) {
        floodDetector.recordLongSlice(entry.getShape(), sliceCpuNanos, System.nanoTime());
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
      return System.nanoTime() - startNanos;
    }

    private void deferTask(TaskEntry entry, int workerIndex, long nowNanos) {
      long delayNanos = estimateSheddableDelayNanos(deferredTasks.getSize(), SLICE_NANOS);
      if (!entry.hasStarted() && deferredShedder.shouldReject(delayNanos, nowNanos)) {
        entry.rejectAsBusy("the node has more slow searches of this kind than it can serve");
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
