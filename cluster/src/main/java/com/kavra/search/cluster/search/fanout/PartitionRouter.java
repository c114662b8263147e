package com.kavra.search.cluster.search.fanout;

import com.kavra.search.cluster.search.protocol.PartitionCoverage;
import com.kavra.search.cluster.search.protocol.PartitionSet;
import com.kavra.search.cluster.search.protocol.ShardTarget;
import com.kavra.search.cluster.shard.ownership.PartitionPhase;
import com.kavra.search.cluster.shard.ownership.PartitionState;
import com.kavra.search.cluster.shard.ownership.ShardLocation;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexRouting;
import com.kavra.search.model.cluster.ShardInfo;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Derives the pending sets that follow from a shard's reply or from a newer cluster map. Stateless.
 */
final class PartitionRouter {
  private PartitionRouter() {}

  /**
   * Returns pending sets for everything that {@code cover}, the accepted reply to {@code
   * pendingSet}, leaves open. A partition whose owner the shard does not know gets a pending set
   * without replicas.
   */
  static List<PendingPartitions> followReports(
      PendingPartitions pendingSet, PartitionCoverage cover, ClusterMap map) {
    int redirectCount = pendingSet.getRedirectCount() + 1;
    List<PendingPartitions> pendingSets = new ArrayList<>();
    Map<ShardLocation, List<PartitionId>> redirected = new LinkedHashMap<>();
    for (PartitionCoverage.Report report : cover.reports()) {
      PartitionId partition = report.partition();
      PartitionState state = report.state();
      ShardLocation nextGeneration = state.nextGeneration();
      ShardLocation successor = state.successor();
      PendingPartitions.Fence fence = pendingSet.getFence();
      if (report.covered() && nextGeneration != null) {
        addPartition(redirected, addKnownReplicas(nextGeneration, map), partition.getSuccessor());
      } else if (fence != null && !state.hasCompletedMove(fence.epoch())) {
        ShardTarget target = createTarget(fence.source(), partition, fence.epoch());
        pendingSets.add(
            new PendingPartitions(target, fence.source().replicas(), null, redirectCount));
      } else if (state.phase() == PartitionPhase.FENCED && successor != null) {
        pendingSets.add(
            new PendingPartitions(
                createTarget(successor, partition, ShardTarget.NO_FENCE),
                addKnownReplicas(successor, map).replicas(),
                new PendingPartitions.Fence(pendingSet.getLocation(), state.epoch()),
                redirectCount));
      } else if (state.phase() == PartitionPhase.MOVED && successor != null) {
        addPartition(redirected, addKnownReplicas(successor, map), partition);
      } else {
        addPartition(
            redirected, new ShardLocation(pendingSet.getTarget().shardId(), List.of()), partition);
      }
    }
    pendingSets.addAll(createPendingSets(redirected, redirectCount));
    return pendingSets;
  }

  /**
   * Returns pending sets for the partitions of {@code pendingSet} as {@code map} places them.
   * Partitions of a retired generation are permanently empty, so they are dropped or replaced by
   * their successor.
   *
   * @param newestGeneration the newest generation that the read covers without being told to
   */
  static List<PendingPartitions> routeByMap(
      PendingPartitions pendingSet, ClusterMap map, IndexId indexId, int newestGeneration) {
    IndexRouting routing = map.getRouting(indexId);
    int newestInMap = routing.getNewestGeneration().number();
    Map<ShardLocation, List<PartitionId>> routed = new LinkedHashMap<>();
    for (PartitionId requested : pendingSet.getTarget().partitions().toList()) {
      PartitionId partition = requested;
      ShardId owner = routing.findShard(partition);
      while (owner == null
          && partition.generation() >= newestGeneration
          && partition.generation() < newestInMap) {
        partition = partition.getSuccessor();
        owner = routing.findShard(partition);
      }
      if (owner != null) {
        addPartition(routed, ShardLocation.of(map.getShard(owner)), partition);
      } else if (partition.generation() > newestInMap) {
        addPartition(routed, addKnownReplicas(pendingSet.getLocation(), map), partition);
      }
    }
    return createPendingSets(routed, 0);
  }

  /** Adds the replicas in the map to those that a log record named, which may all be gone. */
  static ShardLocation addKnownReplicas(ShardLocation location, ClusterMap map) {
    ShardInfo shard = map.findShard(location.shardId());
    if (shard == null) {
      return location;
    }
    return new ShardLocation(
        location.shardId(),
        Stream.concat(shard.membership().getHosts().stream(), location.replicas().stream())
            .distinct()
            .toList());
  }

  private static ShardTarget createTarget(
      ShardLocation location, PartitionId partition, long permittedFenceEpoch) {
    return new ShardTarget(
        location.shardId(), PartitionSet.copyOf(List.of(partition)), permittedFenceEpoch);
  }

  private static void addPartition(
      Map<ShardLocation, List<PartitionId>> groups, ShardLocation location, PartitionId partition) {
    groups.computeIfAbsent(location, _ -> new ArrayList<>()).add(partition);
  }

  private static List<PendingPartitions> createPendingSets(
      Map<ShardLocation, List<PartitionId>> groups, int redirectCount) {
    return groups.entrySet().stream()
        .map(
            group ->
                PendingPartitions.create(
                    group.getKey(), PartitionSet.copyOf(group.getValue()), redirectCount))
        .toList();
  }
}
