package com.kavra.search.scheduler.workers;

import com.kavra.search.scheduler.ExpensiveWorkMode;
import com.kavra.search.scheduler.KernelPriority;
import com.kavra.search.scheduler.Scheduler;
import com.kavra.search.scheduler.SchedulerConfig;
import com.kavra.search.scheduler.SearchClass;
import com.kavra.search.scheduler.SearchLoad;
import com.kavra.search.scheduler.SearchTask;
import com.kavra.search.scheduler.memory.HeapAccounts;
import com.kavra.search.scheduler.memory.MemoryBudget;
import com.kavra.search.scheduler.overload.WorkerLoad;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The scheduler of a real node. From the highest priority to the lowest:
 *
 * <ol>
 *   <li>Network, replication and shard writer threads, which are not managed here, never queue
 *       behind a search and outrank it in the kernel.
 *   <li>Simple searches, on one of the {@link SearchWorkers} for each core. Those that only look
 *       cheap move to the next class.
 *   <li>Expensive searches, as {@link ExpensiveWorkMode} and {@link ExpensiveQueue} describe. They
 *       keep about a tenth of a contended core, until {@link ExpensiveSuspension} stops them.
 *   <li>Indexing, merging and moves, on threads that keep about a quarter of a contended core. The
 *       larger share is needed because a backlog in this class ends in rejected writes.
 * </ol>
 *
 * <p>Thread-safe. Every queue is bounded (I12).
 */
public final class CoreScheduler implements Scheduler, AutoCloseable {
  /** In cooperative mode, a busy worker runs one expensive slice in every such period. */
  private static final long GUARANTEED_SLICE_PERIOD_NANOS = 10 * ExpensiveQueue.SLICE_NANOS;

  private static final int ADMITTED_CAPACITY = 512;
  private static final int DEMOTED_CAPACITY_PER_WORKER = 32;
  private static final int BACKGROUND_CAPACITY = 16_384;
  private static final Duration BACKGROUND_KEEP_ALIVE = Duration.ofSeconds(10);

  private final int workerCount;
  private final ClassMetrics simpleMetrics = new ClassMetrics();
  private final ClassMetrics expensiveMetrics = new ClassMetrics();
  private final SearchLoadSampler loadSampler =
      new SearchLoadSampler(simpleMetrics.queueDelay(), System.nanoTime());
  private final OverrunMonitor overrunMonitor;
  private final HeapAccounts heapAccounts = HeapAccounts.createForProcess();
  private final MemoryBudget memoryBudget = MemoryBudget.createForHeap(heapAccounts);
  private final ExpensiveQueue expensiveQueue;
  private final ExpensiveSuspension suspension = new ExpensiveSuspension(System.nanoTime());
  private final SearchWorkers searchWorkers;
  private final @Nullable WorkerPool lowPriorityWorkers;
  private final ThreadPoolExecutor backgroundExecutor;
  private final PausableExecutor indexingExecutor;
  private volatile boolean areSearchesSynthetic;

