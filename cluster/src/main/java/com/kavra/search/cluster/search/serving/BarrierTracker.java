package com.kavra.search.cluster.search.serving;

import com.google.common.collect.MapMaker;
import com.kavra.search.cluster.search.protocol.ReadMessages;
import com.kavra.search.cluster.shard.ReadableReplica;
import com.kavra.search.model.NodeId;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Starts read barriers, and lets a read use one that has passed and began after the read did (I5).
 *
 * <p>The proof of that order needs no clock. A coordinator draws its request ids from one counter,
 * and a barrier begins after its request has arrived. Thread-safe.
 */
final class BarrierTracker {
  /** By the identity of the replica, because one that is opened again may have applied less. */
  private final Map<ReadableReplica, Map<NodeId, Long>> passedIdsByReplica =
      new MapMaker().weakKeys().makeMap();

  /**
   * Completes when {@code replica} has every write that was acknowledged before {@code coordinator}
   * drew {@code planningId}. Always starts a barrier, which later requests may use.
   */
  CompletableFuture<Void> awaitBarrier(
      ReadableReplica replica, NodeId coordinator, long planningId, long requestId) {
    Map<NodeId, Long> passedIds =
        passedIdsByReplica.computeIfAbsent(replica, _ -> new ConcurrentHashMap<>());
    CompletableFuture<Void> barrier =
        replica.awaitReadBarrier().thenRun(() -> passedIds.put(coordinator, requestId));
    Long passedId = passedIds.get(coordinator);
    boolean hasPassed =
        passedId != null && ReadMessages.isIdInRange(passedId, planningId, requestId);
    return hasPassed && !barrier.isDone() ? CompletableFuture.completedFuture(null) : barrier;
  }
}
