package com.kavra.search.cluster.planner;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.NodeInfo;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Packs nodes into disjoint groups of {@code copyCount}, each of which is one replica set, so that
 * a search needs one node from each group.
 *
 * <p>If {@code maxSetCount} allows it, nodes that are left over join the last group. That group of
 * n nodes gets n replica sets, each a run of consecutive nodes in a ring, so that its nodes can
 * hold as much as the others. Nodes that share shards today stay together where they can, since
 * separating them costs a copy. Used once.
 */
final class NodeGrouping {
  private final int copyCount;
  private final List<NodeId> candidates;
  private final ZoneSpread zones;
  private final List<List<NodeId>> currentSets;

  /** Groups that are complete or short of nodes, largest first. Each seeds a new group. */
  private final Deque<List<NodeId>> seeds = new ArrayDeque<>();

  /** Nodes in no group, by zone. */
  private final Map<String, Deque<NodeId>> freeNodes = new LinkedHashMap<>();

  /** The nodes of today's ring, which is taken apart last. */
  private final List<NodeId> ringNodes = new ArrayList<>();

  /**
   * Prepares a grouping.
   *
   * @param candidates in order of preference, for when not all of them are needed
   * @param currentSets the replica sets planned so far, which may name nodes that have left
   */
  NodeGrouping(List<NodeInfo> candidates, int copyCount, List<List<NodeId>> currentSets) {
    this.copyCount = copyCount;
    this.candidates = candidates.stream().map(NodeInfo::id).toList();
    this.zones = new ZoneSpread(candidates, copyCount);
    this.currentSets =
        currentSets.stream()
            .map(set -> set.stream().filter(zones::isCandidate).toList())
            .filter(set -> !set.isEmpty())
            .distinct()
            .toList();
    classifyNodes();
  }

  /** Returns between 1 and {@code maxSetCount} replica sets. */
  List<List<NodeId>> planReplicaSets(int maxSetCount) {
    int groupCount = candidates.size() / copyCount;
    int ungroupedNodeCount = candidates.size() % copyCount;
    boolean hasRing =
        ungroupedNodeCount > 0 && groupCount - 1 + copyCount + ungroupedNodeCount <= maxSetCount;
    int plainGroupCount = hasRing ? groupCount - 1 : Math.min(groupCount, maxSetCount);
    List<List<NodeId>> sets = new ArrayList<>();
    while (sets.size() < plainGroupCount) {
      sets.add(takeGroup());
    }
    if (hasRing) {
      sets.addAll(planRing());
    }
    return enforceZoneSpread(sets);
  }

  private void classifyNodes() {
    Set<NodeId> groupedNodes = new HashSet<>();
    List<List<NodeId>> plainGroups = new ArrayList<>();
    for (List<NodeId> component : findConnectedNodes()) {
      List<NodeId> retained = component;
      if (component.size() > copyCount) {
        ringNodes.addAll(component);
      } else {
        retained = zones.selectVoters(component, copyCount);
        plainGroups.add(retained);
      }
      groupedNodes.addAll(retained);
    }
    plainGroups.sort(Comparator.comparingInt(group -> -group.size()));
    seeds.addAll(plainGroups);
    candidates.stream().filter(nodeId -> !groupedNodes.contains(nodeId)).forEach(this::addFreeNode);
  }

  /** Returns the classes of nodes that are linked by sharing a replica set. */
  private List<List<NodeId>> findConnectedNodes() {
    List<Set<NodeId>> components = new ArrayList<>();
    for (List<NodeId> set : currentSets) {
      Set<NodeId> merged = new LinkedHashSet<>();
      for (Iterator<Set<NodeId>> iterator = components.iterator(); iterator.hasNext(); ) {
        Set<NodeId> component = iterator.next();
        if (!Collections.disjoint(component, set)) {
          merged.addAll(component);
          iterator.remove();
        }
      }
      merged.addAll(set);
      components.add(merged);
    }
    return components.stream().map(List::copyOf).toList();
  }

  private void addFreeNode(NodeId nodeId) {
    freeNodes.computeIfAbsent(zones.getZone(nodeId), _ -> new ArrayDeque<>()).add(nodeId);
  }

