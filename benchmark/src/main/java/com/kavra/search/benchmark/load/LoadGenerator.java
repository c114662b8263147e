package com.kavra.search.benchmark.load;

import com.google.common.util.concurrent.Uninterruptibles;
import com.kavra.search.benchmark.check.CheckResults;
import com.kavra.search.benchmark.check.ExpectedState;
import com.kavra.search.benchmark.deployment.ServerMonitor;
import com.kavra.search.benchmark.deployment.ServerUsage;
import com.kavra.search.benchmark.group.ProcessGroup;
import com.kavra.search.benchmark.http.ClusterClient;
import com.kavra.search.benchmark.http.ConnectionPool;
import com.kavra.search.benchmark.load.TrafficPlan.Purpose;
import com.kavra.search.benchmark.workload.ListingGenerator;
import com.kavra.search.benchmark.workload.Seeds;
import com.kavra.search.benchmark.workload.SeenTexts;
import io.netty.channel.EventLoopGroup;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Makes open-loop runs against one index, one at a time, together with the other processes of its
 * group. Confined to the calling thread.
 */
public final class LoadGenerator implements AutoCloseable {
  private static final int MAX_QUEUED_CHECKS = 2_000;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** Process CPU time has a resolution of 10 ms, so a shorter run has no usable CPU figure. */
  private static final Duration MIN_RUN_DURATION = Duration.ofSeconds(1);

  /** What one process measured in a run. */
  private record RunShare(
      double seconds,
      Recorder.Snapshot outcomes,
      RunResult.Completions completions,
      double cpuCores,
      int threadCount,
      ServerUsage server) {}

  private final LoadSettings settings;
  private final ProcessGroup group;
  private final ExpectedState state;
  private final CheckResults checks;
  private final Supplier<ServerMonitor> monitorFactory;
  private final SplittableRandom seeds;
  private final SeenTexts seenTexts = new SeenTexts();
  private final EventLoopGroup eventLoops;

  public LoadGenerator(
      LoadSettings settings,
      ProcessGroup group,
      ExpectedState state,
      CheckResults checks,
      Supplier<ServerMonitor> monitorFactory,
      long seed) {
    this.settings = settings;
    this.state = state;
    this.checks = checks;
    this.monitorFactory = monitorFactory;
    this.group = group;
    this.seeds = new SplittableRandom(Seeds.deriveSeed(seed, ~group.getProcessIndex()));
    this.eventLoops = ConnectionPool.createEventLoops(settings.threadCount());
  }

  /**
   * Runs {@code plan} against the nodes of {@code client}, or less of it if {@code shouldStop}
   * becomes true. Afterwards it rewrites the listings whose writes failed, so that the expected
   * state is exact again.
   */
  public RunResult runPlan(TrafficPlan plan, ClusterClient client, BooleanSupplier shouldStop) {
    RunShare share;
    group.waitForAllProcesses();
    try (ExecutorService checkExecutor = createCheckExecutor()) {
      long startNanos = System.nanoTime() + settings.leadIn().toNanos();
      Recorder recorder = new Recorder(settings.window());
      share =
          measureRun(
              new RunContext(settings, plan, state, checks, recorder, checkExecutor, startNanos),
              client,
              shouldStop);
    }
    state.repairRows(new BulkLoader(client, settings.index())::applyRepairs);
    return mergeShares(plan, group.gatherValues(share, RunShare.class));
  }

  private RunResult mergeShares(TrafficPlan plan, List<RunShare> shares) {
    Recorder recorder = new Recorder(settings.window());
    shares.forEach(share -> recorder.addSnapshot(share.outcomes()));
    double seconds = shares.getFirst().seconds();
    long runNanos = (long) (seconds * 1e9);
    RunResult result =
        new RunResult(
            plan.variant(),
            plan.purpose(),
            plan.rate(),
            seconds,
            recorder.summarizeTraffic(),
            recorder.summarizeWindows(runNanos),
            recorder.summarizeSurge(plan.surge()),
            new RunResult.GeneratorUsage(
                shares.stream().mapToDouble(RunShare::cpuCores).sum(),
                shares.stream().mapToInt(RunShare::threadCount).sum(),
                recorder.summarizeSendLag()),
            shares.stream().map(RunShare::server).reduce(ServerUsage::addUsage).orElseThrow(),
            new RunResult.Completions(
                shares.stream().mapToLong(share -> share.completions().searchCount()).sum(),
                shares.stream().mapToLong(share -> share.completions().updateCount()).sum()),
            List.of());
    int span = (int) Math.max(1, RateLimits.LIMIT_WINDOW.dividedBy(settings.window()));
    return result.withMissedLimits(
        RateLimits.findMissedLimits(
            result, recorder.summarizeWindows(runNanos, span), settings.freshness()));
  }

  private RunShare measureRun(
      RunContext context, ClusterClient client, BooleanSupplier shouldStop) {
    List<LoadWorker> workers =
        Stream.generate(
                () ->
                    new LoadWorker(context, eventLoops.next(), client, seenTexts, seeds.nextLong()))
            .limit(settings.threadCount())
            .toList();
    CompletableFuture<?>[] completions =
        workers.stream().map(LoadWorker::startRun).toArray(CompletableFuture[]::new);
    Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(-context.getOffsetNanos()));

    ServerMonitor monitor = monitorFactory.get();
    Duration cpuAtStart = getOwnCpuTime();
    TrafficPlan plan = context.plan();
    boolean stopsOnMiss = plan.purpose() == Purpose.STEP || plan.purpose() == Purpose.CONFIRMATION;
    boolean isOver = false;
    while (!group.isTrueInAnyProcess(isOver)) {
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      monitor.sampleIfDue();
      isOver =
          context.getOffsetNanos() >= plan.duration().toNanos()
              || shouldStop.getAsBoolean()
              || (stopsOnMiss
                  && context.getOffsetNanos() >= MIN_RUN_DURATION.toNanos()
                  && RateLimits.isCertainToMiss(context))
              || Stream.of(completions).anyMatch(CompletableFuture::isCompletedExceptionally);
    }
    double seconds = Math.min(context.getOffsetNanos(), plan.duration().toNanos()) / 1e9;
    if (seconds < plan.duration().toNanos() / 1e9) {
      workers.forEach(LoadWorker::stopSending);
    }
    // CPU is read before the outstanding requests drain, which takes seconds after an overload.
    Recorder recorder = context.recorder();
    RunResult.Completions completedOperations = recorder.countCompletions();
    double cpuCores =
        getOwnCpuTime().minus(cpuAtStart).toNanos() / (double) context.getOffsetNanos();
    ServerUsage server = monitor.finishMonitoring();
    CompletableFuture.allOf(completions).join();
    return new RunShare(
        seconds,
        recorder.createSnapshot(),
        completedOperations,
        cpuCores,
        settings.threadCount(),
        server);
  }

  public ListingGenerator getListings() {
    return state.getListings();
  }

  public LoadSettings getSettings() {
    return settings;
  }

  /** Checks responses off the event loops, and skips those that it has no time for. */
  private static ExecutorService createCheckExecutor() {
    return new ThreadPoolExecutor(
        1,
        1,
        0,
        TimeUnit.SECONDS,
        new ArrayBlockingQueue<>(MAX_QUEUED_CHECKS),
        new ThreadPoolExecutor.DiscardPolicy());
  }

  @Override
  public void close() {
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private static Duration getOwnCpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
  }
}
