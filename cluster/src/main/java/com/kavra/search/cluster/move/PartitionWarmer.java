package com.kavra.search.cluster.move;

import com.kavra.search.cluster.shard.state.ShardSnapshot;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Prepares a replica for the searches that will reach an imported partition at its activation. */
@FunctionalInterface
public interface PartitionWarmer {
  /** Takes over the caller's reference to {@code snapshot}, and ends soon after {@code timeout}. */
  CompletableFuture<Void> warmPartition(
      ShardId shardId, ShardSnapshot snapshot, PartitionId partition, Duration timeout);
}
