package com.kavra.search.cluster.controller;

import com.kavra.search.cluster.membership.ReplicaReport;
import com.kavra.search.cluster.membership.ReplicaReport.GenerationLoad;
import com.kavra.search.cluster.planner.GenerationSizes;
import com.kavra.search.cluster.planner.SearchReplicaPlanner;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.replication.GroupId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The latest report of each node. Soft state: a new controller rebuilds it within one poll.
 * Confined to the control executor.
 */
final class LoadReports implements SearchReplicaPlanner.ReplicaStates {
  private final Map<NodeId, Map<ShardId, ReplicaReport>> reportsByNode = new HashMap<>();
  private final Map<NodeId, List<GroupId>> unusableReplicasByNode = new HashMap<>();

  /** The highest applied index of each shard at the last two calls of {@link #advanceLagWindow}. */
  private Map<ShardId, Long> recentAppliedIndexes = Map.of();

  private Map<ShardId, Long> requiredAppliedIndexes = Map.of();

  /**
   * For each node that has missed a poll and not caught up since, the indexes that it must reach.
   */
  private final Map<NodeId, Map<ShardId, Long>> catchUpIndexesByNode = new HashMap<>();

  /**
   * Forgets the reports of a node. It is degraded until it is at most one poll behind the others.
   */
  void recordMissedPoll(NodeId nodeId) {
    removeReports(nodeId);
    catchUpIndexesByNode.put(nodeId, Map.of());
  }

  void putReports(NodeId nodeId, List<ReplicaReport> reports, List<GroupId> unusableReplicas) {
    boolean isFirstReport = !reportsByNode.containsKey(nodeId);
    catchUpIndexesByNode.computeIfPresent(
        nodeId,
        (_, indexes) ->
            isFirstReport || !reports.stream().allMatch(report -> hasReached(report, indexes))
                ? computeHighestAppliedIndexes()
                : null);
    unusableReplicasByNode.put(nodeId, unusableReplicas);
    reportsByNode.put(
        nodeId,
        reports.stream().collect(Collectors.toMap(ReplicaReport::shardId, report -> report)));
  }

  void removeReports(NodeId nodeId) {
    catchUpIndexesByNode.remove(nodeId);
    reportsByNode.remove(nodeId);
    unusableReplicasByNode.remove(nodeId);
  }

  /** From now on, a replica lags if it lacks what some replica had applied at the previous call. */
  void advanceLagWindow() {
    requiredAppliedIndexes = recentAppliedIndexes;
    recentAppliedIndexes = computeHighestAppliedIndexes();
  }

  private static boolean hasReached(ReplicaReport report, Map<ShardId, Long> indexes) {
    return report.appliedIndex() >= indexes.getOrDefault(report.shardId(), 0L);
  }

  private Map<ShardId, Long> computeHighestAppliedIndexes() {
    return reportsByNode.values().stream()
        .flatMap(reports -> reports.values().stream())
        .collect(Collectors.toMap(ReplicaReport::shardId, ReplicaReport::appliedIndex, Math::max));
  }

  /** Returns the leader of {@code shard} that some host reported for the highest term, if any. */
  @Nullable NodeId findLeader(ShardInfo shard) {
    NodeId leader = null;
    long highestTerm = -1;
    for (NodeId host : shard.membership().getHosts()) {
      ReplicaReport report = findReport(host, shard.id());
      if (report != null
          && report.leader() != null
          && shard.membership().isHostedBy(report.leader())
          && report.term() > highestTerm) {
        leader = report.leader();
        highestTerm = report.term();
      }
    }
    return leader;
  }

  /** Returns whether a replica answers polls, is serving, and does not lag. */
  @Override
  public boolean isActive(NodeId nodeId, ShardId shardId) {
    ReplicaReport report = findReport(nodeId, shardId);
    return report != null && report.serving() && hasReached(report, requiredAppliedIndexes);
  }

  List<NodeId> getActiveVoters(ShardInfo shard) {
    return shard.getVoters().stream().filter(voter -> isActive(voter, shard.id())).toList();
  }

  List<NodeId> getActiveReplicas(ShardInfo shard) {
    return shard.getServingReplicas().stream().filter(host -> isActive(host, shard.id())).toList();
  }

  /**
   * Returns whether {@code shard} has a leader and may have an active majority. A voter that the
   * controller cannot poll counts, because a leader without a majority steps down.
   */
  boolean isAvailable(ShardInfo shard) {
    return findLeader(shard) != null
        && shard.getVoters().stream()
                .filter(voter -> isActive(voter, shard.id()) || !reportsByNode.containsKey(voter))
                .count()
            > shard.getVoters().size() / 2;
  }

  /** Covers the metadata group too, which has no other part in the health of the cluster. */
  boolean hasUnusableReplica() {
    return unusableReplicasByNode.values().stream().anyMatch(groups -> !groups.isEmpty());
  }

  boolean hasDegradedReplica(ShardInfo shard) {
    return shard.getServingReplicas().stream()
        .anyMatch(
            host -> {
              ReplicaReport report = findReport(host, shard.id());
              return report != null
                  && (report.degraded()
                      || !hasReached(report, catchUpIndexesByNode.getOrDefault(host, Map.of())));
            });
  }

  /** Returns whether the node holds a replica that must be deleted and copied again. */
  @Override
  public boolean needsReplacement(NodeId nodeId, GroupId groupId) {
    return unusableReplicasByNode.getOrDefault(nodeId, List.of()).contains(groupId);
  }

  /** Returns the loads reported by the most advanced replica of {@code shard}. */
  List<GenerationLoad> getShardLoads(ShardInfo shard) {
    return findLatestReport(shard).map(ReplicaReport::generations).orElse(List.of());
  }

  /** Counts every write that was acknowledged before a majority of the voters was polled. */
  long getDocumentCount(ShardInfo shard) {
    return findLatestReport(shard).map(ReplicaReport::documentCount).orElse(0L);
  }

  /**
   * Returns the load of each generation of an index. A moving partition may count twice or not at
   * all.
   */
  Map<Integer, GenerationLoad> getGenerationLoads(ClusterMap map, IndexId indexId) {
    return map.getShards(indexId).stream()
        .flatMap(shard -> getShardLoads(shard).stream())
        .collect(Collectors.toMap(GenerationLoad::generation, load -> load, GenerationLoad::add));
  }

  GenerationSizes getGenerationSizes(ClusterMap map, IndexId indexId) {
    Map<Integer, GenerationLoad> loads = getGenerationLoads(map, indexId);
    return generation -> {
      GenerationLoad load = loads.get(generation);
      return load == null ? 0 : load.sizeBytes() / load.partitionCount();
    };
  }

  private Optional<ReplicaReport> findLatestReport(ShardInfo shard) {
    return shard.getVoters().stream()
        .map(voter -> findReport(voter, shard.id()))
        .filter(Objects::nonNull)
        .max(Comparator.comparingLong(ReplicaReport::appliedIndex));
  }

  private @Nullable ReplicaReport findReport(NodeId nodeId, ShardId shardId) {
    return reportsByNode.getOrDefault(nodeId, Map.of()).get(shardId);
  }
}
