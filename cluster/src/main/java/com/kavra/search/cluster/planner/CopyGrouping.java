package com.kavra.search.cluster.planner;

import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.NodeInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Divides all nodes between a given number of replica sets, whose sizes differ by at most one.
 * {@link NodeGrouping} gives each set the configured copies, spread over zones. The other nodes
 * stay with their current set where they can.
 */
final class CopyGrouping {
  private CopyGrouping() {}

  /**
   * Returns at most {@code groupCount} sets of at least {@code minCopyCount} nodes.
   *
   * @param currentSets the replica sets planned so far, voters first, which may name nodes that
   *     have left
   */
  static List<List<NodeId>> planReplicaSets(
      List<NodeInfo> candidates, int minCopyCount, int groupCount, List<List<NodeId>> currentSets) {
    ZoneSpread zones = new ZoneSpread(candidates, minCopyCount);
    List<List<NodeId>> retainedSets = selectDisjointSets(currentSets, zones, groupCount);
    List<List<NodeId>> groups =
        new NodeGrouping(
                candidates,
                minCopyCount,
                retainedSets.stream().map(set -> zones.selectVoters(set, minCopyCount)).toList())
            .planReplicaSets(groupCount).stream().<List<NodeId>>map(ArrayList::new).toList();
    Set<NodeId> freeNodes =
        candidates.stream().map(NodeInfo::id).collect(Collectors.toCollection(LinkedHashSet::new));
    groups.forEach(group -> group.forEach(freeNodes::remove));

    int minSize = candidates.size() / groups.size();
    int largerGroupCount = candidates.size() % groups.size();
    for (List<NodeId> group : groups) {
      int maxSize = largerGroupCount > 0 ? minSize + 1 : minSize;
      List<NodeId> formerNodes =
          retainedSets.stream()
              .filter(set -> group.contains(set.getFirst()))
              .findFirst()
              .orElse(List.of());
      for (NodeId nodeId : formerNodes) {
        if (group.size() < maxSize && freeNodes.remove(nodeId)) {
          group.add(nodeId);
        }
      }
      largerGroupCount -= group.size() > minSize ? 1 : 0;
    }
    // Nodes of one zone are dealt in a row, which spreads each zone over the groups.
    for (NodeId nodeId : freeNodes.stream().sorted(Comparator.comparing(zones::getZone)).toList()) {
      Collections.min(groups, Comparator.comparingInt(List::size)).add(nodeId);
    }
    return groups;
  }

  /**
   * Returns the largest sets that remain when each candidate stays only in the first that has it.
   */
  private static List<List<NodeId>> selectDisjointSets(
      List<List<NodeId>> sets, ZoneSpread zones, int maxCount) {
    Set<NodeId> usedNodes = new HashSet<>();
    List<List<NodeId>> disjointSets = new ArrayList<>();
    for (List<NodeId> set : sets) {
      List<NodeId> unusedNodes =
          set.stream()
              .filter(nodeId -> zones.isCandidate(nodeId) && !usedNodes.contains(nodeId))
              .toList();
      if (usedNodes.addAll(unusedNodes)) {
        disjointSets.add(unusedNodes);
      }
    }
    return disjointSets.stream()
        .sorted(Comparator.comparingInt(set -> -set.size()))
        .limit(maxCount)
        .toList();
  }
}
