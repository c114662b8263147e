package com.kavra.search.benchmark.node;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.io.Closer;
import com.google.common.util.concurrent.Uninterruptibles;
import com.kavra.search.benchmark.check.CheckResults;
import com.kavra.search.benchmark.check.ExpectedState;
import com.kavra.search.benchmark.deployment.CoreList;
import com.kavra.search.benchmark.engine.CorpusOptions;
import com.kavra.search.benchmark.engine.EmbeddedShard;
import com.kavra.search.benchmark.workload.ListingGenerator;
import com.kavra.search.benchmark.workload.SearchGenerator;
import com.kavra.search.benchmark.workload.SeenTexts;
import com.kavra.search.replication.files.DurableFiles;
import com.kavra.search.scheduler.SchedulerConfig;
import com.kavra.search.scheduler.workers.CoreScheduler;
import com.kavra.search.transport.NettyTransport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code kavra bench node}: the rate, latency and CPU of one node that holds one shard of many. */
@Command(
    name = "node",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    showDefaultValues = true,
    description =
        "Drives one node process with the sub-requests and updates of a 40-node cluster. Needs Linux.",
    footer = "%nExits with 1 on a wrong answer.")
public final class NodeBenchCommand implements Callable<Integer> {
  private static final int COORDINATOR_COUNT = 39;
  private static final int MAX_SESSION_ATTEMPT_COUNT = 30;

  /** The shares of the first rate in the equal parts of the warm-up. */
  private static final double[] WARM_UP_SHARES = {0.05, 0.2, 0.5, 1};

  @Spec private CommandSpec spec = CommandSpec.create();
  @Mixin private CorpusOptions corpus = new CorpusOptions();
  @Mixin private NodeOptions node = new NodeOptions();

  @Option(names = "--load-cores", description = "The cores of the generator and of the peers.")
  private @Nullable String loadCores;

  @Option(
      names = "--rate",
      split = ",",
      description = "Sub-requests a second; a list runs one step for each.")
  private List<Integer> rates = new ArrayList<>(List.of(50_000));

  @Option(names = "--update-rate", description = "Updates a second.")
  private int updateRate = 22_500;

  @Option(names = "--distinct", description = "Repeats no query text.")
  private boolean hasDistinctTexts;

  @Option(
      names = "--evicted-source-share",
      description = "The share of the source files that leaves the page cache every second.")
  private double evictedSourceShare;

  @Option(
      names = "--warm-up-seconds",
      description = "The time in which the traffic rises to the first rate.")
  private int warmUpSeconds = 60;

  @Option(names = "--seconds", description = "The duration of each step.")
  private int stepSeconds = 600;

  @Option(names = "--window-seconds", description = "The period of each row.")
  private int windowSeconds = 10;

  public NodeBenchCommand() {
    corpus.listingCount = 20_000_000;
    corpus.shardCount = 13;
    corpus.descriptionPercent = 10;
  }

