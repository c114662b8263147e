package com.kavra.search.cluster.search.fanout;

import com.google.common.collect.Lists;
import com.kavra.search.cluster.search.protocol.PartitionCoverage;
import com.kavra.search.cluster.search.protocol.PartitionSet;
import com.kavra.search.cluster.search.protocol.ShardTarget;
import com.kavra.search.cluster.shard.ownership.PartitionPhase;
import com.kavra.search.cluster.shard.ownership.PartitionState;
import com.kavra.search.cluster.shard.ownership.ShardLocation;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexRouting;
import com.kavra.search.model.cluster.ShardInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Derives the pending sets that follow from a shard's reply or from a newer cluster map. Stateless.
 */
final class PartitionRouter {
  /**
   * Fenced partitions whose epochs rise by one in their order, as those of a batch of moves do.
   *
   * @param isSource whether {@code shard} is their source, and not the target that is asked first
   */
  private record FencedRun(
      ShardLocation shard, boolean isSource, long firstEpoch, List<PartitionId> partitions) {
    boolean isContinuedBy(FencedRun next) {
      return firstEpoch + partitions.size() == next.firstEpoch
          && isSource == next.isSource
          && shard.shardId().equals(next.shard.shardId())
          && partitions.getLast().compareTo(next.partitions.getFirst()) < 0;
    }
  }

  private PartitionRouter() {}

  /**
   * Returns pending sets for everything that {@code cover}, the accepted reply to {@code
   * pendingSet}, leaves open. A partition whose owner the shard does not know gets a pending set
   * without replicas.
   */
  static List<PendingPartitions> followReports(
      PendingPartitions pendingSet, PartitionCoverage cover, ClusterMap map) {
    int redirectCount = pendingSet.getRedirectCount() + 1;
    List<FencedRun> fencedRuns = new ArrayList<>();
    boolean joinsRuns = map.getFeatureVersion().isAtLeast(FeatureVersion.V6);
    Map<ShardLocation, List<PartitionId>> redirected = new LinkedHashMap<>();
    Map<ShardLocation, ShardLocation> locations = new HashMap<>();
    Function<ShardLocation, ShardLocation> addReplicas =
        location -> addKnownReplicas(location, map);
    for (PartitionCoverage.Report report : cover.reports()) {
      PartitionId partition = report.partition();
      PartitionState state = report.state();
      ShardLocation nextGeneration = state.nextGeneration();
      ShardLocation successor = state.successor();
      PendingPartitions.Fence fence = pendingSet.getFence();
      long fenceEpoch =
          fence == null
              ? ShardTarget.NO_FENCE
              : fence.epoch() + pendingSet.getTarget().partitions().getIndex(partition);
      if (report.covered() && nextGeneration != null) {
        addPartition(
            redirected,
            locations.computeIfAbsent(nextGeneration, addReplicas),
            partition.getSuccessor());
      } else if (fence != null && !state.hasCompletedMove(fenceEpoch)) {
        addRun(
            fencedRuns,
            new FencedRun(
                fence.source(), /* isSource= */ true, fenceEpoch, Lists.newArrayList(partition)),
            joinsRuns);
      } else if (state.phase() == PartitionPhase.FENCED && successor != null) {
        addRun(
            fencedRuns,
            new FencedRun(
                successor, /* isSource= */ false, state.epoch(), Lists.newArrayList(partition)),
            joinsRuns);
      } else if (state.phase() == PartitionPhase.MOVED && successor != null) {
        addPartition(redirected, locations.computeIfAbsent(successor, addReplicas), partition);
      } else {
        addPartition(
            redirected, new ShardLocation(pendingSet.getTarget().shardId(), List.of()), partition);
      }
    }
    List<PendingPartitions> pendingSets = new ArrayList<>();
    for (FencedRun run : fencedRuns) {
      ShardTarget target =
          new ShardTarget(
              run.shard.shardId(),
              PartitionSet.copyOf(run.partitions),
              run.isSource ? run.firstEpoch : ShardTarget.NO_FENCE);
      pendingSets.add(
          run.isSource
              ? new PendingPartitions(target, run.shard.replicas(), null, redirectCount)
              : new PendingPartitions(
                  target,
                  addKnownReplicas(run.shard, map).replicas(),
                  new PendingPartitions.Fence(pendingSet.getLocation(), run.firstEpoch),
                  redirectCount));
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

  /** The batches of several targets interleave, so {@code next} may continue any run. */
  private static void addRun(List<FencedRun> runs, FencedRun next, boolean joinsRuns) {
    for (int index = runs.size() - 1; joinsRuns && index >= 0; index--) {
      if (runs.get(index).isContinuedBy(next)) {
        runs.get(index).partitions.add(next.partitions.getFirst());
        return;
      }
    }
    runs.add(next);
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
