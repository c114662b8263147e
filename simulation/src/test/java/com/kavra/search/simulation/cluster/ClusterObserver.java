package com.kavra.search.simulation.cluster;

import com.kavra.search.cluster.shard.ShardReplica;
import com.kavra.search.engine.DocumentState;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.replication.GroupId;
import com.kavra.search.replication.log.LogEntry;
import java.util.function.Predicate;

/** Sees inside the nodes of a {@link SimulatedCluster}, without affecting them. */
public interface ClusterObserver {
  /** A replica's engine has applied a client write. {@code previous} is null for an unknown id. */
  default void onWriteApplied(
      SimulatedNode node,
      ShardId shard,
      PartitionId partition,
      DocumentState previous,
      DocumentState current) {}

  /** A log has opened, and can vote from now on. */
  default void onLogOpened(SimulatedNode node, GroupId group) {}

  /**
   * A replica has read a committed entry with the voters of its log, perhaps not for the first
   * time.
   */
  default void onConfigurationCommitted(GroupId group, LogEntry.Configuration configuration) {}

  /** The checkpoint files of the running {@code replica} have been damaged. */
  default void onCheckpointDamaged(ShardReplica replica) {}

  /** The disk of {@code node}, which is down, has lost what it held of the matching groups. */
  default void onDiskLost(SimulatedNode node, DiskLoss loss, Predicate<GroupId> isLost) {}
}
