package com.kavra.search.cluster.recovery;

import com.kavra.search.cluster.shard.ShardClient;
import com.kavra.search.cluster.shard.ownership.MoveId;
import com.kavra.search.cluster.shard.ownership.ShardLocation;
import com.kavra.search.cluster.shard.protocol.ChangeBatch;
import com.kavra.search.cluster.shard.protocol.CommandResult;
import com.kavra.search.cluster.shard.protocol.ShardCommand;
import com.kavra.search.replication.ReplicatedGroup;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;

/**
 * Adds the changes that the source of {@code move} holds to the unfinished import of its target.
 * Both shards are suspended. Idempotent.
 *
 * <p>A move sends each id only at its latest {@code _seq_no}, so an import that is ahead of the
 * source's survivor still lacks the writes to ids that the lost voters changed again.
 */
record ImportMerge(MoveId move, ShardLocation source, ShardLocation target) {
  /** Only a document of release 0.1.0 can be larger, and exceed a log entry. */
  private static final int MAX_PART_BYTES = ReplicatedGroup.MAX_COMMAND_BYTES - (512 << 10);

  CompletableFuture<Void> mergeChanges(ShardClient shardClient) {
    return mergeChangesFrom(shardClient, /* firstSequenceNumber= */ 0);
  }

  private CompletableFuture<Void> mergeChangesFrom(
      ShardClient shardClient, long firstSequenceNumber) {
    return shardClient
        .execute(
            source,
            new ShardCommand.ReadChanges(move, firstSequenceNumber),
            CommandResult.Changes.class)
        .thenCompose(
            changes ->
                changes.encodedStates().length == 0
                    ? CompletableFuture.completedFuture(null)
                    : sendParts(shardClient, changes.encodedStates())
                        .thenCompose(
                            _ -> mergeChangesFrom(shardClient, changes.endSequenceNumber())));
  }

  private CompletableFuture<?> sendParts(ShardClient shardClient, byte[] states) {
    int partCount = Math.ceilDiv(states.length, MAX_PART_BYTES);
    int checksum = ChangeBatch.computeChecksum(states);
    CompletableFuture<?> result = CompletableFuture.completedFuture(null);
    for (int partIndex = 0; partIndex < partCount; partIndex++) {
      int offset = partIndex * MAX_PART_BYTES;
      byte[] part =
          Arrays.copyOfRange(states, offset, Math.min(states.length, offset + MAX_PART_BYTES));
      var command = new ShardCommand.MergeChanges(move, part, partIndex, partCount, checksum);
      result = result.thenCompose(_ -> shardClient.execute(target, command, CommandResult.class));
    }
    return result;
  }
}
