package com.kavra.search.scheduler.workers;

import com.kavra.search.model.ErrorType;
import com.kavra.search.scheduler.WorkerThread;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a worker away from a step that does not return, so that no request can occupy one, whatever
 * code it runs. The step continues on its {@linkplain WorkerThread detached thread}. If too many
 * do, the oldest is evicted with a 429. See journal/request-budgets.md.
 *
 * <p>Thread-safe. The monitor of idle workers sleeps for long, and a new task wakes it.
 */
final class OverrunMonitor implements AutoCloseable {
  /**
   * Beyond this many detached tasks, one that has used {@link #EVICTION_CPU_NANOS} is evicted,
   * unless all belong to one search.
   */
  static final int TARGET_DETACHED_TASK_COUNT = 8;

  /** A step that is only slow because the JVM is cold needs less. */
  private static final long EVICTION_CPU_NANOS = Duration.ofMillis(250).toNanos();

  /** Beyond this many, the oldest is evicted whatever it has used. */
  private static final int MAX_DETACHED_TASK_COUNT = 96;

  /** Includes the threads of evicted tasks, which run until their next poll. */
  private static final int MAX_DETACHED_THREAD_COUNT = 2 * MAX_DETACHED_TASK_COUNT;

  /** A step that has lasted this long has missed the end of its slice. */
  private static final long LONG_STEP_NANOS = Duration.ofMillis(2).toNanos();

  private static final long IDLE_PERIOD_NANOS = Duration.ofMillis(100).toNanos();
  private static final long PERIOD_NANOS = Duration.ofMillis(5).toNanos();
  private static final long MIN_SLEEP_NANOS = Duration.ofMillis(1).toNanos();
  private static final Duration MAX_UNPOLLED_CPU = Duration.ofSeconds(1);
  private static final Logger LOGGER = LoggerFactory.getLogger(OverrunMonitor.class);
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** A worker whose thread can be replaced. */
  interface MonitoredWorker {
    WorkerThread getThread();

    /** Starts a new thread in place of the detached one. */
    void replaceThread();

    /** Wakes another worker if tasks are queued. */
    void wakeSibling();
  }

  private final int maxRunningCount;
  private final Supplier<Runnable> pacerFactory;
  private final List<Observation> observations = new CopyOnWriteArrayList<>();
  private final LongAdder overrunCount = new LongAdder();
  private final Thread thread =
      Thread.ofPlatform().name("overrun-monitor").daemon().unstarted(this::monitorWorkers);

  /** Oldest first. Confined to the monitor's thread. */
  private final List<DetachedThread> detachedThreads = new ArrayList<>();

  private final AtomicBoolean isWakeable = new AtomicBoolean();
  private volatile boolean isClosed;

  /**
   * @param maxRunningCount the detached threads after this many mostly sleep, since together they
   *     would outweigh the workers
   * @param pacerFactory creates the action that a detached thread runs at each poll
   */
  OverrunMonitor(int maxRunningCount, Supplier<Runnable> pacerFactory) {
    this.maxRunningCount = maxRunningCount;
    this.pacerFactory = pacerFactory;
  }

  void start() {
    thread.start();
  }

  /** Detaches the thread of {@code worker} whenever a step uses more than {@code cpuLimit}. */
  void addWorker(MonitoredWorker worker, Duration cpuLimit) {
    observations.add(new Observation(worker, cpuLimit.toNanos()));
  }

  /** Called after a task was queued that may wait for a step. */
  void wakeIfIdle() {
    if (isWakeable.get() && isWakeable.getAndSet(false)) {
      LockSupport.unpark(thread);
    }
  }

  /** Returns the number of threads that have been detached. */
  long getOverrunCount() {
    return overrunCount.sum();
  }

  @Override
  public void close() {
    isClosed = true;
    LockSupport.unpark(thread);
  }

  private void monitorWorkers() {
    while (!isClosed) {
      checkDetachedThreads();
      long nowNanos = System.nanoTime();
      long sleepNanos = PERIOD_NANOS;
      boolean isIdle = detachedThreads.isEmpty();
      for (Observation observation : observations) {
        sleepNanos = Math.min(sleepNanos, observation.checkWorker());
        isIdle &= observation.worker.getThread().isIdleSince(nowNanos - LONG_STEP_NANOS);
      }
      if (isIdle) {
        isWakeable.set(true);
        LockSupport.parkNanos(IDLE_PERIOD_NANOS);
      }
      if (!isWakeable.getAndSet(false)) {
        LockSupport.parkNanos(Math.max(MIN_SLEEP_NANOS, sleepNanos));
      }
    }
  }

