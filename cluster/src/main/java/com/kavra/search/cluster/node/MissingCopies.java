package com.kavra.search.cluster.node;

import com.kavra.search.cluster.health.HealthView;
import com.kavra.search.cluster.metadata.MetadataReplica;
import com.kavra.search.cluster.planner.VoterPlanner;
import com.kavra.search.cluster.shard.ShardService;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.GroupMembership;
import com.kavra.search.model.cluster.NodeInfo;
import com.kavra.search.model.cluster.NodeState;
import com.kavra.search.replication.GroupId;
import com.kavra.search.replication.ReplicatedGroup;
import java.util.List;

/** Tells whether groups still wait for the copies of a node that has returned without them. */
public final class MissingCopies {
  private MissingCopies() {}

  /**
   * Returns whether the node is copying a group in which it votes, or a group lacks a voter that
   * the node is to replace. A group without a majority does not count, since it cannot be copied.
   * Nor does a copy that the node never had, once {@code view} says that it lacks the room.
   */
  public static boolean isAnyCopyMissing(ClusterNode node, HealthView view) {
    ClusterMap map = node.getMapSource().getMap();
    return isCopyMissing(
            node,
            map,
            MetadataReplica.GROUP_ID,
            map.getMetadataGroup(),
            VoterPlanner.planMetadataVoters(map))
        || map.getShards().stream()
            .filter(shard -> map.isInUse(shard) && !map.isShardAbandoned(shard.id()))
            .anyMatch(
                shard ->
                    isCopyMissing(
                        node,
                        map,
                        ShardService.toGroupId(shard.id()),
                        shard.membership(),
                        view.isRefusedACopy()
                            ? shard.membership().nextVoters()
                            : shard.plannedVoters()));
  }

  private static boolean isCopyMissing(
      ClusterNode node,
      ClusterMap map,
      GroupId groupId,
      GroupMembership membership,
      List<NodeId> plannedVoters) {
    NodeInfo localNode = map.findNode(node.getEnvironment().getLocalNodeId());
    List<NodeId> voters = membership.voters();
    if (localNode == null || !VoterPlanner.hasReachableMajority(map, voters)) {
      return false;
    }
    if (voters.contains(localNode.id())) {
      ReplicatedGroup<?> group = node.findGroup(groupId);
      // A sole voter that cannot open has no source, and must not keep the node's other shards out.
      return group == null ? voters.size() > 1 : group.isCopyingCheckpoint();
    }
    return (plannedVoters.contains(localNode.id()) && voters.size() < plannedVoters.size())
        || voters.stream()
            .map(map::getNode)
            .anyMatch(
                voter ->
                    voter.state() == NodeState.SUPERSEDED
                        && (voter.name().equals(localNode.name())
                            || voter.hasSameAddress(localNode)));
  }
}
