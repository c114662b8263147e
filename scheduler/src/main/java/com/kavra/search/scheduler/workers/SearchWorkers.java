package com.kavra.search.scheduler.workers;

import com.kavra.search.scheduler.KernelPriority;
import com.kavra.search.scheduler.overload.LoadShedder.Tolerance;
import com.kavra.search.scheduler.overload.WorkerLoad;
import com.kavra.search.scheduler.overload.WorkerLoadMeter;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The workers that run simple searches. They take the oldest task of all {@link CostLevels}. Under
 * congestion they do so for only a tenth of their time, and otherwise serve the cheapest level. The
 * later phases of a search go before both. See journal/admission.md.
 *
 * <p>Thread-safe.
 */
final class SearchWorkers implements AutoCloseable {

  private static final long SLICE_NANOS = Duration.ofMillis(2).toNanos();

  /** A task that has used this much has missed the latency target in any class. */
  private static final long MAX_SIMPLE_CPU_NANOS = Duration.ofMillis(50).toNanos();

  private static final long CONGESTED_WAIT_NANOS = CostQueue.TARGET_DELAY.toNanos();

  /** For each worker, the work of costly tasks for which a cheap one may have to wait. */
  private static final long MAX_COSTLY_WORK_NANOS = Duration.ofMillis(10).toNanos();

  /** The time of the cheapest level for each unit of time of the oldest tasks. */
  private static final int CHEAPEST_LEVEL_WEIGHT = 9;

  /** A longer step was paused or has lost its worker, and is charged for this long. */
  private static final long MAX_STEP_NANOS = Duration.ofMillis(10).toNanos();

  /** A queue with fewer searches may be that of a few clients on contended cores. */
  private static final int MIN_BURST_SEARCH_COUNT = 128;

  /** Little more than the I/O thread, which outranks the workers, has spent on the search. */
  private static final long MAX_UNQUEUED_COST_NANOS = 200_000;

  /** Further pending tasks wait for a stalled barrier, which must not leave the workers idle. */
  private static final int MAX_PENDING_PER_QUEUED_TASK = 2;

  private static final long MILLION = 1_000_000;

  private static final String LEVEL_OVERLOAD_REASON =
      "the node has more searches of this cost than it can serve";

  private final int workerCount;
  private final TaskClock clock;
  private final Consumer<TaskEntry> demotedTaskConsumer;
  private final ColdCodeDetector coldCode;
  private final CostLevels levels;
  private final WorkerPool pool;

  /**
   * Measures the cheapest level that has traffic. Costlier levels yield to it, and refuse searches
   * by themselves, so their overload must not limit the credit of all searches.
   */
  private final WorkerLoadMeter loadMeter;

  /** Follow-ups, and tasks that only pass through a worker. Their admitted searches bound them. */
  private final Queue<TaskEntry> urgentTasks = new ConcurrentLinkedQueue<>();

  private final AtomicInteger urgentCount = new AtomicInteger();
  private final AtomicInteger pendingCount = new AtomicInteger();

  /** The elapsed time for which a step occupies a worker, including preemption and delivery. */
  private final MovingAverage stepNanos = new MovingAverage(SLICE_NANOS / 2, 256);

  /** Counts the changes of the search key, since a search submits its tasks one after another. */
  private final MovingAverage searchesPerMillionTasks = new MovingAverage(MILLION, 256);

