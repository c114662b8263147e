package com.kavra.search.cluster.snapshot;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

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
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.cluster.ShardState;
import java.util.Collections;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Fills one shard of a restored index: every voter downloads the checkpoint, and the shard's log
 * then attaches it. A voter that is down copies the shard from a peer later. Confined to the
 * control executor.
 */
record ShardRestore(JobRun run, ShardClient shardClient, IndexMetadata index, StoredShard stored) {
  /** Below the epoch of every move of the index, since opening it takes an operation id. */
  private static final long RESTORE_EPOCH = 1;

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
      return completedFuture(Optional.empty());
    }
    DownloadRequest request =
        new DownloadRequest(run.reference(), shard.id(), export, stored.files());
    return Futures.collectAll(
            shard.getVoters().stream().map(voter -> pollVoter(map, voter, request)).toList())
        .thenCompose(
            states -> {
              if (states.contains(DownloadState.RUNNING)
                  || Collections.frequency(states, DownloadState.READY) <= states.size() / 2) {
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
                  .handle((done, _) -> Optional.ofNullable(done));
            });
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
