package com.kavra.search.scheduler.workers;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import com.google.common.math.Quantiles;
import com.google.common.primitives.Longs;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;

/**
 * Runs the steps of {@link SearchWorkers} on the calling thread, with a simulated clock. A demoted
 * task runs from an {@link ExpensiveQueue} whenever a worker is idle.
 */
final class SimulatedWorkers implements TaskClock, AutoCloseable {
  /** Gives each search a shape of its own, as generated aggregation names do. */
  static final int UNIQUE_SHAPES = 0;

  /** The shape of the tasks that count a search's terms before its query. */
  static final int COUNTING_SHAPE = -1;

  /** A task checks its slice after this much work. */
  private static final long WORK_STEP_NANOS = 100_000;

  /**
   * Poisson arrivals of one shape, whose CPU times are log-normal.
   *
   * @param cpuShare the share of all workers' time that they ask for
   */
  record Traffic(int shape, double meanMillis, double logDeviation, double cpuShare) {}

  private record PendingSearch(Traffic traffic, long barrierEndNanos) {}

  private final Queue<PendingSearch> pendingSearches = new ArrayDeque<>();
  private final RandomGenerator random;
  private final RandomGenerator sampler = new SplittableRandom(1);
  private final SearchWorkers workers;
  private final long[] stepEndNanos;
  private final ClassMetrics metrics = new ClassMetrics();
  private final Multiset<Traffic> refusals = HashMultiset.create();
  private final Multiset<Traffic> completions = HashMultiset.create();
  private final ListMultimap<Traffic, Long> latenciesNanos = ArrayListMultimap.create();
  private final ExpensiveQueue expensiveQueue;
  private WorkerPool.Work work;
  private long nowNanos;
  private long cpuNanos;
  private double availableCpuShare = 1;
  private long refusalNanos;
  private long barrierNanos;
  private int earlyRefusalCount;
  private int roundCount = 1;
  private long arrivalNanos;
  private long compilationNanos;
  private boolean isCompiling;
  private ToDoubleFunction<Traffic> slowdown = _ -> 1;
  private int demotedCount;
  private int maxQueuedCount;

  SimulatedWorkers(int workerCount, RandomGenerator random) {
    this.random = random;
    stepEndNanos = new long[workerCount];
    expensiveQueue = new ExpensiveQueue(512, 32 * workerCount);
    workers =
        new SearchWorkers(
            workerCount,
            this::demoteTask,
            this::takeOverWork,
            new OverrunMonitor(workerCount, () -> null),
            this);
    // Waking its idle threads would take most of the test's time.
    workers.close();
  }

  void runTraffic(List<Traffic> mix, Duration duration) {
    double[] cumulativeRates =
        mix.stream()
            .mapToDouble(
                traffic -> traffic.cpuShare * stepEndNanos.length / (traffic.meanMillis * 1e6))
            .toArray();
    Arrays.parallelPrefix(cumulativeRates, Double::sum);
    double totalRate = cumulativeRates[mix.size() - 1];

    for (long endNanos = arrivalNanos + duration.toNanos(); arrivalNanos < endNanos; ) {
      long gapNanos = (long) (random.nextExponential() / totalRate);
      arrivalNanos += gapNanos;
      compilationNanos += isCompiling ? gapNanos : 0;
      runStepsUntil(arrivalNanos);
      int position = Arrays.binarySearch(cumulativeRates, random.nextDouble(totalRate));
      Traffic traffic = mix.get(position < 0 ? ~position : position);
      if (barrierNanos == 0) {
        submitSearch(traffic);
      } else {
        admitSearch(traffic);
      }
    }
  }

  /** Submits the tasks of one search, one in each {@code interval}. Each is counted. */
  void submitShardTasks(Traffic traffic, int shardCount, Duration interval) {
    if (workers.shouldShedLoad(traffic.shape)) {
      refusals.add(traffic, shardCount);
      return;
    }
    CompletableFuture<Void> searchFailure = new CompletableFuture<>();
    for (int i = 0; i < shardCount; i++) {
      runFor(interval);
      if (!workers.offerTask(createEntry(traffic, searchFailure))) {
        refusals.add(traffic);
      }
    }
  }

