package com.kavra.search.cluster.shard.state;

import com.kavra.search.cluster.shard.protocol.ComparisonResult;
import com.kavra.search.cluster.shard.protocol.ComparisonState;
import com.kavra.search.cluster.shard.protocol.ShardCommand;
import com.kavra.search.engine.ContentDigest;
import com.kavra.search.engine.ShardEngine;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Applies the commands that compare a shard's replicas, and keeps this replica's last digest. The
 * installation of a checkpoint replaces it with the engine, so a digest never outlives the content
 * that it describes. The public methods are thread-safe.
 */
public final class ComparisonApplier {
  private record LocalDigest(long comparisonId, CompletableFuture<ContentDigest> future) {}

  private final ShardMetadata metadata;
  private final ShardEngine engine;
  private volatile @Nullable LocalDigest localDigest;
  private volatile @Nullable ComparisonResult divergence;

  ComparisonApplier(ShardMetadata metadata, ShardEngine engine) {
    this.metadata = metadata;
    this.engine = engine;
  }

  public ComparisonState getState() {
    return metadata.getComparisonState();
  }

  /** Returns this replica's digest, or null unless the last comparison has {@code comparisonId}. */
  public @Nullable CompletableFuture<ContentDigest> findDigest(long comparisonId) {
    LocalDigest digest = localDigest;
    return digest != null && digest.comparisonId() == comparisonId ? digest.future() : null;
  }

  /** Returns a result whose majority differs from this replica, or null if there was none. */
  public @Nullable ComparisonResult findDivergence() {
    return divergence;
  }

  void applyCommand(ShardCommand.ComparisonCommand command) {
    metadata.setComparisonState(
        switch (command) {
          case ShardCommand.RequestComparison _ ->
              getState().withPhase(ComparisonState.Phase.REQUESTED);
          case ShardCommand.ComputeDigest(long comparisonId) -> {
            cancelUnfinishedDigest();
            localDigest = new LocalDigest(comparisonId, engine.computeDigest());
            yield getState().withPhase(ComparisonState.Phase.RUNNING);
          }
          case ShardCommand.RecordComparison(ComparisonResult result) -> {
            cancelUnfinishedDigest();
            if (differsFromMajority(result)) {
              divergence = result;
            }
            yield getState().withResult(result);
          }
        });
  }

  private boolean differsFromMajority(ComparisonResult result) {
    CompletableFuture<ContentDigest> digest = findDigest(result.comparisonId());
    return result.majorityDigest() != null
        && digest != null
        && digest.state() == Future.State.SUCCESS
        && !digest.resultNow().equals(result.majorityDigest());
  }

  private void cancelUnfinishedDigest() {
    LocalDigest digest = localDigest;
    if (digest != null) {
      digest.future().cancel(/* mayInterruptIfRunning= */ false);
    }
  }
}
