package com.kavra.search.simulation.workload;

import static com.kavra.search.simulation.cluster.SimulatedCluster.INDEX_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.job.JobService;
import com.kavra.search.model.job.Job;
import com.kavra.search.model.job.JobAction;
import com.kavra.search.model.job.JobChange;
import com.kavra.search.model.job.JobRequest;
import com.kavra.search.model.job.JobState;
import com.kavra.search.model.script.ScriptRequest;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.check.JobWriteChecker;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/** Starts, cancels and rethrottles updates by query, for a {@link JobWriteChecker}. */
public final class JobWorkload {
  private static final int DOCUMENT_COUNT = 30;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final String SCRIPT_PREFIX = "ctx._source.value += ";

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final SplittableRandom random;
  private final JobWriteChecker checker = new JobWriteChecker();
  private final Map<Long, Long> incrementsByJobId = new HashMap<>();
  private int nextIncrement = 1;

  public JobWorkload(SimulatedCluster cluster) {
    this.cluster = cluster;
    simulator = cluster.getSimulator();
    random = simulator.getRandom().split();
    InsertWorkload inserts = new InsertWorkload();
    for (int i = 0; i < DOCUMENT_COUNT; i++) {
      inserts.addId();
    }
    inserts.writeAllAndCheckCount(
        simulator, cluster.getNodes().getFirst().getClusterNode(), INDEX_NAME);
    cluster.addObserver(checker);
    pollTasks();
  }

  public void startUpdate() {
    selectNode()
        .ifPresent(
            node -> {
              double rate = random.nextInt(3) == 0 ? JobState.UNTHROTTLED : random.nextInt(3, 30);
              var _ = startUpdate(node, rate, /* waitsForCompletion= */ random.nextBoolean());
            });
  }

  /** Starts a task that takes several seconds, and runs until it may have written a batch. */
  public void startSlowUpdate() {
    var _ =
        selectNode().map(node -> startUpdate(node, /* rate= */ 4, /* waitsForCompletion= */ false));
    simulator.runFor(Duration.ofMillis(random.nextInt(1500)));
  }

  /**
   * Lets the running tasks end, and then runs tasks that change nothing. These evict what the map
   * and the shards know of the earlier ones.
   */
  public void evictTasks(int emptyTaskCount) {
    var _ = simulator.runUntil(() -> !hasActiveTask(), Duration.ofSeconds(30));
    for (int i = 0; i < emptyTaskCount; i++) {
      Optional<CompletableFuture<Job>> start =
          selectNode()
              .map(
                  node ->
                      startJob(
                          node,
                          "ctx.op = 'noop'",
                          /* maxDocumentCount= */ 1,
                          new JobService.Options(
                              JobState.UNTHROTTLED, /* waitsForCompletion= */ false)));
      var _ =
          simulator.runUntil(
              () -> start.map(CompletableFuture::isDone).orElse(true) && !hasActiveTask(),
              Duration.ofSeconds(1));
    }
  }

  public void cancelOrRethrottleTask() {
    selectTask()
        .ifPresent(
            task -> {
              JobChange change =
                  random.nextBoolean()
                      ? new JobChange.Cancel(task.id())
                      : new JobChange.Rethrottle(task.id(), random.nextInt(3, 100));
              var _ = selectNode().map(node -> node.getClusterNode().getAdmin().changeJob(change));
            });
  }

  /** Returns the node of a running task, or else any node. */
  public Optional<SimulatedNode> selectOwner() {
    return selectTask()
        .flatMap(
            task ->
                cluster.getServingNodes().stream()
                    .filter(node -> node.getId().equals(task.state().owner()))
                    .findFirst())
        .or(this::selectNode);
  }

  /**
   * Requires that every task ends, and that a further job succeeds. Every fault must have ended.
   */
  public void checkSettledState() {
    cluster.waitUntilSettled();
    simulator.waitUntil(() -> !hasActiveTask());
    int successCount = checker.getSuccessCount();
    simulator.waitFor(
        startUpdate(
            selectNode().orElseThrow(), JobState.UNTHROTTLED, /* waitsForCompletion= */ true));
    assertThat(checker.getSuccessCount()).as("successful jobs").isGreaterThan(successCount);
  }

  private CompletableFuture<Void> startUpdate(
      SimulatedNode node, double rate, boolean waitsForCompletion) {
    long increment = nextIncrement++;
    return startJob(
            node,
            SCRIPT_PREFIX + increment,
            Long.MAX_VALUE,
            new JobService.Options(rate, waitsForCompletion))
        .thenAccept(
            job -> {
              if (!job.isActive()) {
                // The checker must not throw into a future.
                simulator.schedule(
                    Duration.ZERO, () -> checker.recordEnd(increment, job.state(), DOCUMENT_COUNT));
              }
            })
        .thenCompose(
            _ -> {
              CompletableFuture<Void> isChecked = new CompletableFuture<>();
              simulator.schedule(POLL_INTERVAL, () -> isChecked.complete(null));
              return isChecked;
            });
  }

  private CompletableFuture<Job> startJob(
      SimulatedNode node, String script, long maxDocumentCount, JobService.Options options) {
    JobRequest request =
        new JobRequest(
            new JobAction.Update(ScriptRequest.create(script, Map.of())),
            "{}",
            /* batchSize= */ random.nextBoolean() ? 5 : 100,
            maxDocumentCount,
            /* proceedsAfterConflicts= */ true,
            /* timeoutMillis= */ 2000);
    return node.getClusterNode().getJobService().startJob(request, () -> INDEX_NAME, options);
  }

  private void pollTasks() {
    checker.checkWrites();
    for (Job job : cluster.getNewestMap().getJobs()) {
      if (job.isActive()) {
        String script = ((JobAction.Update) job.plan().request().action()).script().source();
        if (script.startsWith(SCRIPT_PREFIX)) {
          incrementsByJobId.put(job.id(), Long.valueOf(script.substring(SCRIPT_PREFIX.length())));
        }
      } else if (incrementsByJobId.containsKey(job.id())) {
        checker.recordEnd(incrementsByJobId.get(job.id()), job.state(), DOCUMENT_COUNT);
      }
    }
    simulator.schedule(POLL_INTERVAL, this::pollTasks);
  }

  private boolean hasActiveTask() {
    return cluster.getNewestMap().getJobs().stream().anyMatch(Job::isActive);
  }

  private Optional<Job> selectTask() {
    return selectElement(cluster.getNewestMap().getJobs().stream().filter(Job::isActive).toList());
  }

  private Optional<SimulatedNode> selectNode() {
    return selectElement(cluster.getServingNodes());
  }

  private <T> Optional<T> selectElement(List<T> elements) {
    return elements.isEmpty()
        ? Optional.empty()
        : Optional.of(elements.get(random.nextInt(elements.size())));
  }
}