  /** Runs clients that each wait for their search, and send the next one within a millisecond. */
  void runClients(Traffic traffic, int clientCount, Duration duration) {
    for (long millis = 0; millis < duration.toMillis(); millis++) {
      for (int idleCount = clientCount - getQueuedCount(); idleCount > 0; idleCount--) {
        submitSearch(traffic);
      }
      runFor(Duration.ofMillis(1));
    }
  }

  /** Runs the workers without arrivals. */
  void runFor(Duration duration) {
    arrivalNanos += duration.toNanos();
    runStepsUntil(arrivalNanos);
  }

  /** Stops the workers while searches keep arriving, as a garbage collection does. */
  void pauseWorkers(Duration duration) {
    Arrays.setAll(stepEndNanos, index -> stepEndNanos[index] + duration.toNanos());
  }

  /** Lets other threads preempt the workers for all but {@code share} of the time. */
  void setAvailableCpuShare(double share) {
    availableCpuShare = share;
  }

  /** Takes {@code cpuTime} from a worker for each refusal, as an event loop on its core does. */
  void setRefusalCost(Duration cpuTime) {
    refusalNanos = cpuTime.toNanos();
  }

  /**
   * Checks each search on its arrival, and again when it has waited {@code delay} for a barrier.
   */
  void setBarrierDelay(Duration delay) {
    barrierNanos = delay.toNanos();
  }

  /** Makes each search a sequence of {@code count} tasks. */
  void setRoundCount(int count) {
    roundCount = count;
  }

  /** Returns the number of searches that were refused before their barrier. */
  int getEarlyRefusalCount() {
    return earlyRefusalCount;
  }

  /** Starts or stops a JIT compiler that takes a quarter of the CPU. */
  void setCompiling(boolean isBusy) {
    isCompiling = isBusy;
    setAvailableCpuShare(isBusy ? 0.75 : 1);
  }

  /** Multiplies the CPU time of each step of a task by the current value of {@code newSlowdown}. */
  void setSlowdown(ToDoubleFunction<Traffic> newSlowdown) {
    slowdown = newSlowdown;
  }

  int countRefusals(List<Traffic> mix) {
    return mix.stream().mapToInt(refusals::count).sum();
  }

  int countCompletions(List<Traffic> mix) {
    return mix.stream().mapToInt(completions::count).sum();
  }

  /** Returns the p99 of the completed searches of {@code mix}, or NaN if there is none. */
  double computeP99Millis(List<Traffic> mix) {
    List<Long> samples = mix.stream().map(latenciesNanos::get).flatMap(List::stream).toList();
    return samples.isEmpty()
        ? Double.NaN
        : Quantiles.percentiles().index(99).compute(samples) / 1e6;
  }

  long countCompletionsWithin(List<Traffic> mix, Duration latency) {
    return mix.stream()
        .map(latenciesNanos::get)
        .flatMap(List::stream)
        .filter(nanos -> nanos <= latency.toNanos())
        .count();
  }

  void clearResults() {
    refusals.clear();
    completions.clear();
    latenciesNanos.clear();
  }

  int getQueuedCount() {
    return workers.getQueuedCount();
  }

  /** Returns the number of tasks that a cheaper one has overtaken. */
  long getDeferredCount() {
    return metrics.deferredTasks().sum();
  }

  int getDemotedCount() {
    return demotedCount;
  }

  int getMaxQueuedCount() {
    return maxQueuedCount;
  }

  @Override
  public boolean shouldSample(int period) {
    return sampler.nextInt(period) == 0;
  }

  @Override
  public long getMonotonicNanos() {
    return nowNanos;
  }

  @Override
  public long getThreadCpuNanos() {
    return cpuNanos;
  }

  @Override
  public long getCompilationNanos() {
    return compilationNanos;
  }

  @Override
  public void close() {
    workers.close();
  }

  private void runStepsUntil(long endNanos) {
    while ((nowNanos = Longs.min(stepEndNanos)) < endNanos) {
      int workerIndex = Longs.indexOf(stepEndNanos, nowNanos);
      if (work.isAvailable(workerIndex)) {
        work.runStep(workerIndex);
        stepEndNanos[workerIndex] = nowNanos;
        maxQueuedCount = Math.max(maxQueuedCount, workers.getQueuedCount());
      } else if (expensiveQueue.getSize() > 0) {
        ExpensiveQueue.Turn turn = expensiveQueue.poll();
        turn.entry().runSlice(nowNanos, Math.min(ExpensiveQueue.SLICE_NANOS, endNanos - nowNanos));
        if (!expensiveQueue.finishTurn(turn, nowNanos)) {
          turn.entry().deliverOutcome();
        }
        stepEndNanos[workerIndex] = nowNanos;
      } else {
        stepEndNanos[workerIndex] = endNanos;
      }
    }
    nowNanos = endNanos;
  }

