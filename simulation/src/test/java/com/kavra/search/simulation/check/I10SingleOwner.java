package com.kavra.search.simulation.check;

import com.kavra.search.cluster.shard.ShardReplica;
import com.kavra.search.engine.DocumentState;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.replication.GroupStatus;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * I10: at most one shard accepts writes for a partition, and it holds all earlier ones. So every
 * replica of every shard agrees on each numbered change, and each change builds on the last.
 */
final class I10SingleOwner extends Checker {
  private final History history;

  I10SingleOwner(SimulatedCluster cluster, History history) {
    super("I10", cluster);
    this.history = history;
  }

  @Override
  public void onWriteApplied(
      SimulatedNode node,
      ShardId shard,
      PartitionId partition,
      DocumentState previous,
      DocumentState current) {
    Change first = history.findChange(partition, current.sequenceNumber());
    if (!first.shard().equals(shard) || !first.hasState(current)) {
      check(
          false,
          "%s applied %s to shard %s, after %s",
          node,
          Change.describe(current),
          shard,
          first);
    }
  }

  @Override
  void onNewChange(Change change) {
    Change last = history.findLastChange(change.getId());
    if (last != null && last.partition().equals(change.partition())) {
      check(
          last.hasState(change.previous()) || (last.isDelete() && change.previous() == null),
          "%s replaced %s, but the last change was %s",
          change,
          Change.describe(change.previous()),
          last);
    }
  }

  /**
   * A shard is judged only while enough voters run that one of them has every acknowledged step.
   */
  @Override
  void checkState() {
    Map<ShardId, List<ShardReplica>> recoveredReplicas = new TreeMap<>();
    for (SimulatedNode node : cluster.getNodes()) {
      for (ShardReplica replica : node.getReplicas()) {
        GroupStatus status = replica.getGroup().getStatus();
        if (status.isRecovered() && status.voters().contains(node.getId())) {
          recoveredReplicas
              .computeIfAbsent(replica.getShardId(), _ -> new ArrayList<>())
              .add(replica);
        }
      }
    }
    Map<PartitionId, ShardId> owners = new HashMap<>();
    recoveredReplicas.forEach(
        (shard, replicas) -> {
          for (PartitionId partition : getOwnedPartitions(replicas)) {
            ShardId other = owners.put(partition, shard);
            check(other == null, "shards %s and %s both own partition %s", other, shard, partition);
          }
        });
  }

  private static List<PartitionId> getOwnedPartitions(List<ShardReplica> replicas) {
    ShardReplica newest =
        Collections.max(replicas, Comparator.comparingLong(it -> it.getGroup().getAppliedIndex()));
    GroupStatus status = newest.getGroup().getStatus();
    long voterCount =
        replicas.stream()
            .filter(it -> it.getGroup().getStatus().votersIndex() == status.votersIndex())
            .count();
    return voterCount > status.voters().size() / 2
        ? newest.getStateMachine().getMetadata().getPartitions().getOwnedPartitions()
        : List.of();
  }
}
