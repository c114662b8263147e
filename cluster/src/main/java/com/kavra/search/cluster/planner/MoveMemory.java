package com.kavra.search.cluster.planner;

import com.kavra.search.cluster.shard.ShardService;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.MoveInfo;
import com.kavra.search.model.cluster.ShardInfo;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The column memory that moves take on the voters of their targets. Used for one run of the
 * planner.
 */
final class MoveMemory {
  /** Above the share at which nodes merge away the columns of partitions that have left. */
  private static final double MAX_SHARE_AFTER_MOVE = 0.95;

  /**
   * Until its merge, an imported partition is a segment of its own, with more heap than its share
   * of the source. The reports show the real size only after the move.
   */
  private static final int IMPORT_OVERHEAD_FACTOR = 2;

  private final ClusterMap map;
  private final ColumnUsage usage;
  private final GenerationSizes sizes;
  private final Map<ShardId, Long> sourceBytesByShard = new HashMap<>();
  private final Map<NodeId, Long> incomingBytesByNode = new HashMap<>();

  /** What each node gains or loses until the planned layout is reached. */
  private final Map<NodeId, Long> plannedGrowthByNode = new HashMap<>();

  MoveMemory(
      ClusterMap map, ColumnUsage usage, GenerationSizes sizes, List<PlannedMove> plannedMoves) {
    this.map = map;
    this.usage = usage;
    this.sizes = sizes;
    for (ShardInfo shard : map.getShards()) {
      long byteCount = usage.getGroupBytes(ShardService.toGroupId(shard.id()));
      addBytes(plannedGrowthByNode, shard.membership().getHosts(), -byteCount);
      addBytes(plannedGrowthByNode, shard.getPlannedHosts(), byteCount);
    }
    plannedMoves.forEach(this::addPlannedGrowth);
    for (MoveInfo move : map.getMoves()) {
      PlannedMove running =
          new PlannedMove(List.of(move.partition()), move.source(), move.target());
      addPlannedGrowth(running);
      if (move.failure() == null) {
        addRunningMove(running);
      }
    }
  }

  void addRunningMove(PlannedMove move) {
    addBytes(incomingBytesByNode, map.getShard(move.target()).getVoters(), estimateBytes(move));
  }

  /** Returns the voters of the target that lack the room for {@code move} beside running moves. */
  List<NodeId> listFullVoters(PlannedMove move) {
    long byteCount = estimateBytes(move);
    return map.getShard(move.target()).getVoters().stream()
        .filter(
            voter ->
                byteCount > 0
                    && usage.computeShare(
                            voter,
                            IMPORT_OVERHEAD_FACTOR
                                * (incomingBytesByNode.getOrDefault(voter, 0L) + byteCount))
                        > MAX_SHARE_AFTER_MOVE)
        .toList();
  }

  /**
   * Returns the full voters that forbid {@code move} even as the only one: it or the planned layout
   * would take them to their limit. A voter that also holds the source gets the memory back.
   */
  List<NodeId> listBlockingVoters(PlannedMove move) {
    return listFullVoters(move).stream()
        .filter(
            voter ->
                !map.getShard(move.source()).getServingReplicas().contains(voter)
                    && usage.computeShare(
                            voter,
                            Math.max(
                                estimateBytes(move), plannedGrowthByNode.getOrDefault(voter, 0L)))
                        >= 1)
        .toList();
  }

  /**
   * Returns the share of its limit that the fullest voter of the target uses after {@code move}.
   */
  double computeHighestShare(PlannedMove move) {
    return map.getShard(move.target()).getVoters().stream()
        .mapToDouble(voter -> usage.computeShare(voter, estimateBytes(move)))
        .max()
        .orElse(0);
  }

  private void addPlannedGrowth(PlannedMove move) {
    long byteCount = estimateBytes(move);
    addBytes(plannedGrowthByNode, map.getShard(move.source()).getPlannedHosts(), -byteCount);
    addBytes(plannedGrowthByNode, map.getShard(move.target()).getPlannedHosts(), byteCount);
  }

  /** Assumes that the columns of the source are distributed like its JSON. */
  private long estimateBytes(PlannedMove move) {
    long sourceBytes =
        sourceBytesByShard.computeIfAbsent(
            move.source(),
            source ->
                sumWeights(
                    map.getRouting(map.getShard(source).indexId())
                        .getPartitionsByShard()
                        .getOrDefault(source, List.of())));
    return (long)
        ((double) usage.getGroupBytes(ShardService.toGroupId(move.source()))
            * (double) sumWeights(move.partitions())
            / (double) Math.max(1, sourceBytes));
  }

  private long sumWeights(List<PartitionId> partitions) {
    return partitions.stream()
        .mapToLong(partition -> Math.max(1, sizes.getMeanPartitionBytes(partition.generation())))
        .sum();
  }

  private static void addBytes(Map<NodeId, Long> bytesByNode, List<NodeId> nodes, long byteCount) {
    nodes.forEach(nodeId -> bytesByNode.merge(nodeId, byteCount, Long::sum));
  }
}
