package com.kavra.search.cluster.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.kavra.search.cluster.recovery.RecoveryMessages.DuplicateCheck;
import com.kavra.search.cluster.recovery.RecoveryMessages.PartitionCopy;
import com.kavra.search.cluster.search.serving.Futures;
import com.kavra.search.cluster.shard.ShardClient;
import com.kavra.search.cluster.shard.ShardReplica;
import com.kavra.search.cluster.shard.ownership.ShardLocation;
import com.kavra.search.cluster.shard.protocol.CommandResult;
import com.kavra.search.cluster.shard.protocol.ShardCommand;
import com.kavra.search.engine.DocumentState;
import com.kavra.search.engine.IdCursor;
import com.kavra.search.engine.ShardEngine;
import com.kavra.search.engine.TombstoneTimes;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.PartitionId;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Removes from a sealed partition the ids that a later generation holds (I9). In a suspended shard,
 * such an id was deleted, and created again, in entries that the shard has lost. In a restored one,
 * it is a tombstone that expired between two checkpoints of the snapshot. Used once, on the
 * replica's writer thread.
 */
record DuplicateRemoval(ShardReplica replica, ShardClient shardClient, DuplicateCheck check) {
  /** At most 2 MiB of ids in one log entry. */
  private static final int BATCH_ID_COUNT = 4096;

  /** Callable on any thread. */
  CompletableFuture<Boolean> removeDuplicates() {
    return replica
        .awaitReadBarrier()
        .thenComposeAsync(
            _ -> {
              PartitionId partition = check.copy().partition();
              ShardEngine engine = replica.getStateMachine().getEngine();
              IdCursor cursor =
                  isSuspended()
                      ? engine.openIdCursor(partition)
                      : engine.openTombstoneCursor(partition);
              CompletableFuture<Boolean> result = new CompletableFuture<>();
              processNextBatch(cursor, result);
              return result.whenCompleteAsync(
                  (_, _) -> cursor.close(), replica.getWriterExecutor());
            },
            replica.getWriterExecutor());
  }

  private void processNextBatch(IdCursor cursor, CompletableFuture<Boolean> result) {
    var _ =
        replica
            .getWriterExecutor()
            .submit(() -> processBatch(cursor.readIds(BATCH_ID_COUNT)))
            .whenComplete(
                (hadIds, failure) -> {
                  if (failure != null) {
                    result.completeExceptionally(failure);
                  } else if (hadIds) {
                    processNextBatch(cursor, result);
                  } else {
                    result.complete(true);
                  }
                });
  }

  private CompletableFuture<Boolean> processBatch(List<String> ids) {
    if (ids.isEmpty()) {
      return completedFuture(false);
    }
    return Futures.collectAll(
            check.laterCopies().stream().map(copy -> removeIdsOfCopy(copy, ids)).toList())
        .thenApply(_ -> true);
  }

  /** Follows the later partition if it moves meanwhile, which it cannot do into a lost shard. */
  private CompletableFuture<Boolean> removeIdsOfCopy(PartitionCopy later, List<String> ids) {
    return shardClient
        .execute(
            later.shard(),
            new ShardCommand.FindIds(later.partition(), ids),
            CommandResult.FoundIds.class)
        .thenComposeAsync(
            found ->
                found.ids().isEmpty()
                    ? completedFuture(found)
                    : replica.appendCommand(createRemoval(found.ids())).thenApply(_ -> found),
            replica.getWriterExecutor())
        .thenCompose(
            found -> {
              ShardLocation successor = found.successor();
              return successor == null || check.lostShards().contains(successor.shardId())
                  ? completedFuture(true)
                  : removeIdsOfCopy(new PartitionCopy(later.partition(), successor), ids);
            });
  }

  /**
   * Tombstones expire in the order of their {@code _seq_no}s, so those before an expired one had
   * also passed {@code shard.tombstone_retention}. Those with an external version expire in the
   * order of their times.
   */
  private ShardCommand createRemoval(List<String> ids) {
    PartitionId partition = check.copy().partition();
    if (isSuspended()) {
      return new ShardCommand.RemoveIds(partition, ids);
    }
    long endSequenceNumber = 0;
    long endMillis = 0;
    for (String id : ids) {
      DocumentState state = replica.getStateMachine().getEngine().getDocumentState(partition, id);
      if (state != null && state.isTombstone()) {
        endSequenceNumber = Math.max(endSequenceNumber, state.sequenceNumber() + 1);
        if (TombstoneTimes.isExternal(state.deletedAtMillis())) {
          endMillis =
              Math.max(endMillis, TombstoneTimes.getEpochMillis(state.deletedAtMillis()) + 1);
        }
      }
    }
    FeatureVersion version = replica.getStateMachine().getMetadata().getFeatureVersion();
    return new ShardCommand.ExpireTombstonesBelow(
        List.of(new ShardCommand.SequenceNumberLimit(partition, endSequenceNumber)),
        version.isAtLeast(FeatureVersion.V6) ? endMillis : null);
  }

  private boolean isSuspended() {
    return replica.getStateMachine().getMetadata().getServingState().isSuspended();
  }
}
