package com.kavra.search.scheduler;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The workers that run simple searches, from four queues. See journal/scheduler.md.
 *
 * <ul>
 *   <li><b>New</b> tasks, in order of arrival. Nearly all end within their first slice.
 *   <li><b>Continued</b> tasks, in turn, for up to half of the time. They do not wait behind the
 *       new ones a second time.
 *   <li><b>Surging</b> tasks, of moderate cost and of {@link SurgingShapes}, for a tenth of the
 *       time and whatever the former two leave.
 *   <li><b>Deferred</b> tasks, whose shape floods by the {@link ShapeClassifier}, for a fifth of
 *       the time and whatever the others leave. They run oldest first, except for samples.
 * </ul>
 *
 * <p>Thread-safe.
 */
final class SearchWorkers implements AutoCloseable {
  private static final long SLICE_NANOS = Duration.ofMillis(2).toNanos();

  /** One task in this many is a sample of the usual shapes. */
  private static final int SHAPE_SAMPLING_PERIOD = 17;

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
  private static final long MAX_TOLERATED_WAIT_NANOS = Duration.ofSeconds(10).toNanos();
  private static final String DEFERRED_REFUSAL_REASON =
      "the node has more slow searches of this kind than it can serve";

  /** Divides the share of the deferred tasks while new ones wait for over half a second. */
  private static final int THROTTLED_SHARE_DIVISOR = 4;

  private static final int CAPACITY = 16_384;
  private static final int DEFERRED_CAPACITY = CAPACITY / 4;

  private final int workerCount;
  private final TaskClock clock;
  private final Consumer<TaskEntry> demotedTaskConsumer;
  private final DemotionPolicy demotionPolicy = new DemotionPolicy();
  private final ShapeClassifier shapes;

  /** Shorter than any queue that is shed. */
  private final int minCongestedQueueLength;

  private final ColdStartAllowance coldStart;
  private final SecondaryQueue continuedTasks;

  /** A deferred task that skips its queue, to show whether its shape is still costly. */
  private final SecondaryQueue sampleTasks;

  private final SecondaryQueue surgingTasks;
  private final SecondaryQueue deferredTasks;
  private final LoadShedder loadShedder;
  private final LoadShedder surgingShedder;
  private final LoadShedder deferredShedder;
  private final WorkerPool pool;

  /** The elapsed time for which a step occupies a worker, including preemption and delivery. */
  private final MovingAverage stepNanos = new MovingAverage(SLICE_NANOS / 2, 256);

  /** Like {@link #stepNanos}, including the steps that only defer a task. */
  private final MovingAverage dequeueNanos = new MovingAverage(SLICE_NANOS / 2, 256);

