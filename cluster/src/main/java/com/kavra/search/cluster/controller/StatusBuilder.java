package com.kavra.search.cluster.controller;

import com.kavra.search.cluster.ClusterStatus;
import com.kavra.search.cluster.ClusterStatus.GenerationStatus;
import com.kavra.search.cluster.ClusterStatus.MoveProgress;
import com.kavra.search.cluster.ClusterStatus.ShardStatus;
import com.kavra.search.cluster.Health;
import com.kavra.search.cluster.HealthSummary;
import com.kavra.search.cluster.membership.ReplicaReport.GenerationLoad;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.cluster.ShardState;
import java.util.ArrayList;
import java.util.List;

/**
 * Combines the map with the latest reports into a {@link ClusterStatus}, on the control executor.
 */
record StatusBuilder(ControllerContext context, MoveCoordinator moves, Rebalancer rebalancer) {
  ClusterStatus buildStatus(ClusterMap map) {
    List<ShardStatus> shards =
        map.getShards().stream().map(shard -> describeShard(map, shard)).toList();
    List<GenerationStatus> generations = new ArrayList<>();
    for (IndexMetadata index : map.getIndices()) {
      context
          .reports()
          .getGenerationLoads(map, index.id())
          .forEach(
              (number, load) ->
                  generations.add(
                      new GenerationStatus(
                          index.id(), number, load.documentCount(), load.sizeBytes())));
    }
    return new ClusterStatus(
        map.getVersion(),
        context.environment().getLocalNodeId(),
        shards.stream()
            .map(ShardStatus::health)
            .reduce(
                context.reports().hasUnusableReplica() ? Health.YELLOW : Health.GREEN,
                Health::getWorse),
        rebalancer.isRebalancing(map),
        shards,
        generations,
        map.getMoves().stream()
            .map(move -> new MoveProgress(move.id(), moves.getStatus(move)))
            .toList());
  }

  HealthSummary buildHealthSummary(ClusterMap map) {
    Health health = Health.GREEN;
    List<ShardId> unavailableShards = new ArrayList<>();
    for (ShardInfo shard : map.getShards()) {
      ShardStatus status = describeShard(map, shard);
      health = health.getWorse(status.health());
      if (status.health() == Health.RED
          && shard.getVoters().stream().filter(status.activeReplicas()::contains).count()
              <= shard.getVoters().size() / 2) {
        unavailableShards.add(shard.id());
      }
    }
    return new HealthSummary(health, unavailableShards);
  }

  private ShardStatus describeShard(ClusterMap map, ShardInfo shard) {
    NodeId leader = context.reports().findLeader(shard);
    List<NodeId> activeReplicas = context.reports().getActiveReplicas(shard);
    IndexMetadata index = map.getIndex(shard.indexId());
    int configuredCount =
        shard.state() == ShardState.DRAINING ? index.getVoterCount() : index.getCopyCount();
    int copyCount = Math.max(configuredCount, shard.getServingReplicas().size());
    boolean holdsPartitions =
        map.getRouting(shard.indexId()).getPartitionsByShard().containsKey(shard.id());
    Health health;
    if (!holdsPartitions && shard.state() != ShardState.ACTIVE) {
      health = Health.GREEN;
    } else if (!context.reports().isAvailable(shard)) {
      health = holdsPartitions ? Health.RED : Health.YELLOW;
    } else {
      health =
          activeReplicas.size() < copyCount || context.reports().hasDegradedReplica(shard)
              ? Health.YELLOW
              : Health.GREEN;
    }
    if (map.isBeingRestored(map.getIndex(shard.indexId()))) {
      health = Health.YELLOW;
    }
    List<GenerationLoad> loads = context.reports().getShardLoads(shard);
    return new ShardStatus(
        shard.id(),
        shard.indexId(),
        health,
        leader,
        activeReplicas,
        copyCount,
        context.reports().getDocumentCount(shard),
        loads.stream().mapToLong(GenerationLoad::sizeBytes).sum());
  }
}