  @Override
  public Integer call() throws IOException {
    validateOptions();
    ListingGenerator listings = corpus.createListings();
    Path checkpoint = EmbeddedShard.getOrCreateCheckpoint(corpus.directory, listings);
    if (loadCores != null) {
      CoreList.parseCores(loadCores).pinCurrentProcess();
    }
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> ProcessHandle.current().children().forEach(ProcessHandle::destroyForcibly)));
    // Allocated first, because an OutOfMemoryError skips the hook that stops the nodes.
    ExpectedState expectedState = new ExpectedState(listings);
    CheckResults checks = new CheckResults();
    try (Closer closer = Closer.create()) {
      Path directory = Files.createTempDirectory(corpus.directory, "working-");
      closer.register(() -> DurableFiles.deleteRecursively(directory));
      NettyTransport transport = node.startTransport(COORDINATOR_COUNT);
      closer.register(transport::close);
      CoreScheduler scheduler = CoreScheduler.start(SchedulerConfig.createDefault());
      closer.register(scheduler::close);

      ShardVoters voters = new ShardVoters(node, directory, transport, closer);
      Duration startDuration =
          voters.createShard(checkpoint, EmbeddedShard.countPartitions(listings));
      RemoteShard shard =
          new RemoteShard(voters.createRoutingMap(), listings.getCorpus(), transport, scheduler);
      printLine(
          "Process %d opened %s in %d s"
              .formatted(
                  voters.getNode().getHandle().pid(),
                  checkpoint.getFileName(),
                  startDuration.toSeconds()));

      if (evictedSourceShare > 0) {
        closer.register(new SourceEvictor(voters.getNode().getHandle().pid(), evictedSourceShare));
      }
      TrafficContext context =
          new TrafficContext(shard, expectedState, new SeenTexts(), new LatencyRecorder(), checks);
      new Run(
              voters,
              startCoordinators(voters, context, closer),
              context.recorder(),
              closer.register(new NodeMonitor(voters)))
          .runSteps();
    }
    List<CheckResults.Summary> summaries = checks.getSummaries();
    for (CheckResults.Summary summary : summaries) {
      printLine(
          "%s: %d checks, %d failed"
              .formatted(summary.check(), summary.runCount(), summary.failureCount()));
      summary.examples().forEach(this::printLine);
    }
    return summaries.stream().anyMatch(summary -> summary.failureCount() > 0) ? 1 : 0;
  }

  private void validateOptions() {
    checkArgument(
        rates.stream().allMatch(rate -> rate >= 0) && updateRate >= 0,
        "--rate and --update-rate must not be negative, got %s and %s",
        rates,
        updateRate);
    checkArgument(
        warmUpSeconds > 0 && stepSeconds > 0 && windowSeconds > 0,
        "--warm-up-seconds, --seconds and --window-seconds must be positive, got %s, %s and %s",
        warmUpSeconds,
        stepSeconds,
        windowSeconds);
    checkArgument(
        evictedSourceShare >= 0 && evictedSourceShare <= 1,
        "--evicted-source-share must be from 0 to 1, got %s",
        evictedSourceShare);
    checkArgument(loadCores == null || node.cores != null, "--load-cores needs --cores");
  }

  private List<Coordinator> startCoordinators(
      ShardVoters voters, TrafficContext context, Closer closer) throws IOException {
    List<Coordinator> coordinators = new ArrayList<>();
    for (int index = 0; index < COORDINATOR_COUNT; index++) {
      NettyTransport transport = node.startTransport(index);
      closer.register(transport::close);
      coordinators.add(createCoordinator(voters, context, transport));
    }
    return coordinators;
  }

  /** Opening the session fails while the measured node is not the leader, or not yet ready. */
  private Coordinator createCoordinator(
      ShardVoters voters, TrafficContext context, NettyTransport transport) {
    for (int attempt = 1; ; attempt++) {
      try {
        return new Coordinator(
            context,
            transport,
            hasDistinctTexts
                ? SearchGenerator::generateDistinctSearch
                : SearchGenerator::generateSimpleSearch);
      } catch (CompletionException e) {
        if (attempt == MAX_SESSION_ATTEMPT_COUNT) {
          throw e;
        }
        var _ = voters.transferLeadership();
        Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
      }
    }
  }

  private void printLine(String line) {
    spec.commandLine().getOut().println(line);
    spec.commandLine().getOut().flush();
  }

  /** The warm-up and the steps, between which the traffic never stops. */
  private final class Run {
    private final ShardVoters voters;
    private final List<Coordinator> coordinators;
    private final LatencyRecorder recorder;
    private final NodeMonitor monitor;
    private long lastSampleNanos = System.nanoTime();

    Run(
        ShardVoters voters,
        List<Coordinator> coordinators,
        LatencyRecorder recorder,
        NodeMonitor monitor) {
      this.voters = voters;
      this.coordinators = coordinators;
      this.recorder = recorder;
      this.monitor = monitor;
    }

    void runSteps() throws IOException {
      printLine(Window.HEADER);
      for (double share : WARM_UP_SHARES) {
        setRates(share * rates.getFirst(), share * updateRate);
        printLine(
            measureWindow(Math.ceilDiv(warmUpSeconds, WARM_UP_SHARES.length)).formatRow("warm-up"));
      }
      for (int rate : rates) {
        setRates(rate, updateRate);
        List<Window> windows = new ArrayList<>();
        for (int second = 0; second < stepSeconds; second += windowSeconds) {
          windows.add(measureWindow(Math.min(windowSeconds, stepSeconds - second)));
          printLine(windows.getLast().formatRow(second + " s"));
        }
        Window total = windows.stream().reduce(Window::addWindow).orElseThrow();
        printLine(total.formatRow("at " + rate));
        total.formatDetails().forEach(NodeBenchCommand.this::printLine);
      }
    }

    private void setRates(double searchesPerSecond, double updatesPerSecond) {
      coordinators.forEach(
          coordinator ->
              coordinator.startTraffic(
                  searchesPerSecond / COORDINATOR_COUNT, updatesPerSecond / COORDINATOR_COUNT));
    }

    private Window measureWindow(int seconds) throws IOException {
      Window window = measureSecond();
      for (int second = 1; second < seconds; second++) {
        window = window.addWindow(measureSecond());
      }
      return window;
    }

    private Window measureSecond() throws IOException {
      long startNanos = lastSampleNanos;
      Uninterruptibles.sleepUninterruptibly(
          Duration.ofSeconds(1).minusNanos(System.nanoTime() - startNanos));
      lastSampleNanos = System.nanoTime();
      LatencyRecorder.Interval interval = recorder.takeInterval();
      if (!interval.failures().isEmpty() || interval.getCount(Stage.WRITE) == 0) {
        // A node that stalls transfers its leadership, and all updates are sent to this node.
        var _ = voters.transferLeadership();
      }
      return new Window(
          (double) (lastSampleNanos - startNanos) / 1e9, interval, monitor.measureUsage());
    }
  }
}