  private volatile @Nullable Object lastSearchKey;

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
    this.workerCount = workerCount;
    this.demotedTaskConsumer = demotedTaskConsumer;
    coldCode = new ColdCodeDetector(clock);
    levels = new CostLevels(clock);
    pool =
        new WorkerPool(
            workerCount,
            KernelPriority.SEARCH,
            "search-",
            workDecorator.apply(new Work()),
            monitor);
    loadMeter =
        new WorkerLoadMeter(
            workerCount,
            pool::getTotalIdleNanos,
            this::isMeasuredLevelShedding,
            clock.getMonotonicNanos());
  }

  /** Queues a new task, or returns false if there is no room. */
  boolean offerTask(TaskEntry entry) {
    entry.setShapeCost(levels.getCost(entry.getShape()));
    if (levels.getQueue(entry).isFull()) {
      return false;
    }
    Object searchKey = entry.getSearchKey();
    searchesPerMillionTasks.addSample(searchKey.equals(lastSearchKey) ? 0 : MILLION);
    lastSearchKey = searchKey;
    enqueueTask(entry);
    return true;
  }

  /** Queues a task that has been accepted before, such as one that has only its outcome left. */
  void enqueueTask(TaskEntry entry) {
    if (entry.hasEnded() || entry.isExpensive() || (!entry.hasStarted() && skipsQueue(entry))) {
      urgentCount.incrementAndGet();
      urgentTasks.add(entry);
    } else {
      levels.getQueue(entry).addTask(entry);
    }
    pool.signalTask(entry, getQueuedCount(), stepNanos.getMean());
  }

  /** Returns whether measurements show that tasks of {@code shape} are not expensive. */
  boolean isKnownToBeSimple(int shape) {
    return levels.isKnownToBeSimple(levels.getCost(shape));
  }

  void wakeWorker() {
    pool.wakeWorker(0);
  }

  /** See {@link Scheduler#addPendingTasks}. */
  void addPendingTasks(int delta) {
    pendingCount.addAndGet(delta);
  }

  /** See {@link Scheduler#shouldShedLoad()}. */
  boolean shouldShedLoad() {
    long nowNanos = clock.getMonotonicNanos();
    CostQueue queue = levels.getFirstQueue();
    return queue.isShedding(nowNanos)
        && queue.shouldReject(
            urgentCount.get()
                + Math.min(pendingCount.get(), MAX_PENDING_PER_QUEUED_TASK * queue.getSize()),
            Tolerance.BURST,
            /* isNewProcess= */ false,
            nowNanos);
  }

  boolean shouldShedLoad(int shape) {
    long nowNanos = clock.getMonotonicNanos();
    CostQueue queue = levels.getQueue(levels.getCost(shape));
    return queue.shouldReject(
            /* pendingCount= */ 0, selectTolerance(nowNanos), coldCode.isNewProcess(), nowNanos)
        || (queue.missesTarget(nowNanos) && levels.isCheaperLevelShedding(queue, nowNanos));
  }

  /** See {@link Scheduler#isCostlyBacklog}. */
  boolean isCostlyBacklog(int shape) {
    return hasCostlyBacklog()
        && !levels.getQueue(levels.getCost(shape)).equals(levels.getFirstQueue())
        && !isMeasuredLevel(levels.getQueue(levels.getCost(shape)), clock.getMonotonicNanos());
  }

  WorkerLoad getLoad() {
    return loadMeter.getLoad(clock.getMonotonicNanos());
  }

  private boolean isMeasuredLevel(CostQueue queue, long nowNanos) {
    return queue.equals(levels.getCheapestActiveQueue(nowNanos));
  }

  private boolean isMeasuredLevelShedding() {
    long nowNanos = clock.getMonotonicNanos();
    return levels.getCheapestActiveQueue(nowNanos).isShedding(nowNanos);
  }

  private boolean hasCostlyBacklog() {
    return levels.estimateExcessWorkNanos() > workerCount * MAX_COSTLY_WORK_NANOS;
  }

  private Tolerance selectTolerance(long nowNanos) {
    if (hasManySearches() && !coldCode.isCodeSlow(nowNanos)) {
      return Tolerance.BURST;
    }
    return coldCode.isWarmingUp(nowNanos) ? Tolerance.WARM_UP : Tolerance.INTERVAL;
  }

  private static boolean skipsQueue(TaskEntry entry) {
    return entry.isFollowUp()
        || (entry.precedesQuery()
            && entry.getShapeCost().isReliable()
            && entry.getShapeCost().getMeanNanos() < MAX_UNQUEUED_COST_NANOS);
  }

  private boolean hasManySearches() {
    return getQueuedCount() * searchesPerMillionTasks.getMean() >= MIN_BURST_SEARCH_COUNT * MILLION;
  }

  boolean isSheddingLoad() {
    return levels.getFirstQueue().isShedding(clock.getMonotonicNanos());
  }

  boolean isWarmingUp() {
    return coldCode.isCodeSlow(clock.getMonotonicNanos());
  }

  long estimateQueueDelayNanos() {
    return getQueuedCount() / workerCount * stepNanos.getMean();
  }

  int getQueuedCount() {
    return urgentCount.get() + levels.countTasks();
  }

  @Override
  public void close() {
    pool.close();
  }

  private final class Work implements WorkerPool.Work {
    private final AtomicReferenceArray<Worker> workers = new AtomicReferenceArray<>(workerCount);

    Work() {
      for (int i = 0; i < workerCount; i++) {
        workers.set(i, new Worker(i, /* cheapestCreditNanos= */ 0));
      }
    }

    @Override
    public boolean isAvailable(int workerIndex) {
      return getQueuedCount() > 0;
    }

    @Override
    public void runStep(int workerIndex) {
      workers.get(workerIndex).runStep();
    }

    @Override
    public void recordOverrun(int workerIndex) {
      Worker replacement = new Worker(workerIndex, CHEAPEST_LEVEL_WEIGHT * MAX_STEP_NANOS);
      ShapeCost cost = workers.getAndSet(workerIndex, replacement).runningCost;
      if (cost != null) {
        levels.addSample(cost, MAX_STEP_NANOS, clock.getMonotonicNanos());
      }
    }
  }

  /** The state of one worker thread. */
  private final class Worker {
    private final int index;

    /** The time that is due to the cheapest level before the oldest task runs again. */
    private long cheapestCreditNanos;

    private volatile @Nullable ShapeCost runningCost;

    Worker(int index, long cheapestCreditNanos) {
      this.index = index;
      this.cheapestCreditNanos = cheapestCreditNanos;
    }

    void runStep() {
      long nowNanos = clock.getMonotonicNanos();
      TaskEntry urgent = urgentTasks.poll();
      if (urgent != null) {
        urgentCount.decrementAndGet();
        runUrgentTask(urgent, nowNanos);
        return;
      }
      CostQueue oldestQueue = levels.findOldestQueue();
      if (oldestQueue == null) {
        return;
      }
      if (!isCongested(oldestQueue, nowNanos)) {
        runTask(oldestQueue.pollFirst(), oldestQueue, nowNanos);
      } else {
        runCongestedStep(oldestQueue, nowNanos);
      }
    }

    private void runCongestedStep(CostQueue oldestQueue, long nowNanos) {
      TaskEntry overdue = oldestQueue.pollOverdue(isOverloaded(oldestQueue, nowNanos), nowNanos);
      CostQueue cheapestQueue = levels.findCheapestQueue();
      if (overdue != null) {
        overdue.rejectAsBusy(LEVEL_OVERLOAD_REASON);
      } else if (cheapestCreditNanos <= 0) {
        cheapestCreditNanos +=
            CHEAPEST_LEVEL_WEIGHT * runTask(oldestQueue.pollFirst(), oldestQueue, nowNanos);
      } else if (cheapestQueue != null) {
        TaskEntry oldest = oldestQueue.peekFirst();
        if (oldest != null && !cheapestQueue.equals(oldestQueue)) {
          oldest.recordDeferral();
        }
        TaskEntry entry = cheapestQueue.pollSkippingBacklog(nowNanos);
        cheapestCreditNanos -= runTask(entry, cheapestQueue, nowNanos);
      }
    }

    private boolean isOverloaded(CostQueue queue, long nowNanos) {
      return queue.isShedding(nowNanos) || levels.isCheaperLevelShedding(queue, nowNanos);
    }

    /** Credit ends an overload at the coordinators, so a task that holds it keeps its turn. */
    private boolean isCongested(CostQueue oldestQueue, long nowNanos) {
      return (isOverloaded(oldestQueue, nowNanos) && !oldestQueue.firstToleratesQueueing())
          || hasCostlyBacklog()
          || oldestQueue.findLateTask(nowNanos) != null;
    }

    private void runUrgentTask(TaskEntry entry, long startNanos) {
      if (entry.hasEnded() || entry.isExpensive()) {
        dispatchTask(entry);
      } else {
        runSlice(entry, startNanos);
      }
    }

    /** Returns the time to charge. {@code entry} is null if another worker was faster. */
    private long runTask(@Nullable TaskEntry entry, CostQueue queue, long startNanos) {
      if (entry == null) {
        return 0;
      }
      CostQueue currentQueue = levels.getQueue(entry);
      if (currentQueue.equals(queue) || startNanos - entry.getRankNanos() < CONGESTED_WAIT_NANOS) {
        return runQueuedSlice(entry, queue, startNanos);
      }
      // The cost of its shape was measured while it waited.
      currentQueue.addTask(entry);
      return 0;
    }

    private long runQueuedSlice(TaskEntry entry, CostQueue queue, long startNanos) {
      boolean isFirstSlice = !entry.hasStarted();
      if (isFirstSlice) {
        queue.recordStart(entry, startNanos);
      }
      boolean isMeasured = isMeasuredLevel(queue, startNanos);
      if (isFirstSlice && isMeasured) {
        loadMeter.recordWait(queue.getLongestWaitNanos(entry, startNanos));
      }
      long elapsedNanos = runSlice(entry, startNanos);
      // The time of an overloaded costlier level is available to the measured one.
      if (!isMeasured && queue.isShedding(startNanos) && !isMeasuredLevelShedding()) {
        loadMeter.recordYieldingStep(elapsedNanos);
      }
      return elapsedNanos;
    }

    private long runSlice(TaskEntry entry, long startNanos) {
      ShapeCost cost = entry.getShapeCost();
      runningCost = cost;
      entry.runSlice(startNanos, SLICE_NANOS);
      runningCost = null;
      sampleFinalCost(entry, cost, startNanos);

      dispatchTask(entry);
      long elapsedNanos = Math.min(clock.getMonotonicNanos() - startNanos, MAX_STEP_NANOS);
      stepNanos.addSample(elapsedNanos);

      return elapsedNanos;
    }

    private void sampleFinalCost(TaskEntry entry, ShapeCost cost, long nowNanos) {
      if (entry.hasSucceeded() || entry.getCpuNanos() >= MAX_SIMPLE_CPU_NANOS) {
        sampleCost(entry, cost, nowNanos);
      }
    }

    private void sampleCost(TaskEntry entry, ShapeCost cost, long nowNanos) {
      if (!entry.isFollowUp() && !entry.isOutlier() && entry.isFullyMeasured()) {
        long sampleNanos = Math.min(entry.getCpuNanos(), MAX_SIMPLE_CPU_NANOS);
        if (entry.hasShapeCost() && cost.isReliable()) {
          // The full cost of a few tasks would move the shape's cheap ones to a costly level.
          sampleNanos = Math.min(sampleNanos, Math.max(SLICE_NANOS, cost.getOutlierNanos()));
        }
        levels.addSample(cost, sampleNanos, nowNanos);
        coldCode.recordCost(sampleNanos, cost.getUsualNanos(), hasManySearches(), nowNanos);
      }
    }

    private void dispatchTask(TaskEntry entry) {
      if (entry.hasEnded()) {
        coldCode.recordEndedTask();
        if (!entry.hasShapeCost()) {
          sampleFinalCost(entry, levels.getCost(entry.getShape()), clock.getMonotonicNanos());
        }
        entry.deliverOutcome();
      } else if (entry.isSuspended()) {
        entry.resumeAfterEvent(SearchWorkers.this::enqueueTask);
      } else if (entry.isExpensive() || entry.getCpuNanos() >= MAX_SIMPLE_CPU_NANOS) {
        demotedTaskConsumer.accept(entry);
      } else {
        requeueTask(entry, clock.getMonotonicNanos());
      }
    }

    private void requeueTask(TaskEntry entry, long nowNanos) {
      if (levels.isNewOutlier(entry, nowNanos)) {

        sampleCost(entry, entry.getShapeCost(), nowNanos);
        entry.markOutlier();
        TaskEntry late = levels.getOutlierQueue().findLateTask(nowNanos);
        if (late != null && !late.getSearchKey().equals(entry.getSearchKey())) {
          entry.rejectAsBusy(LEVEL_OVERLOAD_REASON);
          return;
        }
      }
      levels.getQueue(entry).addTask(entry);
      if (getQueuedCount() > 1) {
        pool.wakeWorker(index);
      }
    }
  }
}
