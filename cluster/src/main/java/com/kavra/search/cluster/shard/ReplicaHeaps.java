package com.kavra.search.cluster.shard;

import com.google.common.collect.Iterables;
import com.kavra.search.cluster.shard.protocol.ShardEntry;
import com.kavra.search.cluster.shard.protocol.WriteBatch;
import com.kavra.search.engine.ShardEngine;
import com.kavra.search.engine.WriteBudget;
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
  /**
   * A replica holds a batch in its log, in two decoded forms, in a source record and in its buffer.
   */
  private static final int REPLICA_COPY_COUNT = 6;

  /** Twice a coordinator's chunk of ordinary documents, which is never refused for its size. */
  static final int MIN_BATCH_LIMIT_BYTES = 2 << 20;

  private static final long MAX_HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /** Returns why {@code batch} gets 429 without a log entry, or null if it is accepted. */
  @Nullable String findRefusalReason(WriteBatch batch) {
    if (!batch.hasColumnUpdate() && isBufferFull()) {
      return ShardEntry.Writes.BUFFER_FULL_MESSAGE;
    }
    if (engine.isBufferOverrun() && engine.isFlushStalled()) {
      return "the node's write buffer is far past its limit, because its flushes or checkpoints do not finish";
    }
    if (batch.getSizeBytes() > MIN_BATCH_LIMIT_BYTES
        && batch.getSizeBytes() > computeMaxBatchBytes()) {
      return "the free heap on a node of the shard limits a write to %d bytes, got %d"
          .formatted(Math.max(MIN_BATCH_LIMIT_BYTES, computeMaxBatchBytes()), batch.getSizeBytes());
    }
    return null;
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
    for (FollowerProgress follower : followers) {
      heapBytes = Math.min(heapBytes, follower.maxHeapBytes());
    }
    for (FollowerProgress follower : filterVotingFollowers()) {
      columnLimitBytes = Math.max(columnLimitBytes, follower.reachedMemoryLimitBytes());
    }
    return WriteBudget.createForHeap(heapBytes)
        .withHeapState(new WriteBudget.HeapState(columnLimitBytes, computeFreeHeapBytes()));
  }

  /** A follower may get a batch while it coordinates one of the same size, and cannot refuse it. */
  private long computeMaxBatchBytes() {
    return computeFreeHeapBytes() / REPLICA_COPY_COUNT / (voters.size() > 1 ? 2 : 1);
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
