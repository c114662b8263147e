package com.kavra.search.simulation.check;

import com.kavra.search.engine.DocumentState;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.replication.ReplicatedGroup;
import com.kavra.search.simulation.cluster.ClusterObserver;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.workload.ClientObserver;
import com.kavra.search.simulation.workload.ClientObserver.Write;
import com.kavra.search.simulation.workload.Workload;
import java.time.Duration;
import java.util.List;

/**
 * Attaches the checkers of I1 to I11 and of health to a cluster and its clients, and keeps their
 * history.
 */
public final class Checkers {
  private static final Duration STATE_CHECK_INTERVAL = Duration.ofMillis(50);

  private final SimulatedCluster cluster;
  private final Workload workload;
  private final History history = new History();
  private final List<Checker> checkers;
  private boolean isCheckingReplicas = true;

  private Checkers(SimulatedCluster cluster, Workload workload) {
    this.cluster = cluster;
    this.workload = workload;
    this.checkers =
        List.of(
            new I11DiskIdentity(cluster),
            new I10SingleOwner(cluster, history),
            new I9IdLocation(cluster, history),
            new I2QuorumApplied(cluster, history),
            new I3AtMostOnce(cluster, history),
            new I4RefusalIsFinal(cluster, history),
            new I5FreshSnapshot(cluster, history),
            new I6ExactCover(cluster, history),
            new I8ReplicaContent(cluster, history),
            new I7PlacementIndependence(cluster),
            new GreenHealthChecker(cluster),
            new ReplicaComparisonChecker(cluster),
            new I1MapIsAHint(cluster, workload),
            new SchemaEpochChecker(cluster));
  }

  /** Starts checking. Call before the first write. */
  public static Checkers attach(SimulatedCluster cluster, Workload workload) {
    Checkers result = new Checkers(cluster, workload);
    Recorder recorder = result.new Recorder();
    cluster.addObserver(recorder);
    workload.addObserver(recorder);
    result.checkers.forEach(cluster::addObserver);
    result.checkers.forEach(workload::addObserver);
    result.checkStatePeriodically();
    return result;
  }

  /**
   * Stops the clients, waits for the cluster to settle, and runs the final checks, which include
   * that requests succeed again. Every fault must have ended.
   */
  public void checkSettledState() {
    workload.stop();
    cluster.waitUntilSettled();
    for (Checker checker : checkers) {
      checker.checkSettledState();
      cluster.getSimulator().runFor(Duration.ofNanos(1));
    }
  }

  /** Ends the periodic checks of all replicas, which assume that there is one index. */
  public void stopCheckingReplicas() {
    isCheckingReplicas = false;
  }

  private void checkStatePeriodically() {
    if (!isCheckingReplicas) {
      return;
    }
    checkers.forEach(Checker::checkState);
    cluster.getSimulator().schedule(STATE_CHECK_INTERVAL, this::checkStatePeriodically);
  }

  private final class Recorder implements ClusterObserver, ClientObserver {
    @Override
    public void onWriteApplied(
        SimulatedNode node,
        ShardId shard,
        PartitionId partition,
        DocumentState previous,
        DocumentState current) {
      if (history.findChange(partition, current.sequenceNumber()) != null) {
        return;
      }
      var replica = node.findReplica(shard);
      ReplicatedGroup<?> group = replica == null ? null : replica.getGroup();
      Change change =
          new Change(
              shard,
              partition,
              previous,
              current,
              group == null ? 0 : group.getAppliedIndex() + 1,
              group == null ? List.of() : group.getStatus().voters());
      try {
        checkers.forEach(checker -> checker.onNewChange(change));
      } catch (InvariantViolation violation) {
        // The applying replica would catch it, and a restart could then hide its failure.
        cluster
            .getSimulator()
            .schedule(
                Duration.ZERO,
                () -> {
                  throw violation;
                });
      }
      history.addChange(change);
    }

    @Override
    public void onWriteAnswered(Write write, WriteOutcome outcome) {
      Change change =
          outcome instanceof WriteOutcome.Success success
              ? history.findChange(write, success)
              : null;
      if (change != null) {
        history.addAcknowledgement(change, cluster.getSimulator().getNowNanos());
      }
    }
  }
}
