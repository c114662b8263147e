package com.kavra.search.scheduler;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The scheduler of a real node. From the highest priority to the lowest:
 *
 * <ol>
 *   <li>Network, replication and shard writer threads, which are not managed here, never queue
 *       behind a search and outrank it in the kernel.
 *   <li>Simple searches, on one worker for each core, in slices. {@link DemotionPolicy} moves those
 *       that only look cheap to the next class.
 *   <li>Expensive searches, as {@link ExpensiveWorkMode} and {@link ExpensiveQueue} describe. They
 *       keep about a tenth of a contended core.
 *   <li>Indexing, merging and moves, on threads that keep about a quarter of a contended core. The
 *       larger share is needed because a backlog in this class ends in rejected writes.
 * </ol>
 *
 * <p>Thread-safe. Every queue is bounded (I12).
 */
public final class CoreScheduler implements Scheduler, AutoCloseable {
  private static final long SIMPLE_SLICE_NANOS = Duration.ofMillis(1).toNanos();

  /** In cooperative mode, a busy worker runs one expensive slice in every such period. */
  private static final long GUARANTEED_SLICE_PERIOD_NANOS = 10 * ExpensiveQueue.SLICE_NANOS;

  /** Waking and parking a worker cost about 10 µs, so a wait this short is left to those awake. */
  private static final long TOLERATED_WAIT_NANOS = 400_000;

  /** A longer step was paused, and counts as this long in the estimate of the queue delay. */
  private static final long MAX_STEP_SAMPLE_NANOS = Duration.ofMillis(25).toNanos();

  private static final Duration TARGET_QUEUE_DELAY = Duration.ofMillis(20);

  /**
   * A shorter queue is slow because the node lacks CPU, which rejecting a few clients cannot cure.
   */
  private static final int MIN_SHEDDING_QUEUE_LENGTH = 32;

  private static final int SIMPLE_CAPACITY = 8192;
  private static final int ADMITTED_CAPACITY = 512;
  private static final int DEMOTED_CAPACITY_PER_WORKER = 32;
  private static final int BACKGROUND_CAPACITY = 16_384;
  private static final Duration BACKGROUND_KEEP_ALIVE = Duration.ofSeconds(10);

  private final int workerCount;
  private final ClassMetrics simpleMetrics = new ClassMetrics();
  private final ClassMetrics expensiveMetrics = new ClassMetrics();
  private final DemotionPolicy demotionPolicy = new DemotionPolicy();

  /** The elapsed time for which a step occupies a worker, including preemption and delivery. */
  private final MovingAverage stepNanos = new MovingAverage(SIMPLE_SLICE_NANOS, 256);

  private final LoadShedder loadShedder = new LoadShedder(TARGET_QUEUE_DELAY, System.nanoTime());
  private final OverrunMonitor overrunMonitor =
      new OverrunMonitor(
          () ->
              BackgroundPacer.create(
                  BackgroundPacer.Policy.EXPENSIVE_SEARCH, this::estimateQueueDelayNanos));
  private final MemoryBudget memoryBudget =
      MemoryBudget.createForHeap(Runtime.getRuntime().maxMemory());
  private final ExpensiveQueue expensiveQueue;
  private final WorkerPool searchWorkers;
  private final @Nullable LowPriorityWorkers lowPriorityWorkers;
  private final ThreadPoolExecutor backgroundExecutor;
  private final PausableExecutor indexingExecutor;

