package com.kavra.search.cluster.move;

import com.kavra.search.cluster.shard.ownership.ShardLocation;
import com.kavra.search.model.PartitionId;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Prepares a shard for the searches that will reach imported partitions at their activation. */
@FunctionalInterface
public interface PartitionWarmer {
  /**
   * Warms the replicas that {@code target} lists. Completes within a bounded time and never fails,
   * because a replica that misses its warm-up is only slower at first.
   */
  CompletableFuture<Void> warmPartitions(
      ShardLocation target, List<PartitionId> partitions, long totalBytes);
}
