package com.kavra.search.cluster.shard;

import com.google.common.util.concurrent.AtomicLongMap;
import com.kavra.search.cluster.shard.protocol.BatchResult;
import com.kavra.search.cluster.shard.protocol.LeaderReply;
import com.kavra.search.cluster.shard.protocol.WriteBatch;
import com.kavra.search.model.ShardId;
import com.kavra.search.scheduler.memory.HeapAccount;
import java.util.concurrent.CompletableFuture;

/**
 * Bounds the write batches that the leaders of a node have not answered. Their coordinators stop
 * counting them at the request's timeout. A shard may hold only as much as is free, so that one
 * that is blocked leaves room for the others. Thread-safe; each thread can exceed the limit by one
 * batch.
 */
final class WriteQueueMemory {

  /** A smaller queue always fits, so that large batches of other shards stop no single write. */
  private static final long MIN_LIMITED_BYTES = 16 << 10;

  private final long limitBytes;
  private final HeapAccount account;
  private final AtomicLongMap<ShardId> usedBytesByShard = AtomicLongMap.create();

  WriteQueueMemory(long limitBytes, HeapAccount account) {
    this.account = account;
    this.limitBytes = limitBytes;
  }

  long getUsedBytes() {
    return account.getUsedBytes();
  }

  /** Submits {@code batch} to {@code replica} and counts it until its reply, or refuses it. */
  CompletableFuture<LeaderReply<BatchResult>> submitBatch(
      ShardReplica replica, WriteBatch batch, boolean isAggregated) {
    ShardId shardId = replica.getShardId();
    long sizeBytes = batch.getSizeBytes();
    long shardBytes = usedBytesByShard.get(shardId);
    if (shardBytes + sizeBytes >= MIN_LIMITED_BYTES && !hasFreeBytes(shardBytes)) {
      return CompletableFuture.completedFuture(
          new LeaderReply.Failed<>(
              LeaderReply.Reason.BUSY,
              "the write queues on the node of the shard's leader are at their limit of %d bytes, or of what its heap has free"
                  .formatted(limitBytes)));
    }
    addUsedBytes(shardId, sizeBytes);
    return replica
        .submitBatch(batch, isAggregated)
        .whenComplete((_, _) -> addUsedBytes(shardId, -sizeBytes));
  }

  private void addUsedBytes(ShardId shardId, long byteCount) {
    account.addBytes(byteCount);
    if (usedBytesByShard.addAndGet(shardId, byteCount) == 0) {
      usedBytesByShard.removeIfZero(shardId);
    }
  }

  private boolean hasFreeBytes(long byteCount) {
    long totalBytes = account.getUsedBytes() + byteCount;

    return totalBytes < limitBytes
        && (totalBytes < account.getGuaranteedBytes() || totalBytes < account.getLimitBytes());
  }
}