  private CoreScheduler(SchedulerConfig config) {
    workerCount = config.workerCount();
    expensiveQueue =
        new ExpensiveQueue(ADMITTED_CAPACITY, DEMOTED_CAPACITY_PER_WORKER * workerCount);
    boolean cooperative = config.expensiveWorkMode() == ExpensiveWorkMode.COOPERATIVE;
    searchWorkers =
        new WorkerPool(
            workerCount,
            KernelPriority.SEARCH,
            "search-",
            cooperative ? new CooperativeWork() : new SimpleWork(),
            overrunMonitor);
    lowPriorityWorkers =
        cooperative
            ? null
            : new LowPriorityWorkers(
                workerCount,
                expensiveQueue,
                this::estimateQueueDelayNanos,
                this::enqueueSimple,
                overrunMonitor);
    // A long merge and a long export must leave a thread for flushes, even on one core.
    int backgroundThreadCount = workerCount + 2;
    backgroundExecutor =
        new ThreadPoolExecutor(
            backgroundThreadCount,
            backgroundThreadCount,
            BACKGROUND_KEEP_ALIVE.toMillis(),
            TimeUnit.MILLISECONDS,
            new LinkedBlockingQueue<>(BACKGROUND_CAPACITY),
            KernelPriority.BACKGROUND.createThreadFactory("background-"));
    backgroundExecutor.allowCoreThreadTimeOut(true);
    indexingExecutor = new PausableExecutor(backgroundExecutor, BACKGROUND_CAPACITY);
  }

  /** Returns a running scheduler. It starts two threads now and the others on demand. */
  public static CoreScheduler start(SchedulerConfig config) {
    CoreScheduler scheduler = new CoreScheduler(config);
    // Low-priority threads hand outcomes to a search worker, but may not start one.
    scheduler.searchWorkers.wakeWorker(0);
    scheduler.overrunMonitor.start();
    return scheduler;
  }

  @Override
  public void submit(SearchTask task, SearchClass searchClass, int affinityKey) {
    TaskEntry entry = new TaskEntry(task, affinityKey, getMetrics(searchClass), System.nanoTime());
    boolean accepted =
        switch (searchClass) {
          case SIMPLE -> offerSimple(entry);
          case EXPENSIVE -> offerExpensive(entry);
        };
    if (!accepted) {
      rejectTask(entry, searchClass);
    }
  }

  @Override
  public boolean shouldShedLoad() {
    boolean isQueueLong = searchWorkers.getQueuedCount() >= MIN_SHEDDING_QUEUE_LENGTH;
    return loadShedder.shouldReject(isQueueLong ? estimateQueueDelayNanos() : 0, System.nanoTime());
  }

  @Override
  public boolean isSheddingLoad() {
    return loadShedder.isShedding(System.nanoTime());
  }

  @Override
  public long estimateQueueDelayNanos() {
    return searchWorkers.getQueuedCount() / workerCount * stepNanos.getMean();
  }

  @Override
  public MemoryBudget getMemoryBudget() {
    return memoryBudget;
  }

  /**
   * Returns the number of steps that have lost their worker because they did not return in time.
   */
  public long getOverrunCount() {
    return overrunMonitor.getOverrunCount();
  }

  @Override
  public int getWorkerCount() {
    return workerCount;
  }

  @Override
  public Executor getIndexingExecutor() {
    return indexingExecutor;
  }

  @Override
  public Executor getBackgroundExecutor() {
    return backgroundExecutor;
  }

  @Override
  public Runnable createBackgroundPacer() {
    return BackgroundPacer.create(BackgroundPacer.Policy.INDEXING, this::estimateQueueDelayNanos);
  }

  @Override
  public void setIndexingPaused(boolean paused) {
    indexingExecutor.setPaused(paused);
  }

  public boolean isIndexingPaused() {
    return indexingExecutor.isPaused();
  }

  public ClassMetrics getMetrics(SearchClass searchClass) {
    return searchClass == SearchClass.SIMPLE ? simpleMetrics : expensiveMetrics;
  }

  /** Returns the number of tasks of {@code searchClass} that wait for a slice. */
  public int getQueuedCount(SearchClass searchClass) {
    return searchClass == SearchClass.SIMPLE
        ? searchWorkers.getQueuedCount()
        : expensiveQueue.getSize();
  }

  /** Stops the threads without waiting for them. Queued searches are dropped. */
  @Override
  public void close() {
    overrunMonitor.close();
    searchWorkers.close();
    if (lowPriorityWorkers != null) {
      lowPriorityWorkers.close();
    }
    backgroundExecutor.shutdown();
  }

  private boolean offerSimple(TaskEntry entry) {
    if (searchWorkers.getQueuedCount() >= SIMPLE_CAPACITY) {
      return false;
    }
    enqueueSimple(entry);
    return true;
  }

