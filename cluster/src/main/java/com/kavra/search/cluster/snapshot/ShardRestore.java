package com.kavra.search.cluster.snapshot;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.kavra.search.cluster.planner.VoterPlanner;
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
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.cluster.ShardState;
import java.time.Duration;
import java.util.Collections;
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

  private CompletableFuture<Optional<CommandResult.Done>> runAttempt() {
    ClusterMap map = run.context().getMap();
    if (JobRun.requireIndex(map, index.id(), index.name()).open()) {
      // An earlier controller got this far, and partitions may have moved since.
      return completedFuture(Optional.of(new CommandResult.Done()));
    }
    PartitionId firstPartition = stored.partitions().getFirst();
    ShardInfo shard =
        map.getShard(requireNonNull(map.getRouting(index.id()).findShard(firstPartition)));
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
