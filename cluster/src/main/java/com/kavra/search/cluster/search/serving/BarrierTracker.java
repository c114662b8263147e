package com.kavra.search.cluster.search.serving;

import com.google.common.collect.MapMaker;
import com.kavra.search.cluster.search.protocol.ReadMessages;
import com.kavra.search.cluster.shard.ReadableReplica;
import com.kavra.search.model.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Starts read barriers, and lets a read use an earlier one that began after the read did (I5).
 *
 * <p>The proof of that order needs no clock. A coordinator draws its request ids from one counter,
 * and a barrier begins after its request has arrived. Thread-safe.
 */
final class BarrierTracker {
  /** By the identity of the replica, because one that is opened again may have applied less. */
  private final Map<ReadableReplica, Map<NodeId, RecentBarriers>> barriersByReplica =
      new MapMaker().weakKeys().makeMap();

  /**
   * Completes when {@code replica} has every write that was acknowledged before {@code coordinator}
   * drew {@code planningId}. Always starts a barrier, which later requests may use.
   */
  CompletableFuture<Void> awaitBarrier(
      ReadableReplica replica, NodeId coordinator, long planningId, long requestId) {
    CompletableFuture<Void> barrier = replica.awaitReadBarrier();
    CompletableFuture<Void> earlierBarrier =
        barriersByReplica
            .computeIfAbsent(replica, _ -> new ConcurrentHashMap<>())
            .computeIfAbsent(coordinator, _ -> new RecentBarriers())
            .addBarrier(barrier, planningId, requestId);
    CompletableFuture<Void> result = barrier.copy();
    if (earlierBarrier != null) {
      var _ = earlierBarrier.thenRun(() -> result.complete(null));
    }
    return result;
  }

  /** The last finished barrier of one coordinator's requests, and the later ones. */
  private static final class RecentBarriers {
    private static final int MAX_BARRIER_COUNT = 32;

    /** A barrier that began after {@code requestId} was drawn. */
    private record Entry(long requestId, CompletableFuture<Void> barrier) {}

    private final List<Entry> entries = new ArrayList<>();

    /** Returns the earliest barrier that began after {@code planningId} was drawn, if any. */
    synchronized @Nullable CompletableFuture<Void> addBarrier(
        CompletableFuture<Void> barrier, long planningId, long requestId) {
      while (entries.size() > 1 && entries.get(1).barrier.isDone()) {
        entries.removeFirst();
      }
      CompletableFuture<Void> earliest = findBarrier(planningId, requestId);
      // The requests of one round share its future.
      if (entries.size() == MAX_BARRIER_COUNT
          || (!entries.isEmpty() && entries.getLast().barrier == barrier)) {
        entries.removeLast();
      }
      entries.add(new Entry(requestId, barrier));
      return earliest;
    }

    private @Nullable CompletableFuture<Void> findBarrier(long planningId, long requestId) {
      for (Entry entry : entries) {
        if (ReadMessages.isIdInRange(entry.requestId, planningId, requestId)) {
          return entry.barrier;
        }
      }
      return null;
    }
  }
}
