package com.kavra.search.cluster.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.kavra.search.cluster.search.serving.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Decides a restore that the map shows as running. That map may lack only the opening of the
 * indices, so they are kept if they are complete or have had writes. Otherwise a lost shard fails
 * the restore. Confined to the control executor.
 */
record RestoreRecovery(GroupRecovery groups, String jobId, List<IndexRecovery> indices) {
  /** Returns as {@link IndexRecovery#recoverIndex} does. */
  CompletableFuture<Boolean> recoverIndices() {
    return Futures.collectAll(
            indices.stream()
                .map(index -> index.suspendShards().thenCompose(_ -> index.surveyIndex()))
                .toList())
        .thenCompose(
            surveys ->
                surveys.stream().allMatch(IndexShardStates::hasEveryPartition)
                        || surveys.stream().anyMatch(IndexShardStates::hasWriteSession)
                    ? removeDuplicates(surveys).thenCompose(_ -> keepIndices())
                    : failIfShardIsLost());
  }

  /** An index that has had writes was opened, and so has passed this step. */
  private CompletableFuture<Void> removeDuplicates(List<IndexShardStates> surveys) {
    return groups.awaitAll(
        IntStream.range(0, indices.size())
            .filter(index -> !surveys.get(index).hasWriteSession())
            .mapToObj(index -> indices.get(index).removeRestoredDuplicates(surveys.get(index))));
  }

  private CompletableFuture<Boolean> keepIndices() {
    return endRestore(/* opensIndices= */ true)
        .thenCompose(
            _ -> Futures.collectAll(indices.stream().map(IndexRecovery::recoverIndex).toList()))
        .thenApply(results -> results.contains(true));
  }

  private CompletableFuture<Boolean> failIfShardIsLost() {
    return indices.stream().anyMatch(IndexRecovery::hasLostShard)
        ? endRestore(/* opensIndices= */ false).thenApply(_ -> false)
        : completedFuture(false);
  }

  private CompletableFuture<Void> endRestore(boolean opensIndices) {
    return groups.retryWhileUnavailable(() -> groups.admin().endRestore(jobId, opensIndices));
  }
}
