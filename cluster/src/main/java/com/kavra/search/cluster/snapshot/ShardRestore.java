package com.kavra.search.cluster.snapshot;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.kavra.search.cluster.planner.VoterPlanner;
import com.kavra.search.cluster.recovery.RecoveryMessages;
import com.kavra.search.cluster.recovery.RecoveryMessages.DuplicateCheck;
import com.kavra.search.cluster.recovery.RecoveryMessages.PartitionCopy;
import com.kavra.search.cluster.search.serving.Futures;
import com.kavra.search.cluster.shard.ShardClient;
import com.kavra.search.cluster.shard.ownership.AssignedPartition;
import com.kavra.search.cluster.shard.ownership.ExportId;
import com.kavra.search.cluster.shard.ownership.MoveId;
import com.kavra.search.cluster.shard.ownership.ShardLocation;
import com.kavra.search.cluster.shard.protocol.CommandResult;
import com.kavra.search.cluster.shard.protocol.ShardCommand;
import com.kavra.search.cluster.snapshot.SnapshotMessages.DownloadRequest;
import com.kavra.search.cluster.snapshot.SnapshotMessages.DownloadState;
import com.kavra.search.cluster.snapshot.repository.SnapshotContent.StoredShard;
import com.kavra.search.cluster.snapshot.repository.StallDetector;
import com.kavra.search.cluster.snapshot.repository.StoredFile;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.cluster.ShardState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Fills one shard of a restored index: every voter downloads the checkpoint, and the shard's log
 * then attaches it. A voter that is down or stalled copies the shard from a peer later. Confined to
 * the control executor.
 */
final class ShardRestore {
  /** Below the epoch of every move of the index, since opening it takes an operation id. */
  private static final long RESTORE_EPOCH = 1;

  /**
   * How long a majority may lack progress while its nodes answer, besides the time to open the
   * files.
   */
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(30);

  /**
   * The same while nodes are unreachable. {@code cluster.repair_delay} usually ends the wait first.
   */
  private static final Duration OUTAGE_TIMEOUT = Duration.ofMinutes(30);

  /** Exceeds the time after which a node reports that a removal of duplicates is still running. */
  private static final Duration REMOVAL_POLL_TIMEOUT = Duration.ofSeconds(35);

  private final JobRun run;
  private final ShardClient shardClient;
  private final IndexMetadata index;
  private final StoredShard stored;
  private long lastProgressNanos;
  private long lastOutageNanos;

  ShardRestore(JobRun run, ShardClient shardClient, IndexMetadata index, StoredShard stored) {
    this.run = run;
    this.shardClient = shardClient;
    this.index = index;
    this.stored = stored;
    lastProgressNanos = getNanos();
    lastOutageNanos = lastProgressNanos;
  }

  CompletableFuture<CommandResult.Done> restoreShard() {
    return run.pollUntilPresent(this::runAttempt);
  }

  /**
   * Removes the tombstones whose ids another checkpoint holds in a later generation. Call it once
   * every shard of the index is restored.
   */
  CompletableFuture<Void> removeDuplicates() {
    lastProgressNanos = getNanos();
    Deque<PartitionId> remaining = new ArrayDeque<>(stored.partitions());
    return run.pollUntilPresent(() -> checkPartitions(remaining)).thenAccept(_ -> {});
  }

  /** Returns nothing if a partition of {@code remaining} needs another attempt. */
  private CompletableFuture<Optional<Boolean>> checkPartitions(Deque<PartitionId> remaining) {
    ClusterMap map = run.context().getMap();
    if (JobRun.requireIndex(map, index.id(), index.name()).open()) {
      remaining.clear();
    }
    remaining.removeIf(partition -> listLaterCopies(map, partition).isEmpty());
    if (remaining.isEmpty()) {
      return completedFuture(Optional.of(true));
    }
    ShardInfo shard = getOwner(map, remaining.getFirst());
    DuplicateCheck check =
        new DuplicateCheck(
            new PartitionCopy(remaining.getFirst(), ShardLocation.of(shard)),
            listLaterCopies(map, remaining.getFirst()),
            List.of());
    return sendToLeader(shard, check)
        .handleAsync(
            (hasEnded, failure) -> {
              if (failure != null) {
                checkTimeouts(shard, KavraException.from(failure).getMessage());
                return false;
              }
              lastProgressNanos = getNanos();
              return hasEnded;
            },
            run.context().getExecutor())
        .thenCompose(
            hasEnded -> {
              if (!hasEnded) {
                return completedFuture(Optional.empty());
              }
              remaining.removeFirst();
              return checkPartitions(remaining);
            });
  }

  /** The partitions of one checkpoint are from one moment, and so have no id in common. */
  private List<PartitionCopy> listLaterCopies(ClusterMap map, PartitionId partition) {
    ShardId owner = getOwner(map, partition).id();
    return map.getRouting(index.id()).getGenerations().stream()
        .filter(generation -> generation.number() > partition.generation())
        .filter(generation -> !generation.getShard(partition.slot()).equals(owner))
        .map(
            generation ->
                new PartitionCopy(
                    new PartitionId(generation.number(), partition.slot()),
                    ShardLocation.of(map.getShard(generation.getShard(partition.slot())))))
        .toList();
  }

