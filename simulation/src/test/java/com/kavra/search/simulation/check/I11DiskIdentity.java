package com.kavra.search.simulation.check;

import com.google.common.base.Throwables;
import com.kavra.search.cluster.shard.ShardReplica;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.replication.GroupId;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * I11: a node with an emptied, rolled-back or damaged disk opens no affected log under its old id,
 * and founds no cluster. No replica stops unless its disk is full.
 *
 * <p>A group that has gained a member since the loss is exempt. That member remembers nothing of
 * the disk and may vouch for it, which is safe: it has copied everything that was committed before.
 */
final class I11DiskIdentity extends Checker {
  private final Map<NodeId, Predicate<GroupId>> lostGroupsByNode = new HashMap<>();
  private final long clusterId;

  I11DiskIdentity(SimulatedCluster cluster) {
    super("I11", cluster);
    clusterId = cluster.getNewestMap().getClusterId();
  }

  @Override
  public void onDiskLost(SimulatedNode node, Predicate<GroupId> isLost) {
    ClusterMap mapAtLoss = cluster.getNewestMap();
    lostGroupsByNode.put(
        node.getId(),
        group ->
            isLost.test(group)
                && getHosts(mapAtLoss, group).containsAll(getHosts(node.getMap(), group)));
  }

  @Override
  public void onLogOpened(SimulatedNode node, GroupId group) {
    check(
        !lostGroupsByNode.getOrDefault(node.getId(), _ -> false).test(group),
        "%s opened %s under the id of its lost disk",
        node,
        group);
    check(
        node.getMap().getClusterId() == clusterId, "%s opened %s in another cluster", node, group);
  }

  @Override
  void checkState() {
    for (SimulatedNode node : cluster.getNodes()) {
      for (ShardReplica replica : node.getReplicas()) {
        Throwable failure = replica.getGroup().getStatus().failure();
        check(
            failure == null || isCausedByIo(failure),
            "shard %s on %s has stopped: %s",
            replica.getShardId(),
            node,
            failure);
      }
    }
  }

  private static boolean isCausedByIo(Throwable failure) {
    return Throwables.getCausalChain(failure).stream().anyMatch(IOException.class::isInstance);
  }

  private static List<NodeId> getHosts(ClusterMap map, GroupId group) {
    if (group.name().equals("metadata")) {
      return map.getMetadataGroup().getHosts();
    }
    return map.getShards().stream()
        .filter(shard -> group.name().equals("shard-" + shard.id()))
        .flatMap(shard -> shard.membership().getHosts().stream())
        .toList();
  }
}
