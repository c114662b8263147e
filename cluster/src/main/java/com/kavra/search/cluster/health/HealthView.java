package com.kavra.search.cluster.health;

import com.kavra.search.cluster.Health;
import com.kavra.search.cluster.HealthSummary;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.NodeInfo;
import com.kavra.search.model.cluster.NodeState;
import com.kavra.search.model.cluster.ShardInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The state of the cluster as one node sees it.
 *
 * @param degradedNodeCount the nodes with a replica that are warming up, slow or stopping
 * @param unavailableShards those that hold a partition and have no majority
 * @param problems one sentence for each fault, which stays the same while it lasts
 * @param canServe whether a request is as likely to succeed through this node as through any
 * @param isRefusedACopy whether this node lacks the room for a copy that is planned on it
 */
public record HealthView(
    Health health,
    boolean hasController,
    int unreachableNodeCount,
    int degradedNodeCount,
    List<ShardId> unavailableShards,
    List<String> problems,
    boolean canServe,
    boolean isRefusedACopy) {
  static final HealthView STARTING =
      new HealthView(Health.RED, false, 0, 0, List.of(), List.of(), false, false);

  /**
   * @param summary null if no controller answers
   * @param isAbstaining accepts the peers that withhold a vote until a silent voter answers
   * @param localNode the node whose view this is
   * @param awaitedVoters the silent voters for which this node withholds a vote
   */
  static HealthView create(
      ClusterMap map,
      @Nullable HealthSummary summary,
      Predicate<NodeId> isReachable,
      Predicate<NodeId> isAbstaining,
      NodeId localNode,
      List<NodeId> awaitedVoters) {
    if (map.getVersion() == 0) {
      return new HealthView(
          Health.RED,
          false,
          0,
          0,
          List.of(),
          List.of("This node has not joined a cluster"),
          false,
          false);
    }
    List<ShardInfo> shardsInUse =
        map.getShards().stream()
            .filter(
                shard ->
                    map.getRouting(shard.indexId()).getPartitionsByShard().containsKey(shard.id()))
            .toList();
    List<ShardInfo> unavailableShards =
        shardsInUse.stream()
            .filter(
                shard ->
                    summary == null
                        ? !shard.getVoters().stream().allMatch(isReachable)
                            && lacksMajority(shard, isReachable.and(isAbstaining.negate()))
                        : summary.unavailableShards().contains(shard.id()))
            .toList();
    List<NodeInfo> unreachableNodes =
        map.getNodes().stream()
            .filter(node -> node.state() != NodeState.SUPERSEDED && !isReachable.test(node.id()))
            .filter(node -> !map.isDrained(node.id()))
            .toList();
    Health health = summary == null ? Health.RED : summary.health();

    List<String> problems = new ArrayList<>();
    if (health != Health.GREEN) {
      problems.add(
          health == Health.RED
              ? "Cluster health is red"
              : "Cluster health is yellow: a copy is missing, behind, warming up or being restored");
    }
    if (summary == null) {
      problems.add(
          "No controller answers; it needs a majority of "
              + map.getSortedNodeNames(map.getMetadataGroup().voters()));
    }
    boolean isLeaderlessSoleVoter =
        summary == null && map.getMetadataGroup().voters().equals(List.of(localNode));
    if (isLeaderlessSoleVoter) {
      problems.add(
          "This node is the only voter of the metadata group. After a reboot it waits for every node in cluster.seeds, and its log names those that are silent");
    }
    problems.addAll(describeAwaitedVoters(map, awaitedVoters, isReachable));
    unreachableNodes.forEach(
        node -> problems.add("Node [%s] is unreachable".formatted(node.name())));
    if (summary != null) {
      map.getSortedNodeNames(summary.degradedNodes())
          .forEach(
              name -> problems.add("Node [%s] is warming up, slow or stopping".formatted(name)));
      problems.addAll(summary.placementProblems());
    }
    for (ShardInfo shard : unavailableShards) {
      problems.add(
          "Shard %s of index [%s] is unavailable; it needs a majority of %s"
              .formatted(
                  shard.id(),
                  map.getIndex(shard.indexId()).name(),
                  map.getSortedNodeNames(shard.getVoters())));
    }
    for (ShardInfo shard : shardsInUse) {
      if (summary != null && summary.divergentShards().contains(shard.id())) {
        problems.add(
            "The copies of shard %s of index [%s] differ, and no majority agrees, so it gets no new copy and moves no partition; see GET /_kavra/comparisons"
                .formatted(shard.id(), map.getIndex(shard.indexId()).name()));
      }
      if (summary != null && summary.uncomparedShards().contains(shard.id())) {
        problems.add(
            "The comparisons of the copies of shard %s of index [%s] stay incomplete; see GET /_kavra/comparisons"
                .formatted(shard.id(), map.getIndex(shard.indexId()).name()));
      }
    }
    boolean withholdsNeededVote =
        shardsInUse.stream()
            .filter(shard -> shard.getVoters().stream().anyMatch(awaitedVoters::contains))
            .anyMatch(
                shard -> lacksMajority(shard, isReachable.and(node -> !node.equals(localNode))));
    boolean canServe =
        summary == null
            ? unavailableShards.isEmpty() && !withholdsNeededVote && !isLeaderlessSoleVoter
            : unavailableShards.isEmpty() || unavailableShards.size() < shardsInUse.size();
    return new HealthView(
        health,
        summary != null,
        unreachableNodes.size(),
        summary == null ? 0 : summary.degradedNodes().size(),
        unavailableShards.stream().map(ShardInfo::id).toList(),
        problems,
        canServe,
        summary != null && summary.refusedJoiners().contains(localNode));
  }

  /** A reachable voter gives no log position only while its log is not open. */
  private static List<String> describeAwaitedVoters(
      ClusterMap map, List<NodeId> awaitedVoters, Predicate<NodeId> isReachable) {
    String prefix =
        "This node cannot prove its disk current, as after a reboot, and withholds its vote until ";
    List<NodeId> silentVoters = awaitedVoters.stream().filter(isReachable.negate()).toList();
    List<NodeId> runningVoters = awaitedVoters.stream().filter(isReachable).toList();
    List<String> problems = new ArrayList<>();
    if (!silentVoters.isEmpty()) {
      problems.add(
          prefix
              + "%s answer; if they are lost, run kavra recover"
                  .formatted(map.getSortedNodeNames(silentVoters)));
    }
    if (!runningVoters.isEmpty()) {
      problems.add(
          prefix
              + "the running nodes %s can open their replicas; their logs name any read error or full disk"
                  .formatted(map.getSortedNodeNames(runningVoters)));
    }
    return problems;
  }

  private static boolean lacksMajority(ShardInfo shard, Predicate<NodeId> isVoting) {
    return shard.getVoters().stream().filter(isVoting).count() <= shard.getVoters().size() / 2;
  }
}