  private CompletableFuture<Boolean> sendToLeader(ShardInfo shard, DuplicateCheck check) {
    return shardClient
        .getLeaderDirectory()
        .probeLeader(check.copy().shard())
        .thenComposeAsync(
            leader ->
                run.context()
                    .environment()
                    .askNode(
                        run.context().getMap(),
                        leader
                            .orElseThrow(
                                () ->
                                    ErrorType.UNAVAILABLE.createException(
                                        "shard %s has no leader", shard.id()))
                            .route()
                            .leader(),
                        RecoveryMessages.REMOVE_DUPLICATES,
                        check,
                        REMOVAL_POLL_TIMEOUT),
            run.context().getExecutor());
  }

  private ShardInfo getOwner(ClusterMap map, PartitionId partition) {
    return map.getShard(requireNonNull(map.getRouting(index.id()).findShard(partition)));
  }

  private CompletableFuture<Optional<CommandResult.Done>> runAttempt() {
    ClusterMap map = run.context().getMap();
    if (JobRun.requireIndex(map, index.id(), index.name()).open()) {
      // An earlier controller got this far, and partitions may have moved since.
      return completedFuture(Optional.of(new CommandResult.Done()));
    }
    PartitionId firstPartition = stored.partitions().getFirst();
    ShardInfo shard = getOwner(map, firstPartition);
    ExportId export = new ExportId(new MoveId(firstPartition, RESTORE_EPOCH), 0, 0);
    if (shard.state() == ShardState.CREATING) {
      checkTimeouts(shard, "its replicas have elected no leader");
      return completedFuture(Optional.empty());
    }
    DownloadRequest request =
        new DownloadRequest(run.reference(), shard.id(), export, stored.files());
    return Futures.collectAll(
            shard.getVoters().stream().map(voter -> pollVoter(map, voter, request)).toList())
        .thenCompose(
            states -> {
              int runningCount = Collections.frequency(states, DownloadState.RUNNING);
              if (runningCount + Collections.frequency(states, DownloadState.READY)
                  <= states.size() / 2) {
                checkTimeouts(
                    shard,
                    states.contains(DownloadState.STALLED)
                        ? "a disk or the repository does not complete its file operations"
                        : "most of its replicas are unavailable");
                return completedFuture(Optional.empty());
              }
              if (runningCount > 0) {
                lastProgressNanos = getNanos();
                return completedFuture(Optional.empty());
              }
              ShardCommand command =
                  new ShardCommand.Restore(
                      export,
                      index.schema(),
                      AssignedPartition.listForShard(map, shard),
                      stored.droppedPartitions());
              return shardClient
                  .execute(ShardLocation.of(shard), command, CommandResult.Done.class)
                  .handleAsync(
                      (done, failure) -> {
                        if (failure != null) {
                          checkTimeouts(shard, KavraException.from(failure).getMessage());
                        }
                        return Optional.ofNullable(done);
                      },
                      run.context().getExecutor());
            });
  }

  /** Fails the restore if {@code shard} has been without progress for too long. */
  private void checkTimeouts(ShardInfo shard, String cause) {
    ClusterMap map = run.context().getMap();
    long nowNanos = getNanos();
    if (!VoterPlanner.hasReachableMajority(map, shard.getVoters())) {
      lastOutageNanos = nowNanos;
    }
    Duration idleTime = Duration.ofNanos(nowNanos - lastProgressNanos);
    Duration stallTimeout =
        STALL_TIMEOUT.plus(StallDetector.computeTimeout(StoredFile.sumSizes(stored.files())));
    if (Math.min(idleTime.toNanos(), nowNanos - lastOutageNanos) > stallTimeout.toNanos()
        || idleTime.compareTo(OUTAGE_TIMEOUT) > 0) {
      throw ErrorType.SNAPSHOT_FAILED.createException(
          "shard %s of index [%s], on the nodes %s, made no progress for %d s: %s",
          shard.id(),
          index.name(),
          map.getSortedNodeNames(shard.getVoters()),
          idleTime.toSeconds(),
          cause);
    }
  }

  private long getNanos() {
    return run.context().getExecutor().getMonotonicNanos();
  }

  private CompletableFuture<DownloadState> pollVoter(
      ClusterMap map, NodeId voter, DownloadRequest request) {
    if (!map.isReachable(voter)) {
      return completedFuture(DownloadState.UNAVAILABLE);
    }
    return run.context()
        .sendRequest(voter, SnapshotMessages.DOWNLOAD, request)
        .exceptionallyCompose(
            failure ->
                KavraException.from(failure).getType() == ErrorType.UNAVAILABLE
                    ? completedFuture(DownloadState.UNAVAILABLE)
                    : failedFuture(failure));
  }
}
