package com.kavra.search.simulation.check;

import com.google.common.collect.Maps;
import com.kavra.search.cluster.Health;
import com.kavra.search.cluster.HealthSummary;
import com.kavra.search.cluster.metadata.MetadataReplica;
import com.kavra.search.cluster.shard.ShardService;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.NodeState;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.cluster.ShardState;
import com.kavra.search.replication.GroupId;
import com.kavra.search.replication.ReplicatedGroup;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Green health means that the metadata group, and each shard that owns or receives a partition, has
 * all its copies, and that each is open, current, linked to its leader and on a disk that answers.
 *
 * <p>It reads the controller's periodic summary, because a status request would add a poll.
 */
final class GreenHealthChecker extends Checker {
  /** A poll interval, a poll that is in flight, and one that times out. */
  private static final Duration MISSING_COPY_DETECTION_TIME = Duration.ofSeconds(6);

  /** Two lag windows of 5 s, and a poll that times out. */
  private static final Duration LAG_DETECTION_TIME = Duration.ofSeconds(15);

  /** For each defect that has lasted until now, the time from which health must not be green. */
  private Map<Defect, Long> deadlinesByDefect = Map.of();

  /** For each copy, the index that its group had applied when the copy was last current. */
  private final Map<Defect, Long> requiredIndexes = new HashMap<>();

  /** {@code node} is null for a defect of the whole group. */
  private record Defect(GroupId group, NodeId node, String description, Duration detectionTime) {}

  GreenHealthChecker(SimulatedCluster cluster) {
    super("Health", cluster);
  }

  @Override
  void checkState() {
    SimulatedNode controller =
        cluster.findController().filter(SimulatedNode::isRunning).orElse(null);
    Map<Defect, Long> deadlines = new LinkedHashMap<>();
    for (Defect defect :
        controller == null ? List.<Defect>of() : findDefects(controller.getMap())) {
      deadlines.put(
          defect,
          deadlinesByDefect.getOrDefault(defect, getNowNanos() + defect.detectionTime().toNanos()));
    }
    deadlinesByDefect = deadlines;
    Set<Defect> overdueDefects =
        Set.copyOf(Maps.filterValues(deadlines, deadline -> deadline < getNowNanos()).keySet());
    if (!overdueDefects.isEmpty()) {
      controller
          .getClusterNode()
          .getEnvironment()
          .transport()
          .send(controller.getId(), HealthSummary.REQUEST, true, Duration.ofSeconds(1))
          .thenAccept(
              summary ->
                  check(
                      summary.health() != Health.GREEN
                          || Collections.disjoint(overdueDefects, findDefects(controller.getMap())),
                      "health is green despite %s",
                      overdueDefects));
    }
  }

  private List<Defect> findDefects(ClusterMap map) {
    List<Defect> defects = new ArrayList<>();
    long activeNodeCount =
        map.getNodes().stream().filter(node -> node.state() == NodeState.ACTIVE).count();
    // The metadata group must survive as many failures as any index does.
    int mostVoters =
        map.getIndices().stream().mapToInt(IndexMetadata::getVoterCount).max().orElse(1);
    long toleratedFailureCount = (Math.min(mostVoters, activeNodeCount) - 1) / 2;
    addDefects(
        MetadataReplica.GROUP_ID,
        map.getMetadataGroup().voters(),
        Math.max(Math.min(3, activeNodeCount), 2 * toleratedFailureCount + 1),
        defects);
    for (ShardInfo shard : map.getShards()) {
      if (map.getRouting(shard.indexId()).getPartitionsByShard().containsKey(shard.id())
          || map.getMoves().stream().anyMatch(move -> move.target().equals(shard.id()))) {
        IndexMetadata index = map.getIndex(shard.indexId());
        addDefects(
            ShardService.toGroupId(shard.id()),
            shard.getServingReplicas(),
            shard.state() == ShardState.DRAINING ? index.getVoterCount() : index.getCopyCount(),
            defects);
      }
    }
    return defects;
  }

  private void addDefects(
      GroupId group, List<NodeId> hosts, long expectedCount, List<Defect> defects) {
    Map<SimulatedNode, ReplicatedGroup<?>> copies = new LinkedHashMap<>();
    for (SimulatedNode node : cluster.getNodes()) {
      ReplicatedGroup<?> copy =
          node.isRunning() && hosts.contains(node.getId())
              ? node.getClusterNode().findGroup(group)
              : null;
      if (copy != null && copy.getStatus().failure() == null && copy.getStatus().isRecovered()) {
        copies.put(node, copy);
      }
    }
    for (NodeId host : hosts) {
      if (copies.keySet().stream().noneMatch(node -> node.getId().equals(host))) {
        defects.add(new Defect(group, host, "it does not serve", MISSING_COPY_DETECTION_TIME));
      }
    }
    if (hosts.size() < expectedCount) {
      defects.add(new Defect(group, null, "a copy is missing", MISSING_COPY_DETECTION_TIME));
    }
    long highestIndex =
        copies.values().stream().mapToLong(ReplicatedGroup::getAppliedIndex).max().orElse(0);
    Set<SimulatedNode> leaders =
        Maps.filterValues(copies, copy -> copy.getStatus().isLeader()).keySet();
    copies.forEach(
        (node, copy) -> {
          Defect lag = new Defect(group, node.getId(), "it lags", LAG_DETECTION_TIME);
          if (copy.getAppliedIndex() < requiredIndexes.getOrDefault(lag, 0L)) {
            defects.add(lag);
          } else {
            requiredIndexes.put(lag, highestIndex);
          }
          if (node.getProcess().isDiskBlocked()) {
            defects.add(new Defect(group, node.getId(), "its disk hangs", LAG_DETECTION_TIME));
          }
          if (leaders.stream().allMatch(leader -> isLinkCut(leader, node))) {
            defects.add(
                new Defect(group, node.getId(), "it reaches no leader", LAG_DETECTION_TIME));
          }
        });
  }

  private boolean isLinkCut(SimulatedNode first, SimulatedNode second) {
    return !first.equals(second)
        && (cluster.getNetwork().isCut(first.getName(), second.getName())
            || cluster.getNetwork().isCut(second.getName(), first.getName()));
  }
}
