package com.kavra.search.simulation.check;

import com.kavra.search.cluster.shard.ShardReplica;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import java.util.List;

/** I2: when a write is acknowledged, a majority of its shard's voters has applied it. */
final class I2QuorumApplied extends Checker {
  private final History history;

  I2QuorumApplied(SimulatedCluster cluster, History history) {
    super("I2", cluster);
    this.history = history;
  }

  @Override
  public void onWriteAnswered(Write write, WriteOutcome outcome) {
    if (!(outcome instanceof WriteOutcome.Success success)) {
      return;
    }
    Change change = history.findChange(write, success);
    check(change != null, "%s was acknowledged as %s, which no replica applied", write, success);
    if (change == null || change.voters().isEmpty()) {
      return;
    }
    List<NodeId> currentVoters =
        cluster
            .findNewestReplica(change.shard())
            .map(replica -> replica.getGroup().getStatus().voters())
            .orElse(change.voters());
    check(
        mayBeQuorumApplied(change, change.voters()) || mayBeQuorumApplied(change, currentVoters),
        "%s was acknowledged before a majority of %s had applied it",
        change,
        change.voters());
  }

  /** A replica that is down or recovering may have applied the change before it restarted. */
  private boolean mayBeQuorumApplied(Change change, List<NodeId> voters) {
    long laggingCount =
        cluster.getNodes().stream()
            .filter(node -> voters.contains(node.getId()))
            .map(node -> node.findReplica(change.shard()))
            .filter(replica -> replica != null && isBehind(replica, change))
            .count();
    return voters.size() - laggingCount > voters.size() / 2;
  }

  private static boolean isBehind(ShardReplica replica, Change change) {
    return replica.getGroup().getStatus().isRecovered()
        && replica.getGroup().getAppliedIndex() < change.minimumLogIndex();
  }
}
