package com.kavra.search.cluster.recovery;

import com.kavra.search.cluster.shard.ShardClient;
import com.kavra.search.cluster.shard.ownership.MoveId;
import com.kavra.search.cluster.shard.ownership.ShardLocation;
import com.kavra.search.cluster.shard.protocol.CommandResult;
import com.kavra.search.cluster.shard.protocol.ShardCommand;
import java.util.concurrent.CompletableFuture;

/**
 * Adds the changes that the source of {@code move} holds to the unfinished import of its target.
 * Both shards are suspended. Idempotent.
 *
 * <p>A move sends each id only at its latest {@code _seq_no}, so an import that is ahead of the
 * source's survivor still lacks the writes to ids that the lost voters changed again.
 */
record ImportMerge(MoveId move, ShardLocation source, ShardLocation target) {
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
                    : shardClient
                        .execute(
                            target,
                            new ShardCommand.MergeChanges(move, changes.encodedStates()),
                            CommandResult.class)
                        .thenCompose(
                            _ -> mergeChangesFrom(shardClient, changes.endSequenceNumber())));
  }
}
