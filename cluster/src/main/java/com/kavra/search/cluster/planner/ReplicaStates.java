package com.kavra.search.cluster.planner;

import com.kavra.search.model.NodeId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.MoveInfo;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.replication.GroupId;
import java.util.List;

/** What the nodes last reported about their replicas. */
public interface ReplicaStates {
  /** Returns whether a replica is current, in contact with its leader, and able to write. */
  boolean isUsable(NodeId nodeId, GroupId groupId);

  /**
   * Returns whether a replica must be deleted and copied again. The node is removed from the group,
   * and added again when it has deleted the replica.
   */
  boolean needsReplacement(NodeId nodeId, GroupId groupId);

  /**
   * Returns whether the replicas of {@code shard} differ, and no majority shows which are correct.
   */
  boolean isDivergent(ShardInfo shard);

  /** Returns whether writes to the node's data directory fail or hang. */
  boolean hasFailingDisk(NodeId nodeId);

  /** Returns the disk space that moves can take on the node without stopping its writes. */
  long getSpareDiskBytes(NodeId nodeId);

  /**
   * Returns whether the node has lacked the disk reserve for so long that its unusable copies are
   * replaced.
   */
  boolean hasLastingFullDisk(NodeId nodeId);

  ColumnUsage getColumnUsage();

  /** Returns the moves that have ended so recently that {@link #getColumnUsage} may lack them. */
  default List<MoveInfo> listUnreportedMoves() {
    return List.of();
  }

  /** Returns whether the shards in which the node votes refuse new documents. */
  boolean hasReachedColumnLimit(NodeId nodeId);

  /** Returns whether the node could receive the data of its replica of the shard a second time. */
  boolean hasRoomToDuplicate(NodeId nodeId, ShardId shardId);

  /**
   * Returns whether the node stays at its column limit or blocks moves, and this replica should
   * leave it.
   */
  boolean shouldFreeMemory(NodeId nodeId, GroupId groupId);

  /**
   * Returns whether the last attempt to make the node a voter of the group was abandoned, or the
   * node lacks the disk reserve or the memory that an attempt needs.
   */
  boolean hasFailedToJoin(NodeId nodeId, GroupId groupId);

  /** Returns whether the memory is what {@link #hasFailedToJoin} finds lacking. */
  default boolean lacksMemoryFor(NodeId nodeId, GroupId groupId) {
    return getColumnUsage().lacksCapacityFor(nodeId, groupId);
  }

  /** Like {@link #hasFailedToJoin}, for an attempt of the last few seconds. */
  boolean hasRecentlyFailedToJoin(NodeId nodeId, GroupId groupId);
}