  private List<NodeId> takeGroup() {
    List<NodeId> group = new ArrayList<>();
    if (!seeds.isEmpty()) {
      group.addAll(seeds.removeFirst());
    } else if (countFreeNodes() < copyCount) {
      group.addAll(zones.selectVoters(ringNodes, copyCount));
      ringNodes.removeAll(group);
    }
    while (group.size() < copyCount) {
      NodeId nodeId = takeNode(candidate -> zones.canAdd(group, candidate));
      group.add(nodeId != null ? nodeId : requireNonNull(takeNode(_ -> true)));
    }
    return group;
  }

  private int countFreeNodes() {
    return freeNodes.values().stream().mapToInt(Deque::size).sum();
  }

  /** Takes the acceptable node that is cheapest to regroup, or returns null if there is none. */
  private @Nullable NodeId takeNode(Predicate<NodeId> isAcceptable) {
    Optional<Deque<NodeId>> largestZone =
        freeNodes.values().stream()
            .filter(zoneNodes -> !zoneNodes.isEmpty() && isAcceptable.test(zoneNodes.getFirst()))
            .max(Comparator.comparingInt(Deque::size));
    if (largestZone.isPresent()) {
      return largestZone.get().removeFirst();
    }
    List<List<NodeId>> donors = new ArrayList<>(seeds.reversed());
    int partialSeedCount = (int) seeds.stream().filter(seed -> seed.size() < copyCount).count();
    donors.add(partialSeedCount, ringNodes);
    for (List<NodeId> donor : donors) {
      for (NodeId nodeId : donor.reversed()) {
        if (isAcceptable.test(nodeId)) {
          donor.remove(nodeId);
          seeds.removeIf(List::isEmpty);
          return nodeId;
        }
      }
    }
    return null;
  }

  private List<List<NodeId>> planRing() {
    List<NodeId> ring = new ArrayList<>(ringNodes);
    seeds.forEach(ring::addAll);
    freeNodes.values().forEach(ring::addAll);
    List<NodeId> addedNodes = ring.subList(ringNodes.size(), ring.size());
    List<List<NodeId>> existingSets = currentSets.stream().filter(ringNodes::containsAll).toList();
    if (existingSets.size() == ring.size() && addedNodes.size() <= 1) {
      // The same ring as today, in which a new node takes the position of a node that has left.
      List<List<NodeId>> repairedSets =
          existingSets.stream()
              .map(set -> zones.selectVoters(Iterables.concat(set, addedNodes), copyCount))
              .toList();
      if (ring.stream()
          .allMatch(
              nodeId ->
                  repairedSets.stream().filter(set -> set.contains(nodeId)).count() == copyCount)) {
        return repairedSets;
      }
    }
    List<List<NodeId>> sets = new ArrayList<>();
    for (int start = 0; start < ring.size(); start++) {
      List<NodeId> rotated = new ArrayList<>(ring);
      Collections.rotate(rotated, -start);
      sets.add(zones.selectVoters(rotated, copyCount));
    }
    return sets;
  }

  /**
   * Replaces voters that crowd a zone by the least used nodes of other zones. With zones of unequal
   * size this leaves nodes unevenly loaded: surviving the loss of a zone comes first.
   */
  private List<List<NodeId>> enforceZoneSpread(List<List<NodeId>> sets) {
    Map<NodeId, Integer> useCounts = new HashMap<>();
    sets.forEach(set -> set.forEach(nodeId -> useCounts.merge(nodeId, 1, Integer::sum)));
    List<List<NodeId>> spreadSets = new ArrayList<>();
    for (List<NodeId> set : sets) {
      List<NodeId> voters = zones.selectVoters(set, copyCount);
      if (voters.size() < copyCount) {
        List<NodeId> leastUsedFirst =
            candidates.stream()
                .sorted(Comparator.comparingInt(nodeId -> useCounts.getOrDefault(nodeId, 0)))
                .toList();
        voters = zones.selectVoters(Iterables.concat(voters, leastUsedFirst), copyCount);
        voters.forEach(
            nodeId -> useCounts.merge(nodeId, set.contains(nodeId) ? 0 : 1, Integer::sum));
      }
      spreadSets.add(voters.stream().sorted().toList());
    }
    return spreadSets.stream().distinct().toList();
  }
}
