package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.model.NodeId;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.MoveInfo;
import com.kavra.search.model.cluster.NodeInfo;
import com.kavra.search.model.cluster.NodeState;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Checks that no step of the controller reduces the zones or the usable voters of a shard or of a
 * moved partition, or takes a node to its column limit. Clients must add no document meanwhile.
 */
final class PlacementStepChecker {
  private static final int VOTER_COUNT = 3;

  /** A voter with one of these may still be current and in contact with its leader. */
  private static final Set<LastingFault> PARTIAL_FAULTS =
      Set.of(
          LastingFault.CUT_FROM_ONE_NODE,
          LastingFault.CUT_FROM_OTHER_SHARD,
          LastingFault.SLOW_DISK);

  private final SimulatedCluster cluster;
  private final Supplier<String> description;
  private final Set<NodeId> faultyNodes = new HashSet<>();
  private final Set<NodeId> unusableNodes = new HashSet<>();

  /** The far ends of the links that a fault has cut. */
  private final Set<NodeId> cutNodes = new HashSet<>();

  /** A copy may leave these for another zone, because they refuse writes. */
  private final Set<NodeId> fullNodes = new HashSet<>();

  /** The planner cannot have known of a fault when it started these. */
  private long firstMoveIdAfterFault;

  private ClusterMap previous;

  PlacementStepChecker(SimulatedCluster cluster, Supplier<String> description) {
    this.cluster = cluster;
    this.description = description;
    previous = cluster.getNewestMap();
  }

  /** Excuses the steps that {@code node} causes, and those that are already running. */
  void recordFault(SimulatedNode node, LastingFault fault) {
    if (!PARTIAL_FAULTS.contains(fault)) {
      unusableNodes.add(node.getId());
    }
    faultyNodes.add(node.getId());
    firstMoveIdAfterFault = Long.MAX_VALUE;
  }

  void recordCutLinks(List<SimulatedNode> farEnds) {
    farEnds.forEach(node -> cutNodes.add(node.getId()));
  }

  /** Call once the controller has had the time to detect the recorded faults. */
  void recordDetection() {
    firstMoveIdAfterFault = cluster.getNewestMap().getNextOperationId();
  }

  void recordEndOfFaults() {
    unusableNodes.clear();
  }

  void recordFullDisk(SimulatedNode node) {
    fullNodes.add(node.getId());
  }

  void checkNewestMap() {
    ClusterMap next = cluster.getNewestMap();
    if (next.getVersion() == previous.getVersion()) {
      return;
    }
    for (ShardInfo before : previous.getShards()) {
      ShardInfo after = next.findShard(before.id());
      if (after != null && previous.isInUse(before) && next.isInUse(after)) {
        checkCopies(next, before, after);
      }
    }
    for (MoveInfo move : previous.getMoves()) {
      Map<ShardId, List<PartitionId>> owned =
          next.getRouting(move.indexId()).getPartitionsByShard();
      if (move.id() >= firstMoveIdAfterFault
          && next.findMove(move.id()) == null
          && owned.getOrDefault(move.target(), List.of()).contains(move.partition())) {
        checkCopies(next, next.getShard(move.source()), next.getShard(move.target()));
      }
    }
    for (SimulatedNode node : cluster.getNodes()) {
      if (node.isRunning()
          && !isMovingWithin(previous, node.getId())
          && !isMovingWithin(next, node.getId())) {
        assertThat(node.getEngines().getLimitedColumnBytes())
            .as(() -> "columns of " + node + ": " + description.get())
            .isLessThan(node.getEngines().getColumnLimitBytes());
      }
    }
    previous = next;
  }

  /**
   * A node holds a partition twice while that moves between two of its shards. The planner allows
   * one such move past the limit, because a full cluster could otherwise not grow.
   */
  private static boolean isMovingWithin(ClusterMap map, NodeId nodeId) {
    return map.getMoves().stream()
        .anyMatch(
            move ->
                Stream.of(move.source(), move.target())
                    .allMatch(shard -> map.getShard(shard).getVoters().contains(nodeId)));
  }

  private void checkCopies(ClusterMap map, ShardInfo before, ShardInfo after) {
    if (before.getVoters().equals(after.getVoters())) {
      return;
    }
    Supplier<String> step =
        () ->
            "from shard %s on %s to shard %s on %s: %s"
                .formatted(
                    before.id(),
                    map.getSortedNodeNames(before.getVoters()),
                    after.id(),
                    map.getSortedNodeNames(after.getVoters()),
                    description.get());
    // The controller cannot tell a node that is cut only from itself from one that has failed.
    List<NodeId> intactVoters =
        omitNodes(omitNodes(before.getVoters(), faultyNodes), fullNodes).stream()
            .filter(voter -> !cutNodes.contains(voter) || !isLost(map, voter))
            .toList();
    // A node that has just joined was usable then, or was chosen before its fault.
    Set<NodeId> unusableVoters = new HashSet<>(unusableNodes);
    unusableVoters.retainAll(before.getVoters());
    assertThat(omitNodes(after.getVoters(), unusableVoters).size())
        .as(() -> "usable voters " + step.get())
        .isGreaterThanOrEqualTo(Math.min(VOTER_COUNT, intactVoters.size()));
    assertThat(countZones(map, after.getVoters()))
        .as(() -> "zones " + step.get())
        .isGreaterThanOrEqualTo(
            Math.min(countZones(map, intactVoters), countZones(map, after.plannedVoters())));
  }

  private static boolean isLost(ClusterMap map, NodeId nodeId) {
    NodeInfo node = map.findNode(nodeId);
    return node != null && node.state() == NodeState.LOST;
  }

  private static List<NodeId> omitNodes(List<NodeId> nodes, Set<NodeId> omitted) {
    return nodes.stream().filter(node -> !omitted.contains(node)).toList();
  }

  static long countZones(ClusterMap map, List<NodeId> voters) {
    return voters.stream()
        .map(map::findNode)
        .filter(Objects::nonNull)
        .map(NodeInfo::zone)
        .distinct()
        .count();
  }
}
