package com.kavra.search.cluster.snapshot;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.base.Throwables;
import com.google.common.collect.Sets;
import com.kavra.search.cluster.search.serving.Futures;
import com.kavra.search.cluster.snapshot.SnapshotMessages.Capture;
import com.kavra.search.cluster.snapshot.SnapshotMessages.CaptureRequest;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.IndexRouting;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.transport.TransportException;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Pins checkpoints until each partition of an index is owned in one of them. Used once, on the
 * control executor.
 *
 * <p>Every checkpoint follows a read barrier, so any that owns a partition has all its writes from
 * before the snapshot. A partition that was between two shards is owned in none, and its owner is
 * captured again.
 */
final class IndexCapture {
  /** A cutover takes milliseconds unless one of its shards has no majority. */
  private static final int MAX_ROUND_COUNT = 50;

  private final JobRun run;
  private final SnapshotContext context;
  private final IndexMetadata index;
  private final ReplicaChoice replicaChoice;
  private final String attemptId;
  private final Set<PartitionId> requiredPartitions = new TreeSet<>();
  private final SortedMap<PartitionId, Capture> capturesByPartition = new TreeMap<>();
  private int roundCount;

  /**
   * A generation that the controller's map has not opened yet holds no write from before this call.
   */
  IndexCapture(JobRun run, IndexMetadata index, ReplicaChoice replicaChoice) {
    this.run = run;
    this.index = index;
    this.replicaChoice = replicaChoice;
    context = run.context();
    attemptId = context.generateId();
    context
        .getMap()
        .getRouting(index.id())
        .getPartitionsByShard()
        .values()
        .forEach(requiredPartitions::addAll);
  }

  /** Returns the checkpoint from which to take each partition. */
  CompletableFuture<SortedMap<PartitionId, Capture>> capturePartitions() {
    return run.pollUntilPresent(this::runRound);
  }

  private CompletableFuture<Optional<SortedMap<PartitionId, Capture>>> runRound() {
    ClusterMap map = context.getMap();
    IndexRouting routing = map.getRouting(JobRun.requireIndex(map, index.id(), index.name()).id());
    // A generation that has left the map was empty.
    requiredPartitions.removeIf(partition -> routing.findShard(partition) == null);
    capturesByPartition.keySet().retainAll(requiredPartitions);
    Set<PartitionId> missing = Sets.difference(requiredPartitions, capturesByPartition.keySet());
    if (++roundCount > MAX_ROUND_COUNT) {
      throw ErrorType.UNAVAILABLE.createException("no shard owns the partitions %s", missing);
    }
    return Futures.collectAll(
            missing.stream()
                .map(partition -> requireNonNull(routing.findShard(partition)))
                .distinct()
                .map(shardId -> captureShard(map, map.getShard(shardId)))
                .toList())
        .thenApply(
            captures -> {
              captures.forEach(this::addCapture);
              return missing.isEmpty() ? Optional.of(capturesByPartition) : Optional.empty();
            });
  }

  private CompletableFuture<Capture> captureShard(ClusterMap map, ShardInfo shard) {
    NodeId nodeId = replicaChoice.selectReplica(map, shard);
    CaptureRequest request =
        new CaptureRequest(run.reference(), index.name(), attemptId, shard.id());
    Duration timeout = replicaChoice.getCaptureTimeout(nodeId);
    long deadlineNanos = context.getExecutor().getMonotonicNanos() + timeout.toNanos();
    return replicaChoice.recordOutcome(
        nodeId,
        run.pollUntilPresent(
            () -> {
              if (context.getExecutor().getMonotonicNanos() - deadlineNanos >= 0) {
                replicaChoice.recordCaptureTimeout(nodeId, timeout);
                throw ErrorType.UNAVAILABLE.createException(
                    "node [%s] wrote no checkpoint of shard %s in %d s",
                    map.getNodeName(nodeId), shard.id(), timeout.toSeconds());
              }
              return sendRequest(nodeId, request);
            }));
  }

  /**
   * A checkpoint may outlast a message, whose timeout is a failure only if the node is unreachable.
   */
  private CompletableFuture<Optional<Capture>> sendRequest(NodeId nodeId, CaptureRequest request) {
    return context
        .sendRequest(nodeId, SnapshotMessages.CAPTURE, request)
        .thenApply(Optional::of)
        .exceptionallyCompose(
            failure -> {
              boolean isTimeout =
                  Throwables.getRootCause(failure) instanceof TransportException error
                      && error.getReason() == TransportException.Reason.TIMEOUT;
              return isTimeout && context.getMap().isReachable(nodeId)
                  ? completedFuture(Optional.empty())
                  : failedFuture(failure);
            });
  }

  /** The newest checkpoint wins, so that an earlier one of the same shard need not be stored. */
  private void addCapture(Capture capture) {
    capture.coveredPartitions().stream()
        .filter(requiredPartitions::contains)
        .forEach(partition -> capturesByPartition.put(partition, capture));
  }
}
