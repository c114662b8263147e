package com.kavra.search.scheduler;

import com.kavra.search.model.ErrorType;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * Takes a worker away from a step that does not return, so that no request can occupy one, whatever
 * code it runs. The step continues on its {@linkplain WorkerThread detached thread}. If too many
 * do, the oldest is evicted with a 429. See journal/request-budgets.md.
 *
 * <p>Thread-safe. The monitor's thread parks while the workers are idle.
 */
final class OverrunMonitor implements AutoCloseable {
  /** Beyond this many detached tasks, one that has used {@link #EVICTION_CPU_NANOS} is evicted. */
  static final int TARGET_DETACHED_TASK_COUNT = 8;

  /** A step that is only slow because the JVM is cold needs less. */
  private static final long EVICTION_CPU_NANOS = Duration.ofMillis(250).toNanos();

  /** Beyond this many, the oldest is evicted whatever it has used. */
  private static final int MAX_DETACHED_TASK_COUNT = 96;

  /** Includes the threads of evicted tasks, which run until their next poll. */
  private static final int MAX_DETACHED_THREAD_COUNT = 2 * MAX_DETACHED_TASK_COUNT;

  private static final long PERIOD_NANOS = Duration.ofMillis(10).toNanos();

  /** Applies while a step is long or a thread is detached, since such requests come in bursts. */
  private static final long SHORT_PERIOD_NANOS = Duration.ofMillis(1).toNanos();

  private static final int IDLE_PERIODS_BEFORE_PARKING = 20;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** A worker whose thread can be replaced. */
  interface MonitoredWorker {
    WorkerThread getThread();

    /** Starts a new thread in place of the detached one. */
    void replaceThread();
  }

  private final Supplier<Runnable> pacerFactory;
  private final List<Observation> observations = new CopyOnWriteArrayList<>();
  private final LongAdder overrunCount = new LongAdder();
  private final Thread thread =
      Thread.ofPlatform().name("overrun-monitor").daemon().unstarted(this::monitorWorkers);

  /** Oldest first. Confined to the monitor's thread. */
  private final List<DetachedThread> detachedThreads = new ArrayList<>();

  private volatile boolean isParked;
  private volatile boolean isClosed;

  /** {@code pacerFactory} creates the action that a detached thread runs at each poll. */
  OverrunMonitor(Supplier<Runnable> pacerFactory) {
    this.pacerFactory = pacerFactory;
  }

  void start() {
    thread.start();
  }

  /** Detaches the thread of {@code worker} whenever a step uses more than {@code cpuLimit}. */
  void addWorker(MonitoredWorker worker, Duration cpuLimit) {
    observations.add(new Observation(worker, cpuLimit.toNanos()));
  }

  /** Called by a worker that has begun a step. */
  void wakeIfParked() {
    if (isParked) {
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
    int idlePeriodCount = 0;
    while (!isClosed) {
      // Announced before the workers are read, so that one of the two sides sees the other.
      isParked = idlePeriodCount >= IDLE_PERIODS_BEFORE_PARKING;
      detachedThreads.removeIf(detached -> !detached.thread().isAlive());
      evictExcessTask();
      detachedThreads.forEach(detached -> detached.thread().requestHeapCheck());
      Activity highest = detachedThreads.isEmpty() ? Activity.IDLE : Activity.IN_LONG_STEP;
      for (Observation observation : observations) {
        Activity activity = observation.checkWorker();
        highest = activity.compareTo(highest) > 0 ? activity : highest;
      }
      idlePeriodCount = highest == Activity.IDLE ? idlePeriodCount + 1 : 0;
      if (isParked && highest == Activity.IDLE) {
        LockSupport.park(this);
      } else {
        isParked = false;
        LockSupport.parkNanos(highest == Activity.IN_LONG_STEP ? SHORT_PERIOD_NANOS : PERIOD_NANOS);
      }
    }
  }

  private void evictExcessTask() {
    if (detachedThreads.size() <= TARGET_DETACHED_TASK_COUNT) {
      return;
    }
    List<DetachedThread> running =
        detachedThreads.stream().filter(detached -> !detached.thread().isEvicted()).toList();
    if (running.size() > MAX_DETACHED_TASK_COUNT
        || (running.size() > TARGET_DETACHED_TASK_COUNT
            && running.getFirst().getStepCpuNanos() >= EVICTION_CPU_NANOS)) {
      running
          .getFirst()
          .thread()
          .evictTask(
              ErrorType.BUSY.createException(
                  "the node has reached its limit of %d searches that overrun their time slices",
                  TARGET_DETACHED_TASK_COUNT));
    }
  }

  private record DetachedThread(WorkerThread thread, long startCpuNanos) {
    long getStepCpuNanos() {
      return THREADS.getThreadCpuTime(thread.threadId()) - startCpuNanos;
    }
  }

  private enum Activity {
    IDLE,
    WORKING,
    IN_LONG_STEP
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

    /** Uses CPU time, since elapsed time would blame whatever ran during a pause or page fault. */
    Activity checkWorker() {
      WorkerThread workerThread = worker.getThread();
      long stepNumber = workerThread.getStepNumber();
      boolean isInStep = stepNumber % 2 != 0;
      if (stepNumber != lastStepNumber) {
        lastStepNumber = stepNumber;
        startCpuNanos = isInStep ? THREADS.getThreadCpuTime(workerThread.threadId()) : 0;
        return Activity.WORKING;
      }
      if (!isInStep) {
        return Activity.IDLE;
      }

      if (THREADS.getThreadCpuTime(workerThread.threadId()) - startCpuNanos >= cpuLimitNanos
          && detachedThreads.size() < MAX_DETACHED_THREAD_COUNT
          && workerThread.tryDetach(stepNumber, pacerFactory.get())) {
        worker.replaceThread();
        lastStepNumber = 0;
        detachedThreads.add(new DetachedThread(workerThread, startCpuNanos));
        overrunCount.increment();
      }
      return Activity.IN_LONG_STEP;
    }
  }
}