  private void enqueueSimple(TaskEntry entry) {
    searchWorkers.enqueue(entry, TOLERATED_WAIT_NANOS / Math.max(1, stepNanos.getMean()));
  }

  private boolean offerExpensive(TaskEntry entry) {
    expensiveQueue.removeCancelled().forEach(this::enqueueSimple);
    if (!expensiveQueue.offerAdmitted(entry)) {
      return false;
    }
    wakeExpensiveWorker();
    return true;
  }

  private void wakeExpensiveWorker() {
    if (lowPriorityWorkers == null) {
      searchWorkers.wakeWorker(0);
    } else {
      lowPriorityWorkers.wakeWorker();
    }
  }

  private static void rejectTask(TaskEntry entry, SearchClass searchClass) {
    entry.reject(
        new KavraException(
            ErrorType.BUSY,
            searchClass == SearchClass.SIMPLE
                ? "the node's queue of simple searches is full"
                : "the node's queue of expensive searches is full"));
    entry.deliverOutcome();
  }

  private void runSimpleStep(int workerIndex) {
    TaskEntry entry = searchWorkers.poll(workerIndex);
    if (entry == null) {
      return;
    }
    if (entry.hasEnded()) {
      entry.deliverOutcome();
      return;
    }
    long startNanos = System.nanoTime();
    long sliceCpuNanos = entry.runSlice(startNanos, SIMPLE_SLICE_NANOS);
    if (entry.hasEnded()) {
      demotionPolicy.recordEndedTask(entry.getCpuNanos());
      entry.deliverOutcome();
    } else if (!demotionPolicy.shouldDemote(entry.getCpuNanos(), sliceCpuNanos, entry::getShape)) {
      searchWorkers.requeue(entry, workerIndex);
      if (searchWorkers.getQueuedCount() > 1) {
        searchWorkers.wakeWorker(workerIndex);
      }
    } else {
      demoteTask(entry);
    }
    stepNanos.addSample(Math.min(System.nanoTime() - startNanos, MAX_STEP_SAMPLE_NANOS));
  }

  private void demoteTask(TaskEntry entry) {
    entry.demote(expensiveMetrics);
    TaskEntry evicted = expensiveQueue.addDemoted(entry, System.nanoTime());
    wakeExpensiveWorker();
    if (evicted != null) {
      rejectTask(evicted, SearchClass.EXPENSIVE);
    }
  }

  private void runCooperativeStep() {
    ExpensiveQueue.Turn turn = expensiveQueue.poll();
    if (turn == null) {
      return;
    }
    TaskEntry entry = turn.entry();
    entry.runSlice(System.nanoTime(), ExpensiveQueue.SLICE_NANOS);
    if (!expensiveQueue.finishTurn(turn, System.nanoTime())) {
      enqueueSimple(entry);
    }
  }

  private final class SimpleWork implements WorkerPool.Work {
    @Override
    public void runStep(int workerIndex) {
      runSimpleStep(workerIndex);
    }

    @Override
    public boolean isAvailable(int workerIndex) {
      return searchWorkers.getQueuedCount() > 0;
    }
  }

  private final class CooperativeWork implements WorkerPool.Work {
    /** Each element is confined to the worker with that index. */
    private final long[] lastExpensiveSliceNanos = new long[workerCount];

    @Override
    public void runStep(int workerIndex) {
      if (expensiveQueue.getSize() > 0 && isExpensiveTurn(workerIndex)) {
        lastExpensiveSliceNanos[workerIndex] = System.nanoTime();
        runCooperativeStep();
      } else {
        runSimpleStep(workerIndex);
      }
    }

    @Override
    public boolean isAvailable(int workerIndex) {
      return searchWorkers.getQueuedCount() > 0 || expensiveQueue.getSize() > 0;
    }

    private boolean isExpensiveTurn(int workerIndex) {
      long elapsedNanos = System.nanoTime() - lastExpensiveSliceNanos[workerIndex];
      return searchWorkers.getQueuedCount() == 0
          || Math.abs(elapsedNanos) >= GUARANTEED_SLICE_PERIOD_NANOS;
    }
  }
}
