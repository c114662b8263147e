package com.kavra.search.cluster.move;

import com.kavra.search.cluster.shard.ownership.ShardLocation;
import com.kavra.search.model.PartitionId;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Prepares the replicas of two shards for the searches during and after a cutover. */
@FunctionalInterface
public interface PartitionWarmer {
  /**
   * Warms the replicas that {@code source} and {@code target} list. Completes within a bounded time
   * and never fails, because a replica that misses its warm-up is only slower at first.
   */
  CompletableFuture<Void> warmPartitions(
      ShardLocation source, ShardLocation target, List<PartitionId> partitions, long totalBytes);
}
