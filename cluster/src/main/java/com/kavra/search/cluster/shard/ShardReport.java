package com.kavra.search.cluster.shard;

import com.kavra.search.engine.EngineStatistics;
import com.kavra.search.engine.PartitionStatistics;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.replication.GroupStatus;
import java.util.SortedMap;
import java.util.SortedSet;

/**
 * The role and the load of one replica, for the controller and for metrics.
 *
 * @param documentCount the documents of the owned and the fenced partitions, as of {@code
 *     appliedIndex} or later
 * @param partitions the sizes of those partitions, at most a moment old
 * @param sealedPartitions those of {@code partitions} that were sealed at that moment
 */
public record ShardReport(
    ShardId shardId,
    GroupStatus group,
    boolean isStalled,
    long appliedIndex,
    long documentCount,
    SortedMap<PartitionId, PartitionStatistics> partitions,
    SortedSet<PartitionId> sealedPartitions,
    EngineStatistics engine) {}