  /** How long the latest new task waited, while tasks queued. */
  private volatile long lastLongWaitNanos;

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
    shapes = new ShapeClassifier(workerCount, clock);
    minCongestedQueueLength = Math.max(MIN_SHEDDING_QUEUE_LENGTH / 2, 4 * workerCount);
    coldStart = new ColdStartAllowance(workerCount);
    continuedTasks = new SecondaryQueue(workerCount, /* timeShare= */ 0.5, nowNanos);
    sampleTasks = new SecondaryQueue(workerCount, /* timeShare= */ 0.05, nowNanos);
    surgingTasks = new SecondaryQueue(workerCount, /* timeShare= */ 0.1, nowNanos);
    deferredTasks = new SecondaryQueue(workerCount, /* timeShare= */ 0.15, nowNanos);
    loadShedder = new LoadShedder(TARGET_QUEUE_DELAY, clock::getCompilationNanos, nowNanos);
    surgingShedder = new LoadShedder(TARGET_QUEUE_DELAY, clock::getCompilationNanos, nowNanos);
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
    // A pause can triple the estimate for thousands of tasks, so the latest wait must confirm it.
    long confirmedDelayNanos =
        Math.min(
            delayNanos,
            Math.max(
                LoadShedder.MAX_COMPILATION_DELAY_NANOS, (delayNanos + lastLongWaitNanos) / 2));
    return loadShedder.shouldReject(
            confirmedDelayNanos, delayNanos > 0 && toleratesSurge(), nowNanos)
        || (delayNanos > LoadShedder.MAX_COMPILATION_DELAY_NANOS && coldStart.isCold(nowNanos));
  }

  /**
   * The queue at the start of a flood drains as soon as its shapes are known. A cold process has no
   * usual rate yet.
   */
  boolean toleratesSurge() {
    long nowNanos = clock.getMonotonicNanos();
    return isFlooded(nowNanos)
        || shapes.hasCostRisen(nowNanos)
        || coldStart.isCold(nowNanos)
        || coldStart.hadColdQueueRecently(nowNanos);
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
    return sampleTasks.getSize() + surgingTasks.getSize() + deferredTasks.getSize();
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

  /** While other tasks queue, a deferred flood gets less time than its detector tolerates. */
  private boolean isFlooded(long nowNanos) {
    return shapes.hasFlood(nowNanos)
        || getDeferredCount() >= MIN_SHEDDING_QUEUE_LENGTH
        || deferredShedder.isShedding(nowNanos)
        || surgingShedder.isShedding(nowNanos);
  }

  private boolean isCongested() {
    return getQueuedCount() >= minCongestedQueueLength;
  }

  /**
   * Interpreted code makes a light shape long too. Once deferred, it would not run often enough to
   * be compiled.
   */
  private boolean shouldDefer(TaskEntry entry, long nowNanos) {
    return shapes.isFlooding(entry, isCongested() && isFlooded(nowNanos), nowNanos)
        && (entry.hasHighCostEstimate() || !coldStart.isCold(nowNanos));
  }

  private LoadShedder getShedder(SecondaryQueue queue) {
    return queue == deferredTasks ? deferredShedder : surgingShedder;
  }

  /** The first second of a flood is queued like any burst, and can be many seconds of work. */
  private boolean isOverdue(TaskEntry entry, SecondaryQueue queue, long nowNanos) {
    // A shape may have been deferred only because its code was not compiled.
    boolean isShed =
        getShedder(queue).isShedding(nowNanos)
            && (queue == surgingTasks || shouldDefer(entry, nowNanos));
    return !entry.hasStarted()
        && nowNanos - entry.getSubmitNanos()
            > (isShed ? MAX_DEFERRED_WAIT_NANOS : MAX_TOLERATED_WAIT_NANOS)
        && queue.hasTaskOfOtherSearch(entry);
  }

  /** A search is judged by its first task in {@code queue}, since it fails if any task does. */
  private boolean shouldRejectDeferral(TaskEntry entry, SecondaryQueue queue, long nowNanos) {
    long delayNanos = estimateSheddableDelayNanos(queue.getSize(), SLICE_NANOS);
    if (entry.hasStarted() || queue == sampleTasks) {
      return false;
    }
    boolean isShed =
        !queue.hasTaskOfSameSearch(entry)
            && getShedder(queue)
                .shouldReject(delayNanos, /* toleratesSurge= */ queue == surgingTasks, nowNanos);
    return isShed || queue.getSize() >= DEFERRED_CAPACITY;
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

    /** By worker. A race only changes which tasks are samples. */
    private final int[] newTaskCounts = new int[workerCount];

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
      if (queue == null && !entry.hasStarted() && isCongested()) {
        lastLongWaitNanos = startNanos - entry.getSubmitNanos();
      }
      SecondaryQueue deferralQueue = queue == continuedTasks ? null : queue;
      if (entry.hasEnded()) {
        entry.deliverOutcome();
      } else if (entry.isSuspended()) {
        entry.resumeAfterEvent(SearchWorkers.this::enqueueTask);
      } else if (entry.isExpensive()) {
        demotedTaskConsumer.accept(entry);
      } else if (deferralQueue != null && isOverdue(entry, deferralQueue, startNanos)) {
        entry.rejectAsBusy(DEFERRED_REFUSAL_REASON);
        deferralQueue.chargeStep(workerIndex, startNanos, clock.getMonotonicNanos() - startNanos);
      } else if (queue != deferredTasks && queue != sampleTasks && shouldDefer(entry, startNanos)) {
        boolean isSample =
            sampleTasks.getSize() == 0
                && !entry.hasStarted()
                && shapes.needsSample(entry.getShape(), startNanos);
        deferTask(entry, isSample ? sampleTasks : deferredTasks, workerIndex, startNanos);
      } else if (queue == null
          && !entry.hasStarted()
          && isCongested()
          && shapes.isSurging(entry, startNanos)) {
        deferTask(entry, surgingTasks, workerIndex, startNanos);
      } else {
        long elapsedNanos = runSlice(entry, deferralQueue, workerIndex, startNanos);
        if (queue != null) {
          boolean isThrottled =
              queue == deferredTasks && lastLongWaitNanos > MAX_DEFERRED_WAIT_NANOS / 2;
          queue.chargeStep(
              workerIndex,
              startNanos,
              isThrottled ? THROTTLED_SHARE_DIVISOR * elapsedNanos : elapsedNanos);
        }
        if (deferralQueue == null) {
          stepNanos.addSample(Math.min(elapsedNanos, MAX_STEP_SAMPLE_NANOS));
          dequeueNanos.addSample(Math.min(elapsedNanos, MAX_STEP_SAMPLE_NANOS));
        }
      }
    }

    @Override
    public void recordOverrun(int workerIndex) {
      TaskEntry entry = startingTasks.getAndSet(workerIndex, null);
      if (entry != null) {
        shapes.recordOverrun(entry.getShape());
      }
    }

    /** Returns null for the queue of new tasks. */
    private @Nullable SecondaryQueue selectSecondaryQueue(int workerIndex, long nowNanos) {
      if (deferredTasks.isDue(workerIndex, nowNanos)) {
        return deferredTasks;
      }
      if (sampleTasks.isDue(workerIndex, nowNanos)) {
        return sampleTasks;
      }
      if (surgingTasks.isDue(workerIndex, nowNanos)) {
        return surgingTasks;
      }
      if (pool.getQueuedCount() > 0 && !continuedTasks.isDue(workerIndex, nowNanos)) {
        return null;
      }
      if (continuedTasks.getSize() > 0) {
        return continuedTasks;
      }
      if (surgingTasks.getSize() > 0) {
        return surgingTasks;
      }
      return deferredTasks.getSize() > 0 ? deferredTasks : sampleTasks;
    }

    /** Returns the elapsed time. */
    private long runSlice(
        TaskEntry entry, @Nullable SecondaryQueue deferralQueue, int workerIndex, long startNanos) {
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
      if (isFirstSlice
          && !wasReportedAsOverrun
          && sliceCpuNanos >= ShapeClassifier.LONG_TASK_NANOS) {
        remainingMeasuredCounts[workerIndex] = MEASURED_SLICE_COUNT;
      }
      if ((isMeasured || !isFirstSlice) && !wasReportedAsOverrun) {
        shapes.recordMeasuredSlice(entry, sliceCpuNanos, startNanos, isFlooded(startNanos));
      }

      if (isFirstSlice
          && newTaskCounts[workerIndex]++ % SHAPE_SAMPLING_PERIOD == 0
          && !isCongested()
          && !isFlooded(startNanos)) {
        shapes.recordUsualTask(entry.getShape(), sliceCpuNanos);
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
        if (deferralQueue != null) {
          deferralQueue.addFirst(entry);
        } else {
          continuedTasks.addLast(entry);
        }
        wakeWorkerForBacklog(workerIndex);
      }
      return clock.getMonotonicNanos() - startNanos;
    }

    private void deferTask(TaskEntry entry, SecondaryQueue queue, int workerIndex, long nowNanos) {
      entry.recordDeferral();
      shapes.recordDeferredTask(entry.getShape());
      if (shouldRejectDeferral(entry, queue, nowNanos)) {
        entry.rejectAsBusy(DEFERRED_REFUSAL_REASON);
      } else {
        queue.addLast(entry);
        wakeWorkerForBacklog(workerIndex);
      }
      dequeueNanos.addSample(Math.min(clock.getMonotonicNanos() - nowNanos, MAX_STEP_SAMPLE_NANOS));
    }

    private void wakeWorkerForBacklog(int workerIndex) {
      if (getQueuedCount() > 1) {
        pool.wakeWorker(workerIndex);
      }
    }
  }
}
