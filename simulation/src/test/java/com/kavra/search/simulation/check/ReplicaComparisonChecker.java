package com.kavra.search.simulation.check;

import com.kavra.search.cluster.comparison.ComparisonAdmin;
import com.kavra.search.cluster.shard.ShardReplica;
import com.kavra.search.cluster.shard.protocol.ComparisonResult;
import com.kavra.search.cluster.shard.protocol.ComparisonResult.Outcome;
import com.kavra.search.cluster.shard.state.ComparisonApplier;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;

/**
 * Replicas that apply one log are equal, so no comparison may find a difference, whatever moves,
 * restarts, checkpoint copies and restores it overlaps. In a settled cluster, a requested
 * comparison ends with the digest of every replica.
 */
public final class ReplicaComparisonChecker extends Checker {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final int MAX_POLL_COUNT = 240;

  ReplicaComparisonChecker(SimulatedCluster cluster) {
    super("replica comparison", cluster);
  }

  /** Checks the results of comparisons in a cluster that has no other checkers. */
  public static void attach(SimulatedCluster cluster) {
    new ReplicaComparisonChecker(cluster).checkStatePeriodically();
  }

  private void checkStatePeriodically() {
    checkState();
    cluster.getSimulator().schedule(POLL_INTERVAL, this::checkStatePeriodically);
  }

  @Override
  void checkState() {
    for (SimulatedNode node : cluster.getNodes()) {
      for (ShardReplica replica : node.getReplicas()) {
        ComparisonApplier comparisons = replica.getStateMachine().getComparisons();
        ComparisonResult result = comparisons.getState().lastResult();
        check(
            result == null
                || result.outcome() == Outcome.EQUAL
                || result.outcome() == Outcome.INCOMPLETE,
            "the replicas of shard %s differ: %s",
            replica.getShardId(),
            result);
        check(
            comparisons.findDivergence() == null,
            "%s quarantines its replica of shard %s",
            node,
            replica.getShardId());
      }
    }
  }

  @Override
  void checkSettledState() {
    if (!cluster.getNewestMap().getFeatureVersion().isAtLeast(FeatureVersion.V4)) {
      return;
    }
    Simulator simulator = cluster.getSimulator();
    ComparisonAdmin admin =
        cluster.getServingNodes().getFirst().getClusterNode().getComparisonAdmin();
    ComparisonAdmin.ComparisonReport report = simulator.waitFor(admin.requestComparisons());
    List<ComparisonResult> earlierResults = getResults(report);
    for (int i = 0; i < MAX_POLL_COUNT && !hasNewEqualResults(report, earlierResults); i++) {
      simulator.runFor(POLL_INTERVAL);
      report = simulator.waitFor(admin.getComparisons());
    }
    check(
        hasNewEqualResults(report, earlierResults),
        "a requested comparison has not found equal replicas: %s",
        report.shards());
  }

  private static boolean hasNewEqualResults(
      ComparisonAdmin.ComparisonReport report, List<ComparisonResult> earlierResults) {
    return getResults(report).stream()
        .allMatch(
            result ->
                result != null
                    && !earlierResults.contains(result)
                    && result.outcome() == Outcome.EQUAL);
  }

  private static List<ComparisonResult> getResults(ComparisonAdmin.ComparisonReport report) {
    return report.shards().stream()
        .map(shard -> shard.state() == null ? null : shard.state().lastResult())
        .toList();
  }
}
