package com.kavra.search.cluster.snapshot;

import com.google.common.hash.Hashing;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.ShardInfo;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Chooses the replica from which a snapshot copies a shard. Replicas have different segments, so
 * only the same choice as last time makes the copy incremental. Confined to the control executor.
 */
final class ReplicaChoice {
  private static final Duration FIRST_CAPTURE_TIMEOUT = Duration.ofSeconds(30);
  private static final int CAPTURE_TIMEOUT_FACTOR = 4;

  private final Map<NodeId, Integer> failureCounts = new HashMap<>();
  private final Map<NodeId, Duration> captureTimeouts = new HashMap<>();

  NodeId selectReplica(ClusterMap map, ShardInfo shard) {
    return Collections.min(
        shard.getVoters(),
        Comparator.comparing((NodeId voter) -> !map.isReachable(voter))
            .thenComparingInt(voter -> failureCounts.getOrDefault(voter, 0))
            .thenComparingLong(
                voter -> Hashing.murmur3_128(shard.id().value()).hashLong(voter.value()).asLong()));
  }

  /** Returns {@code request}, and prefers other nodes to {@code nodeId} if it fails. */
  <T> CompletableFuture<T> recordOutcome(NodeId nodeId, CompletableFuture<T> request) {
    return request.whenComplete(
        (_, failure) -> {
          if (failure != null) {
            failureCounts.merge(nodeId, 1, Integer::sum);
          }
        });
  }

  /** The timeout grows, because a slow checkpoint cannot be told from one on a hung disk. */
  Duration getCaptureTimeout(NodeId nodeId) {
    return captureTimeouts.getOrDefault(nodeId, FIRST_CAPTURE_TIMEOUT);
  }

  void recordCaptureTimeout(NodeId nodeId, Duration expiredTimeout) {
    captureTimeouts.put(nodeId, expiredTimeout.multipliedBy(CAPTURE_TIMEOUT_FACTOR));
  }
}
