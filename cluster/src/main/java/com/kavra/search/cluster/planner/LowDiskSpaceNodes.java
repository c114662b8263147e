package com.kavra.search.cluster.planner;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ClusterMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The nodes that both receive and give up partitions of a plan, and lack the disk space to receive
 * first. Their outgoing moves need space too, so incoming ones that went first could block them for
 * ever. Used for one run of the planner.
 */
final class LowDiskSpaceNodes {
  /** The files of a partition, and their merges, take up to this multiple of its JSON. */
  static final int DISK_BYTES_PER_SOURCE_BYTE = 2;

  private final ClusterMap map;
  private final SetMultimap<NodeId, ShardId> sourcesByScarceNode = HashMultimap.create();

  LowDiskSpaceNodes(
      ClusterMap map, ReplicaStates states, GenerationSizes sizes, List<PlannedMove> plannedMoves) {
    this.map = map;
    Map<NodeId, Long> incomingBytesByNode = new HashMap<>();
    for (PlannedMove move : plannedMoves) {
      long byteCount =
          move.partitions().stream()
              .mapToLong(partition -> sizes.getMeanPartitionBytes(partition.generation()))
              .sum();
      getHosts(move.target())
          .forEach(host -> incomingBytesByNode.merge(host, byteCount, Long::sum));
      getHosts(move.source()).forEach(host -> sourcesByScarceNode.put(host, move.source()));
    }
    sourcesByScarceNode
        .keySet()
        .removeIf(
            nodeId ->
                DISK_BYTES_PER_SOURCE_BYTE * incomingBytesByNode.getOrDefault(nodeId, 0L)
                    <= Math.max(0, states.getSpareDiskBytes(nodeId)));
  }

  /** Returns the scarce nodes that would hold more after {@code move}. */
  List<NodeId> listFilledNodes(PlannedMove move) {
    return sourcesByScarceNode.isEmpty()
        ? List.of()
        : getHosts(move.target()).stream()
            .filter(
                host ->
                    sourcesByScarceNode.containsKey(host)
                        && !sourcesByScarceNode.containsEntry(host, move.source()))
            .toList();
  }

  /** Returns the scarce nodes that give up the partitions of {@code move}, or keep them. */
  List<NodeId> listSourceNodes(PlannedMove move) {
    return getHosts(move.source()).stream().filter(sourcesByScarceNode::containsKey).toList();
  }

  private List<NodeId> getHosts(ShardId shardId) {
    return map.getShard(shardId).getServingReplicas();
  }
}
