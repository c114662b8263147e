package com.kavra.search.simulation.check;

import static java.util.Comparator.comparingLong;

import com.google.common.base.Throwables;
import com.kavra.search.cluster.metadata.MetadataReplica;
import com.kavra.search.cluster.shard.ShardReplica;
import com.kavra.search.cluster.shard.ShardService;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.replication.CorruptCheckpointException;
import com.kavra.search.replication.GroupId;
import com.kavra.search.replication.log.LogEntry;
import com.kavra.search.simulation.cluster.DiskLoss;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;

/**
 * I11: a node with an emptied, rolled-back or damaged disk opens no affected log under its old id,
 * and founds no cluster. Once the faults have ended, no node runs under the id of a rolled-back
 * disk, unless the cluster had removed that id. A replica stops only with an I/O error on a disk
 * that has been full or failing, or because its own checkpoint is damaged.
 *
 * <p>After damage, a group is exempt once its log has committed voters without the node, which then
 * joins as a new member of that group.
 *
 * <p>After a rollback, a group is exempt once its log has committed a voter that it lacked at the
 * loss. That voter remembers nothing of the disk and may confirm it, which is safe: the group
 * committed that entry, and so stored all earlier ones, on a majority without this node.
 */
final class I11DiskIdentity extends Checker {
  /** An announcement that times out, and the next one. */
  private static final Duration ROLLBACK_DETECTION_TIMEOUT = Duration.ofSeconds(3);

  private final Map<NodeId, Predicate<GroupId>> lostGroupsByNode = new HashMap<>();

  /** The newest committed configuration of each group's log. */
  private final Map<GroupId, LogEntry.Configuration> configurations = new HashMap<>();

  /** For each damaged node, the groups that have not removed it since. */
  private final Map<NodeId, Set<GroupId>> unchangedGroupsByNode = new HashMap<>();

  /** The ids of rolled-back disks that have been in every map since. */
  private final Set<NodeId> rolledBackMembers = new HashSet<>();

  private final Set<ShardReplica> replicasWithDamagedCheckpoint = new HashSet<>();
  private final long clusterId;

  I11DiskIdentity(SimulatedCluster cluster) {
    super("I11", cluster);
    clusterId = cluster.getNewestMap().getClusterId();
  }

  @Override
  public void onConfigurationCommitted(GroupId group, LogEntry.Configuration configuration) {
    configurations.merge(
        group, configuration, BinaryOperator.maxBy(comparingLong(LogEntry::index)));
    unchangedGroupsByNode.forEach(
        (node, groups) -> {
          if (!configurations.get(group).voters().contains(node)) {
            groups.remove(group);
          }
        });
  }

  @Override
  public void onDiskLost(SimulatedNode node, DiskLoss loss, Predicate<GroupId> isLost) {
    ClusterMap mapAtLoss = cluster.getNewestMap();
    Predicate<GroupId> hasNoNewVoter =
        group ->
            !configurations.containsKey(group)
                || getHosts(mapAtLoss, group).containsAll(configurations.get(group).voters());
    lostGroupsByNode.put(
        node.getId(),
        switch (loss) {
          case EMPTIED -> isLost;
          case ROLLED_BACK -> {
            rolledBackMembers.add(node.getId());
            yield isLost.and(hasNoNewVoter);
          }
          case DAMAGED -> {
            Set<GroupId> votingGroups = findVotingGroups(mapAtLoss, node.getId());
            unchangedGroupsByNode.put(node.getId(), votingGroups);
            yield isLost.and(votingGroups::contains);
          }
        });
  }

  @Override
  public void onCheckpointDamaged(ShardReplica replica) {
    replicasWithDamagedCheckpoint.add(replica);
  }

  private static Set<GroupId> findVotingGroups(ClusterMap map, NodeId node) {
    Set<GroupId> groups = new HashSet<>();
    if (map.getMetadataGroup().voters().contains(node)) {
      groups.add(MetadataReplica.GROUP_ID);
    }
    map.getShards().stream()
        .filter(shard -> shard.getVoters().contains(node))
        .forEach(shard -> groups.add(ShardService.toGroupId(shard.id())));
    return groups;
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
    rolledBackMembers.removeIf(id -> cluster.getNewestMap().findNode(id) == null);
    for (SimulatedNode node : cluster.getNodes()) {
      for (ShardReplica replica : node.getReplicas()) {
        Throwable failure = replica.getGroup().getStatus().failure();
        check(
            failure == null || isInjectedFailure(node, replica, failure),
            "shard %s on %s has stopped: %s",
            replica.getShardId(),
            node,
            failure);
      }
    }
  }

  @Override
  void checkSettledState() {
    if (hasRolledBackMember()) {
      cluster.getSimulator().runFor(ROLLBACK_DETECTION_TIMEOUT);
      check(!hasRolledBackMember(), "the rollback of %s was not detected", rolledBackMembers);
      cluster.waitUntilSettled();
    }
  }

  private boolean hasRolledBackMember() {
    return cluster.getNodeIds().stream().anyMatch(rolledBackMembers::contains);
  }

  private boolean isInjectedFailure(SimulatedNode node, ShardReplica replica, Throwable failure) {
    return ((node.getMachine().hasDiskBeenFull() || node.getMachine().hasDiskFailed())
            && Throwables.getCausalChain(failure).stream().anyMatch(IOException.class::isInstance))
        || (replicasWithDamagedCheckpoint.contains(replica)
            && failure instanceof CorruptCheckpointException);
  }

  private static List<NodeId> getHosts(ClusterMap map, GroupId group) {
    if (group.equals(MetadataReplica.GROUP_ID)) {
      return map.getMetadataGroup().getHosts();
    }
    return map.getShards().stream()
        .filter(shard -> group.equals(ShardService.toGroupId(shard.id())))
        .flatMap(shard -> shard.membership().getHosts().stream())
        .toList();
  }
}
