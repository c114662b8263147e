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

/** Derives the claims that follow from a shard's reply or from a newer cluster map. Stateless. */
final class PartitionRouter {
  private PartitionRouter() {}

  /**
   * Returns claims for everything that {@code cover}, the accepted reply to {@code claim}, leaves
   * open. A partition whose owner the shard does not know gets a claim without replicas.
   */
  static List<PendingPartitions> followReports(
      PendingPartitions claim, PartitionCoverage cover, ClusterMap map) {
    int redirectCount = claim.getRedirectCount() + 1;
    List<PendingPartitions> claims = new ArrayList<>();
    Map<ShardLocation, List<PartitionId>> redirected = new LinkedHashMap<>();
    for (PartitionCoverage.Report report : cover.reports()) {
      PartitionId partition = report.partition();
      PartitionState state = report.state();
      ShardLocation nextGeneration = state.nextGeneration();
      ShardLocation successor = state.successor();
      PendingPartitions.Fence fence = claim.getFence();
      if (report.covered() && nextGeneration != null) {
        addPartition(redirected, addKnownReplicas(nextGeneration, map), partition.getSuccessor());
      } else if (fence != null && !state.hasCompletedMove(fence.epoch())) {
        ShardTarget target = createTarget(fence.source(), partition, fence.epoch());
        claims.add(new PendingPartitions(target, fence.source().replicas(), null, redirectCount));
      } else if (state.phase() == PartitionPhase.FENCED && successor != null) {
        claims.add(
            new PendingPartitions(
                createTarget(successor, partition, ShardTarget.NO_FENCE),
                addKnownReplicas(successor, map).replicas(),
                new PendingPartitions.Fence(claim.getLocation(), state.epoch()),
                redirectCount));
      } else if (state.phase() == PartitionPhase.MOVED && successor != null) {
        addPartition(redirected, addKnownReplicas(successor, map), partition);
      } else {
        addPartition(
            redirected, new ShardLocation(claim.getTarget().shardId(), List.of()), partition);
      }
    }
    claims.addAll(createClaims(redirected, redirectCount));
    return claims;
  }

  /**
   * Returns claims for the partitions of {@code claim} as {@code map} places them. Partitions of a
   * retired generation are permanently empty, so they are dropped or replaced by their successor.
   *
   * @param newestGeneration the newest generation that the read covers without being told to
   */
  static List<PendingPartitions> routeByMap(
      PendingPartitions claim, ClusterMap map, IndexId indexId, int newestGeneration) {
    IndexRouting routing = map.getRouting(indexId);
    int newestInMap = routing.getNewestGeneration().number();
    Map<ShardLocation, List<PartitionId>> routed = new LinkedHashMap<>();
    for (PartitionId claimed : claim.getTarget().partitions().toList()) {
      PartitionId partition = claimed;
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
        addPartition(routed, addKnownReplicas(claim.getLocation(), map), partition);
      }
    }
    return createClaims(routed, 0);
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

  private static List<PendingPartitions> createClaims(
      Map<ShardLocation, List<PartitionId>> groups, int redirectCount) {
    return groups.entrySet().stream()
        .map(
            group ->
                PendingPartitions.create(
                    group.getKey(), PartitionSet.copyOf(group.getValue()), redirectCount))
        .toList();
  }
}
