package com.kavra.search.cluster.metadata;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.kavra.search.cluster.NodeEnvironment;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.transport.MessageType;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps {@code --bootstrap} on an emptied disk from founding a second cluster.
 *
 * <p>A founder cannot tell seeds that were never started from members that are down. So until its
 * cluster has held an index, a node keeps asking its seeds which cluster they belong to. It leaves
 * its own for a more established one, and answers no request about indices before every seed has
 * answered without naming another cluster.
 *
 * <p>Confined to the control executor, apart from {@link #isPassed} and {@link #awaitPassed}.
 */
public final class SeedCheck {
  private static final MessageType<ClusterSummary, ClusterSummary> GET_SUMMARY =
      MessageType.ofRecords("seed.get_summary", ClusterSummary.class, ClusterSummary.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final Comparator<ClusterSummary> LEAST_ESTABLISHED_FIRST =
      Comparator.comparing(ClusterSummary::hasHeldIndex)
          .thenComparingInt(ClusterSummary::nodeCount)
          .thenComparingLong(ClusterSummary::clusterId);

  private final NodeEnvironment environment;
  private final LocalClusterMap localMap;
  private final List<InetSocketAddress> seeds;
  private final CoalescedOperation<Void> round;
  private final CompletableFuture<String> supersession = new CompletableFuture<>();
  private volatile boolean isConfirmedBySeeds;

  /** How established a node's cluster is. {@code clusterId} is 0 if the node has joined none. */
  record ClusterSummary(long clusterId, boolean hasHeldIndex, int nodeCount) {}

  public SeedCheck(
      NodeEnvironment environment, LocalClusterMap localMap, List<InetSocketAddress> seeds) {
    this.environment = environment;
    this.localMap = localMap;
    this.seeds = seeds;
    isConfirmedBySeeds = seeds.isEmpty();
    round = new CoalescedOperation<>(environment.executor(), this::askSeeds);
    environment.transport().register(GET_SUMMARY, (_, _) -> completedFuture(summarizeCluster()));
  }

  /** Asks the seeds now and then every second, until the cluster has held an index. */
  public void start() {
    if (!summarizeCluster().hasHeldIndex()) {
      round
          .requestRun()
          .whenComplete((_, _) -> environment.executor().schedule(INTERVAL, this::start));
    }
  }

  /** Completes, with the reason, if this node must leave its cluster for that of a seed. */
  public CompletableFuture<String> getSupersession() {
    return supersession;
  }

  /** Returns whether this node's cluster is known to be the only one of its seeds. */
  public boolean isPassed() {
    return isConfirmedBySeeds || summarizeCluster().hasHeldIndex();
  }

  /** Completes if {@link #isPassed} is true after at most one more round, or fails with a 503. */
  public CompletableFuture<Void> awaitPassed() {
    return isPassed() ? completedFuture(null) : environment.executor().submit(round::requestRun);
  }

  private CompletableFuture<Void> askSeeds() {
    Map<InetSocketAddress, ClusterSummary> answers = new LinkedHashMap<>();
    return CompletableFuture.allOf(
            seeds.stream()
                .map(
                    seed ->
                        environment
                            .transport()
                            .sendToAddress(seed, GET_SUMMARY, summarizeCluster(), TIMEOUT)
                            .thenAcceptAsync(
                                summary -> answers.put(seed, summary), environment.executor()))
                .toArray(CompletableFuture[]::new))
        .exceptionally(_ -> null)
        .thenRunAsync(() -> evaluateAnswers(answers), environment.executor());
  }

  private void evaluateAnswers(Map<InetSocketAddress, ClusterSummary> answers) {
    ClusterSummary local = summarizeCluster();
    if (local.clusterId() == 0) {
      throw ErrorType.UNAVAILABLE.createException("this node has not joined a cluster yet");
    }
    if (local.hasHeldIndex()) {
      return;
    }
    answers.entrySet().stream()
        .filter(
            answer ->
                answer.getValue().clusterId() != 0
                    && answer.getValue().clusterId() != local.clusterId())
        .max(Map.Entry.comparingByValue(LEAST_ESTABLISHED_FIRST))
        .ifPresent(answer -> rejectConflict(local, answer.getKey(), answer.getValue()));
    if (!answers.keySet().containsAll(seeds)) {
      throw ErrorType.UNAVAILABLE.createException(
          "only %d of the %d nodes in cluster.seeds answer, and the others may hold an existing cluster: start them, or remove them from cluster.seeds",
          answers.size(), seeds.size());
    }
    isConfirmedBySeeds = true;
  }

  private void rejectConflict(ClusterSummary local, InetSocketAddress seed, ClusterSummary other) {
    String reason =
        "seed %s:%d belongs to cluster %x, and this node to the empty cluster %x"
            .formatted(seed.getHostString(), seed.getPort(), other.clusterId(), local.clusterId());
    if (LEAST_ESTABLISHED_FIRST.compare(local, other) < 0) {
      supersession.complete(reason);
    }
    isConfirmedBySeeds = false;
    throw ErrorType.UNAVAILABLE.createException("%s", reason);
  }

  private ClusterSummary summarizeCluster() {
    ClusterMap map = localMap.getMap();
    return new ClusterSummary(
        map.getClusterId(), map.getNextShardId().value() > 0, map.getNodes().size());
  }
}
