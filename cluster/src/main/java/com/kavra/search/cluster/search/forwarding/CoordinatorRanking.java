package com.kavra.search.cluster.search.forwarding;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.kavra.search.cluster.search.fanout.ReadPlan;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.NodeInfo;
import com.kavra.search.model.cluster.NodeState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The order in which nodes become coordinators of an index. Every node computes the same one from
 * the cluster map, so nodes that choose different numbers of coordinators still share most of them.
 * Each prefix is spread over the zones by their sizes, and evenly over the shards, whose other
 * copies then take over some of a coordinator's queries. Immutable.
 */
final class CoordinatorRanking {
  private final List<NodeInfo> activeNodes;
  private final List<List<NodeId>> replicasByShard;
  private final List<NodeInfo> rankedNodes = new ArrayList<>();

  private static final class Zone {
    private final List<NodeInfo> unrankedNodes = new ArrayList<>();
    private int rankedCount;

    double computeNextShare() {
      return unrankedNodes.isEmpty()
          ? 1
          : (rankedCount + 0.5) / (rankedCount + unrankedNodes.size());
    }
  }

  CoordinatorRanking(ClusterMap map, ReadPlan plan) {
    activeNodes = listActiveNodes(map);
    replicasByShard = listReplicas(plan);
    ListMultimap<NodeId, Integer> shardsByNode = ArrayListMultimap.create();
    for (int shard = 0; shard < replicasByShard.size(); shard++) {
      for (NodeId replica : replicasByShard.get(shard)) {
        shardsByNode.put(replica, shard);
      }
    }
    Map<String, Zone> zones = new TreeMap<>();
    for (NodeInfo node : activeNodes) {
      zones.computeIfAbsent(node.zone(), _ -> new Zone()).unrankedNodes.add(node);
    }
    int[] rankedCountByShard = new int[replicasByShard.size()];
    while (rankedNodes.size() < activeNodes.size()) {
      Zone zone =
          Collections.min(zones.values(), Comparator.comparingDouble(Zone::computeNextShare));
      NodeInfo next =
          Collections.min(
              zone.unrankedNodes,
              Comparator.comparingInt(
                  node -> findHighestCount(shardsByNode.get(node.id()), rankedCountByShard)));
      zone.unrankedNodes.remove(next);
      zone.rankedCount++;
      shardsByNode.get(next.id()).forEach(shard -> rankedCountByShard[shard]++);
      rankedNodes.add(next);
    }
  }

  /** Returns whether {@code map} and {@code plan} would give this ranking. */
  boolean isValidFor(ClusterMap map, ReadPlan plan) {
    return activeNodes.equals(listActiveNodes(map)) && replicasByShard.equals(listReplicas(plan));
  }

  int getNodeCount() {
    return rankedNodes.size();
  }

  /**
   * Returns the coordinator of {@code origin} among the first {@code coordinatorCount} nodes and
   * then its alternate, if there is one, or nothing if {@code origin} is among those nodes. Each
   * coordinator has an equal share of its zone, whose nodes have different alternates.
   */
  List<Coordinator> selectCoordinators(NodeInfo origin, int coordinatorCount) {
    List<Coordinator> coordinators = new ArrayList<>();
    List<Coordinator> zoneCoordinators = new ArrayList<>();
    int rank = 0;
    int rankInZone = 0;
    for (; rank < rankedNodes.size() && !rankedNodes.get(rank).id().equals(origin.id()); rank++) {
      boolean isInZone = rankedNodes.get(rank).zone().equals(origin.zone());
      rankInZone += isInZone ? 1 : 0;
      if (rank < coordinatorCount) {
        coordinators.add(new Coordinator(rankedNodes.get(rank).id(), rank, coordinatorCount));
        if (isInZone) {
          zoneCoordinators.add(coordinators.getLast());
        }
      }
    }
    if (rank < coordinatorCount) {
      return List.of();
    }
    return zoneCoordinators.size() > 1
        ? selectPair(zoneCoordinators, rankInZone)
        : selectPair(coordinators, rank);
  }

  private static List<Coordinator> selectPair(List<Coordinator> coordinators, int originRank) {
    int count = coordinators.size();
    return count == 1
        ? coordinators
        : List.of(
            coordinators.get(originRank % count),
            coordinators.get((originRank + 1 + originRank / count % (count - 1)) % count));
  }

  /** A node without a replica is last, because it has usually just joined and is cold. */
  private static int findHighestCount(List<Integer> shards, int[] countByShard) {
    int highestCount = shards.isEmpty() ? Integer.MAX_VALUE : 0;
    for (int shard : shards) {
      highestCount = Math.max(highestCount, countByShard[shard]);
    }
    return highestCount;
  }

  private static List<NodeInfo> listActiveNodes(ClusterMap map) {
    return map.getNodes().stream()
        .filter(node -> node.state() == NodeState.ACTIVE)
        .sorted(Comparator.comparing(NodeInfo::id))
        .toList();
  }

  private static List<List<NodeId>> listReplicas(ReadPlan plan) {
    return Lists.transform(plan.routes(), ReadPlan.Route::replicas);
  }
}
