package com.kavra.search.cluster.planner;

import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.NodeInfo;
import com.kavra.search.model.cluster.NodeState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Decides which nodes a plan may put replicas on. */
final class CandidateNodes {
  private CandidateNodes() {}

  /**
   * Returns the active nodes. If they are fewer than {@code copyCount}, lost nodes make up the
   * number, because a failure must not lower the number of copies.
   */
  static List<NodeInfo> selectCandidates(ClusterMap map, int copyCount) {
    List<NodeInfo> candidates = new ArrayList<>();
    map.getNodes().stream()
        .filter(node -> node.state() == NodeState.ACTIVE)
        .forEach(candidates::add);
    map.getNodes().stream()
        .filter(node -> node.state() == NodeState.LOST)
        .sorted(Comparator.comparing(node -> !map.hostsAnyReplica(node.id())))
        .limit(Math.max(0, copyCount - candidates.size()))
        .forEach(candidates::add);
    return candidates;
  }
}
