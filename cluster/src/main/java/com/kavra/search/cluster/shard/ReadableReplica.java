package com.kavra.search.cluster.shard;

import com.kavra.search.cluster.shard.state.ShardSnapshot;
import com.kavra.search.model.ShardId;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What a read needs of a replica on this node. Thread-safe. */
public interface ReadableReplica {
  /** Completes when the replica has published every write acknowledged before this call (I5). */
  CompletableFuture<Void> awaitReadBarrier();

  /** Returns the newest snapshot, to be released, or throws a {@code ReadBarrierException}. */
  ShardSnapshot acquireSnapshot();

  /** Returns a future that is incomplete only early in a fence. Callers must not complete it. */
  default CompletableFuture<Void> getFenceEnd() {
    return CompletableFuture.completedFuture(null);
  }

  /** Looks up the replicas of this node. */
  @FunctionalInterface
  interface Directory {
    @Nullable ReadableReplica findReplica(ShardId shardId);
  }
}