  private void checkDetachedThreads() {
    detachedThreads.removeIf(detached -> !detached.thread.isAlive());
    evictExcessTask();
    int runningCount = 0;
    for (DetachedThread detached : detachedThreads) {
      detached.checkPolling();
      detached.thread.requestCheck(/* shouldSuspend= */ runningCount >= maxRunningCount);
      runningCount += detached.isBlocked() ? 0 : 1;
    }
  }

  private void evictExcessTask() {
    if (detachedThreads.size() <= TARGET_DETACHED_TASK_COUNT) {
      return;
    }
    List<DetachedThread> running =
        detachedThreads.stream().filter(detached -> !detached.thread.isEvicted()).toList();
    if (running.size() > MAX_DETACHED_TASK_COUNT
        || (running.size() > TARGET_DETACHED_TASK_COUNT
            && running.getFirst().getStepCpuNanos() >= EVICTION_CPU_NANOS
            && countSearches(running) > 1)) {
      running
          .getFirst()
          .thread
          .evictTask(
              ErrorType.BUSY.createException(
                  "the node has reached its limit of %d searches that overrun their time slices",
                  TARGET_DETACHED_TASK_COUNT));
    }
  }

  private static long countSearches(List<DetachedThread> threads) {
    return threads.stream()
        .map(detached -> detached.thread.findSearchKey())
        .filter(Objects::nonNull)
        .distinct()
        .count();
  }

  /** Confined to the monitor's thread. */
  private static final class DetachedThread {
    final WorkerThread thread;
    private final long startCpuNanos;
    private long lastPollCpuNanos;
    private boolean isReported;

    DetachedThread(WorkerThread thread, long startCpuNanos) {
      this.thread = thread;
      this.startCpuNanos = startCpuNanos;
    }

    long getStepCpuNanos() {
      return THREADS.getThreadCpuTime(thread.threadId()) - startCpuNanos;
    }

    /** Returns whether the thread waits for another one, which may be suspended. */
    boolean isBlocked() {
      Thread.State state = thread.getState();
      return state == Thread.State.BLOCKED || state == Thread.State.WAITING;
    }

    /** Logs the stack of a loop that lacks a {@link CurrentTask#pollPreemption}. */
    void checkPolling() {
      long cpuNanos = getStepCpuNanos();
      if (!thread.isCheckRequested()) {
        lastPollCpuNanos = cpuNanos;
      } else if (!isReported && cpuNanos - lastPollCpuNanos > MAX_UNPOLLED_CPU.toNanos()) {
        isReported = true;
        LOGGER.warn(
            "A search has used {} ms of CPU time without checking its deadline, at {}",
            MAX_UNPOLLED_CPU.toMillis(),
            List.of(thread.getStackTrace()));
      }
    }
  }

  /** What the monitor last saw of one worker. Confined to the monitor's thread. */
  private final class Observation {

    private final MonitoredWorker worker;
    private final long cpuLimitNanos;
    private long lastStepNumber;
    private long startCpuNanos;

    Observation(MonitoredWorker worker, long cpuLimitNanos) {
      this.worker = worker;
      this.cpuLimitNanos = cpuLimitNanos;
    }

    /**
     * Returns the time until the next check is due. Uses CPU time, since elapsed time would blame
     * whatever ran during a pause or a page fault.
     */
    long checkWorker() {
      WorkerThread workerThread = worker.getThread();
      long stepNumber = workerThread.getStepNumber();
      if (stepNumber % 2 == 0
          || workerThread.getStepAgeNanos(System.nanoTime()) <= LONG_STEP_NANOS) {
        return PERIOD_NANOS;
      }
      worker.wakeSibling();
      long cpuNanos = THREADS.getThreadCpuTime(workerThread.threadId());
      if (stepNumber != lastStepNumber) {
        lastStepNumber = stepNumber;
        startCpuNanos = cpuNanos;
      }
      long remainingNanos = cpuLimitNanos - (cpuNanos - startCpuNanos);
      if (remainingNanos > 0) {
        return remainingNanos;
      }
      if (detachedThreads.size() < MAX_DETACHED_THREAD_COUNT
          && workerThread.tryDetach(stepNumber, pacerFactory.get())) {
        worker.replaceThread();
        lastStepNumber = 0;
        detachedThreads.add(new DetachedThread(workerThread, startCpuNanos));
        overrunCount.increment();
      }
      // Such requests come in bursts, so the next step may be long too.
      return LONG_STEP_NANOS + MIN_SLEEP_NANOS;
    }
  }
}
