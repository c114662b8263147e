package com.kavra.search.cluster.shard;

import com.google.common.collect.Iterables;
import com.kavra.search.cluster.shard.protocol.BatchResult;
import com.kavra.search.cluster.shard.protocol.LeaderReply;
import com.kavra.search.cluster.shard.protocol.ShardEntry;
import com.kavra.search.cluster.shard.protocol.WriteBatch;
import com.kavra.search.engine.ShardEngine;
import com.kavra.search.engine.WriteBudget;
import com.kavra.search.engine.storage.state.EngineMemory;
import com.kavra.search.model.NodeId;
import com.kavra.search.replication.FollowerProgress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the heaps of a shard's replicas have room for, as its leader knows them.
 *
 * @param engine the leader's
 */
record ReplicaHeaps(ShardEngine engine, List<NodeId> voters, List<FollowerProgress> followers) {
  /** A replica holds a batch in its log, three decoded forms, a source record and its buffer. */
  private static final int SOLE_VOTER_COPY_COUNT = 6;

  /** A follower may get the batches of several shards at once, and cannot refuse them. */
  private static final int VOTER_COPY_COUNT = 12;

  /** No node is quite empty, so a write that needs more of an empty node's free heap never fits. */
  private static final double MAX_FREE_HEAP_SHARE = 0.9;

  /** Twice a coordinator's chunk of ordinary documents, which is never refused for its size. */
  static final int MIN_BATCH_LIMIT_BYTES = 2 << 20;

  static final LeaderReply.Failed<BatchResult> BUFFER_FULL_REFUSAL =
      new LeaderReply.Failed<>(LeaderReply.Reason.BUSY, ShardEntry.Writes.BUFFER_FULL_MESSAGE);

  private static final long MAX_HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /** Returns the refusal of {@code batch}, or null if it may enter the log. */
  LeaderReply.@Nullable Failed<BatchResult> findRefusal(WriteBatch batch) {
    if (!batch.hasColumnUpdate() && isBufferFull()) {
      return BUFFER_FULL_REFUSAL;
    }
    if (engine.isBufferOverrun() && engine.isFlushStalled()) {
      return new LeaderReply.Failed<>(
          LeaderReply.Reason.BUSY,
          "the node's write buffer is far past its limit, because its flushes or checkpoints do not finish");
    }
    return batch.getSizeBytes() > MIN_BATCH_LIMIT_BYTES ? findSizeRefusal(batch) : null;
  }

  /**
   * A follower never blocks on its buffer, so the leader stops for the fullest replica. It
   * continues without a minority whose flushes fail or hang.
   */
  boolean isBufferFull() {
    if (engine.isBufferFull()) {
      return true;
    }
    int intactVoterCount = 1;
    boolean hasStalledFollower = false;
    for (FollowerProgress follower : followers) {
      if (follower.isBacklogStalled()) {
        hasStalledFollower = true;
      } else if (follower.backlogBytes() > 0) {
        return true;
      } else if (voters.contains(follower.node())) {
        intactVoterCount++;
      }
    }
    return hasStalledFollower && intactVoterCount <= voters.size() / 2;
  }

  /**
   * Returns a budget that fits the replica with the smallest heap, and the voter with the fullest.
   */
  WriteBudget createBudget() {
    long heapBytes = MAX_HEAP_BYTES;
    long columnLimitBytes = engine.getReachedColumnLimitBytes();
    boolean isTombstoneLimitReached = engine.isTombstoneLimitReached();
    for (FollowerProgress follower : followers) {
      heapBytes = Math.min(heapBytes, follower.maxHeapBytes());
    }
    for (FollowerProgress follower : filterVotingFollowers()) {
      columnLimitBytes = Math.max(columnLimitBytes, follower.reachedMemoryLimitBytes());
      isTombstoneLimitReached |= follower.isHardMemoryLimitReached();
    }
    return WriteBudget.createForHeap(heapBytes)
        .withHeapState(
            new WriteBudget.HeapState(
                columnLimitBytes, isTombstoneLimitReached, computeFreeHeapBytes()));
  }

  private LeaderReply.@Nullable Failed<BatchResult> findSizeRefusal(WriteBatch batch) {
    long copyCount = voters.size() > 1 ? VOTER_COPY_COUNT : SOLE_VOTER_COPY_COUNT;

    long heapBytes = MAX_HEAP_BYTES;
    for (FollowerProgress follower : filterVotingFollowers()) {
      heapBytes = Math.min(heapBytes, follower.maxHeapBytes());
    }
    long maxWriteBytes =
        (long) (MAX_FREE_HEAP_SHARE * (double) EngineMemory.computeWritableBytes(heapBytes))
            / copyCount;
    long currentMaxBytes = Math.max(MIN_BATCH_LIMIT_BYTES, computeFreeHeapBytes() / copyCount);
    if (batch.getSizeBytes() <= currentMaxBytes) {
      return null;
    }
    return batch.writeCount() == 1 && batch.getSizeBytes() > maxWriteBytes
        ? new LeaderReply.Failed<>(
            LeaderReply.Reason.TOO_LARGE,
            "the heap of %d MiB on a node of the shard limits a write to %d bytes, got %d; raise the heap size"
                .formatted(heapBytes >> 20, maxWriteBytes, batch.getSizeBytes()))
        : new LeaderReply.Failed<>(
            LeaderReply.Reason.BUSY,
            "the free heap on a node of the shard limits a write to %d bytes, got %d"
                .formatted(currentMaxBytes, batch.getSizeBytes()));
  }

  /** A search replica never stops writes. It stops applying them instead. */
  private Iterable<FollowerProgress> filterVotingFollowers() {
    return Iterables.filter(followers, follower -> voters.contains(follower.node()));
  }

  private long computeFreeHeapBytes() {
    long freeBytes = engine.getFreeHeapBytes();
    for (FollowerProgress follower : filterVotingFollowers()) {
      freeBytes = Math.min(freeBytes, follower.freeHeapBytes());
    }
    return freeBytes;
  }
}