  private void demoteTask(TaskEntry entry) {
    demotedCount++;
    TaskEntry evicted = expensiveQueue.addDemoted(entry, nowNanos);
    if (evicted != null) {
      evicted.rejectAsBusy("evicted");
    }
  }

  private void admitSearch(Traffic traffic) {
    while (!pendingSearches.isEmpty() && pendingSearches.peek().barrierEndNanos <= nowNanos) {
      workers.addPendingTasks(-1);
      submitSearch(pendingSearches.remove().traffic);
    }
    if (workers.shouldShedLoad()) {
      earlyRefusalCount++;
    } else {
      workers.addPendingTasks(1);
      pendingSearches.add(new PendingSearch(traffic, nowNanos + barrierNanos));
    }
  }

  private void submitSearch(Traffic traffic) {
    TaskEntry entry = createEntry(traffic, new CompletableFuture<>());
    if (workers.shouldShedLoad(entry.getShape()) || !workers.offerTask(entry)) {
      refusals.add(traffic);
      stepEndNanos[Longs.indexOf(stepEndNanos, Longs.min(stepEndNanos))] += refusalNanos;
    }
  }

  /** Applies the tolerance that a node gives to a search whose earlier round has completed. */
  private void submitLaterRound(TaskEntry entry, Traffic traffic) {
    boolean isRefused =
        workers.shouldShedLoad(entry.getShape())
            && workers.estimateQueueDelayNanos() > Duration.ofMillis(35).toNanos();
    if (isRefused || !workers.offerTask(entry)) {
      refusals.add(traffic);
    }
  }

  /** The tasks of one search share {@code searchFailure}, by which a refusal cancels them. */
  private TaskEntry createEntry(Traffic traffic, CompletableFuture<Void> searchFailure) {
    return createEntry(traffic, searchFailure, /* round= */ 1, nowNanos);
  }

  private TaskEntry createEntry(
      Traffic traffic, CompletableFuture<Void> searchFailure, int round, long submitNanos) {
    double logFactor =
        random.nextGaussian(-traffic.logDeviation * traffic.logDeviation / 2, traffic.logDeviation);
    long[] remainingNanos = {(long) (traffic.meanMillis * 1e6 * StrictMath.exp(logFactor))};
    FakeTask task =
        new FakeTask(
            slice -> {
              do {
                long stepNanos =
                    (long)
                        (slowdown.applyAsDouble(traffic)
                            * (double) Math.min(WORK_STEP_NANOS, remainingNanos[0]));
                cpuNanos += stepNanos;
                nowNanos += (long) (stepNanos / availableCpuShare);
                remainingNanos[0] -= WORK_STEP_NANOS;
              } while (remainingNanos[0] > 0 && !slice.isExpired());
              return remainingNanos[0] <= 0;
            });
    task.shape = traffic.shape == UNIQUE_SHAPES ? random.nextInt() : traffic.shape;
    task.precedesQuery = traffic.shape == COUNTING_SHAPE;
    task.searchKey = searchFailure;
    searchFailure.thenRun(() -> task.cancelled = true);
    task.outcome.whenComplete(
        (_, failure) -> {
          if (failure == null && round < roundCount) {
            submitLaterRound(createEntry(traffic, searchFailure, round + 1, submitNanos), traffic);
          } else if (failure == null) {
            completions.add(traffic);
            latenciesNanos.put(traffic, nowNanos - submitNanos);
          } else {
            refusals.add(traffic);
            searchFailure.complete(null);
          }
        });
    return new TaskEntry(task, 0, metrics, nowNanos, this);
  }

  /** Leaves the threads of the pool nothing to do. */
  private WorkerPool.Work takeOverWork(WorkerPool.Work searchWork) {
    work = searchWork;
    return new WorkerPool.Work() {
      @Override
      public void runStep(int workerIndex) {}

      @Override
      public boolean isAvailable(int workerIndex) {
        return false;
      }
    };
  }
}
