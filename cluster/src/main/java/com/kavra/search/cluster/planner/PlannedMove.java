package com.kavra.search.cluster.planner;

import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import java.util.List;

/** Partitions of one slot that should move together from one shard to another. */
public record PlannedMove(List<PartitionId> partitions, ShardId source, ShardId target) {}