  private CoreScheduler(SchedulerConfig config) {
    workerCount = config.workerCount();
    overrunMonitor = new OverrunMonitor(workerCount, this::createExpensivePacer);
    expensiveQueue =
        new ExpensiveQueue(ADMITTED_CAPACITY, DEMOTED_CAPACITY_PER_WORKER * workerCount);
    boolean cooperative = config.expensiveWorkMode() == ExpensiveWorkMode.COOPERATIVE;
    searchWorkers =
        new SearchWorkers(
            workerCount,
            this::demoteTask,
            cooperative ? CooperativeWork::new : UnaryOperator.identity(),
            overrunMonitor,
            TaskClock.SYSTEM);
    lowPriorityWorkers =
        cooperative
            ? null
            : new WorkerPool(
                workerCount,
                KernelPriority.BATCH,
                "expensive-",
                new LowPriorityWork(
                    expensiveQueue,
                    this::pollExpensiveTurn,
                    this::createExpensivePacer,
                    searchWorkers::enqueueTask),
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
    scheduler.searchWorkers.wakeWorker();
    scheduler.overrunMonitor.start();
    return scheduler;
  }

  @Override
  public void submit(SearchTask task, SearchClass searchClass, int affinityKey) {
    TaskEntry entry =
        new TaskEntry(
            task, affinityKey, getMetrics(searchClass), System.nanoTime(), TaskClock.SYSTEM);
    // The caller's class is an estimate, which cannot know what the caches hold.
    boolean isSimple =
        searchClass == SearchClass.SIMPLE
            || (!entry.isFollowUp() && searchWorkers.isKnownToBeSimple(entry.getShape()));
    if (!(isSimple ? searchWorkers.offerTask(entry) : offerExpensive(entry))) {
      rejectTask(entry, isSimple ? SearchClass.SIMPLE : SearchClass.EXPENSIVE);
    }
  }

  @Override
  public boolean shouldShedLoad() {
    return searchWorkers.shouldShedLoad();
  }

  @Override
  public void addPendingTasks(int delta) {
    searchWorkers.addPendingTasks(delta);
  }

  @Override
  public boolean isSheddingLoad() {
    return searchWorkers.isSheddingLoad();
  }

  @Override
  public boolean shouldShedLoad(int shape) {
    return searchWorkers.shouldShedLoad(shape);
  }

  @Override
  public boolean isCostlyBacklog(int shape) {
    return searchWorkers.isCostlyBacklog(shape);
  }

  @Override
  public SearchLoad getSearchLoad() {
    SearchLoad load = loadSampler.getLoad(System.nanoTime());
    return areSearchesSynthetic ? SearchLoad.IDLE : load;
  }

  public boolean areSearchesSynthetic() {
    return areSearchesSynthetic;
  }

  @Override
  public void setSearchesSynthetic(boolean areSynthetic) {
    areSearchesSynthetic = areSynthetic;
  }

  @Override
  public boolean isWarmingUp() {
    return searchWorkers.isWarmingUp();
  }

  @Override
  public long estimateQueueDelayNanos() {
    return searchWorkers.estimateQueueDelayNanos();
  }

  @Override
  public WorkerLoad getWorkerLoad() {
    return searchWorkers.getLoad();
  }

  @Override
  public HeapAccounts getHeapAccounts() {
    return heapAccounts;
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

  private BackgroundPacer createExpensivePacer() {
    return BackgroundPacer.create(
        BackgroundPacer.Policy.EXPENSIVE_SEARCH, this::estimateQueueDelayNanos);
  }

  private boolean offerExpensive(TaskEntry entry) {
    expensiveQueue.removeCancelled().forEach(searchWorkers::enqueueTask);
    if (!expensiveQueue.offerAdmitted(entry)) {
      return false;
    }
    wakeExpensiveWorker();
    return true;
  }

  /** While expensive searches are suspended, one worker continues the demoted ones. */
  private ExpensiveQueue.@Nullable Turn pollExpensiveTurn(int workerIndex) {
    ExpensiveSuspension.State state = suspension.updateState(getWorkerLoad(), System.nanoTime());
    if (state == ExpensiveSuspension.State.RUNNING) {
      return expensiveQueue.poll();
    }
    if (state == ExpensiveSuspension.State.REJECTED) {
      expensiveQueue
          .rejectAdmitted("the node's simple searches leave no CPU time for expensive ones")
          .forEach(searchWorkers::enqueueTask);
    }
    return workerIndex == 0 ? expensiveQueue.pollDemoted() : null;
  }

  private void wakeExpensiveWorker() {
    if (lowPriorityWorkers == null) {
      searchWorkers.wakeWorker();
    } else {
      lowPriorityWorkers.wakeWorker(0);
    }
  }

  private static void rejectTask(TaskEntry entry, SearchClass searchClass) {
    entry.rejectAsBusy(
        searchClass == SearchClass.SIMPLE
            ? "the node's queue of simple searches is full"
            : "the node's queue of expensive searches is full");
  }

  private void demoteTask(TaskEntry entry) {
    entry.demote(expensiveMetrics);
    TaskEntry evicted = expensiveQueue.addDemoted(entry, System.nanoTime());
    wakeExpensiveWorker();
    if (evicted != null) {
      rejectTask(evicted, SearchClass.EXPENSIVE);
    }
  }

  private void runCooperativeStep(int workerIndex) {
    // No other work waits if the simple queue is empty, so nothing needs to be suspended.
    ExpensiveQueue.Turn turn =
        searchWorkers.getQueuedCount() == 0
            ? expensiveQueue.poll()
            : pollExpensiveTurn(workerIndex);
    if (turn == null) {
      return;
    }
    TaskEntry entry = turn.entry();
    entry.runSlice(System.nanoTime(), ExpensiveQueue.SLICE_NANOS);
    if (!expensiveQueue.finishTurn(turn, System.nanoTime())) {
      searchWorkers.enqueueTask(entry);
    }
  }

  private final class CooperativeWork implements WorkerPool.Work {
    /** Each element is confined to the worker with that index. */
    private final long[] lastExpensiveSliceNanos = new long[workerCount];

    private final WorkerPool.Work simpleWork;

    CooperativeWork(WorkerPool.Work simpleWork) {
      this.simpleWork = simpleWork;
    }

    @Override
    public void recordOverrun(int workerIndex) {
      simpleWork.recordOverrun(workerIndex);
    }

    @Override
    public void runStep(int workerIndex) {
      if (expensiveQueue.getSize() > 0 && isExpensiveTurn(workerIndex)) {
        lastExpensiveSliceNanos[workerIndex] = System.nanoTime();
        runCooperativeStep(workerIndex);
      } else {
        simpleWork.runStep(workerIndex);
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
