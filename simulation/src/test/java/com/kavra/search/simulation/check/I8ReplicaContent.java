package com.kavra.search.simulation.check;

import com.kavra.search.cluster.shard.ShardReplica;
import com.kavra.search.cluster.shard.state.ShardSnapshot;
import com.kavra.search.engine.DocumentState;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import java.util.Set;
import java.util.TreeSet;

/**
 * I8, as far as it lies outside the engine: updates that arrive during a checkpoint, an export or
 * an install are kept. Once settled, every replica holds the last change of each of its documents.
 * The engine's own tests cover flushes and merges.
 */
final class I8ReplicaContent extends Checker {
  private final History history;

  I8ReplicaContent(SimulatedCluster cluster, History history) {
    super("I8", cluster);
    this.history = history;
  }

  @Override
  void checkSettledState() {
    Set<String> foundIds = new TreeSet<>();
    for (ShardInfo shard : cluster.getNewestMap().getShards()) {
      for (SimulatedNode node : cluster.getServingNodes()) {
        if (shard.getServingReplicas().contains(node.getId())
            && node.findReplica(shard.id()) != null) {
          checkReplica(node, node.findReplica(shard.id()), foundIds);
        }
      }
    }
    for (String id : history.getIds()) {
      Change last = history.findLastChange(id);
      check(last.isDelete() || foundIds.contains(id), "no replica holds %s", last);
    }
  }

  private void checkReplica(SimulatedNode node, ShardReplica replica, Set<String> foundIds) {
    long newestIndex =
        cluster.findNewestReplica(replica.getShardId()).orElseThrow().getGroup().getAppliedIndex();
    cluster
        .getSimulator()
        .waitUntil(
            () ->
                replica.isClosed()
                    || (replica.getGroup().getStatus().isRecovered()
                        && replica.getGroup().getAppliedIndex() >= newestIndex));
    if (replica.isClosed()) {
      return;
    }
    ShardSnapshot snapshot = replica.acquireSnapshot();
    for (PartitionId partition : snapshot.partitions().getOwnedPartitions()) {
      for (String id : history.getIds()) {
        Change last = history.findLastChange(id);
        DocumentState state = snapshot.engine().getDocument(id, partition::equals);
        boolean isExpected = !last.isDelete() && last.partition().equals(partition);
        check(
            isExpected ? last.hasState(state) : state == null,
            "%s holds %s in partition %s, but the last change is %s",
            node,
            Change.describe(state),
            partition,
            last);
        if (state != null) {
          foundIds.add(id);
        }
      }
    }
    snapshot.release();
  }
}
