package com.kavra.search.cluster.shard.state;

import com.kavra.search.cluster.shard.protocol.ComparisonResult;
import com.kavra.search.cluster.shard.protocol.ComparisonResult.Outcome;
import com.kavra.search.cluster.shard.protocol.ComparisonState;
import com.kavra.search.cluster.shard.protocol.ShardCommand;
import com.kavra.search.engine.ContentDigest;
import com.kavra.search.engine.ShardEngine;
import com.kavra.search.model.ErrorType;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Applies the commands that compare a shard's replicas, and keeps this replica's last digest. The
 * installation of a checkpoint replaces it with the engine, so a digest never outlives the content
 * that it describes. The public methods are thread-safe.
 */
public final class ComparisonApplier {
  /** With the delay between retries, this many take at least a minute. */
  private static final int MIN_REPORTED_INCOMPLETE_COUNT = 3;

  private record LocalDigest(
      long comparisonId, CompletableFuture<ContentDigest> future, boolean isCopy) {}

  private final ShardMetadata metadata;
  private final ShardEngine engine;
  private final ShardDirectory directory;
  private volatile int consecutiveIncompleteCount;
  private volatile @Nullable LocalDigest localDigest;
  private volatile @Nullable ComparisonResult divergence;

  ComparisonApplier(ShardMetadata metadata, ShardEngine engine, ShardDirectory directory) {
    this.directory = directory;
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

  /**
   * Returns whether the last digest is that of a peer's checkpoint which no comparison has
   * confirmed since its copy. Its agreement with that peer proves nothing.
   */
  public boolean isUnconfirmedCopy() {
    LocalDigest digest = localDigest;
    return digest != null && digest.isCopy();
  }

  /** Returns whether each of the last comparisons lacked the digest of some replica. */
  public boolean isRepeatedlyIncomplete() {
    return consecutiveIncompleteCount >= MIN_REPORTED_INCOMPLETE_COUNT;
  }

  /** Returns the result for which this replica must be quarantined, or null if there was none. */
  public @Nullable ComparisonResult findDivergence() {
    return divergence;
  }

  /**
   * Refuses a peer's checkpoint if this replica may be the correct one of several that differ, and
   * has it quarantined instead. Blocks; callable on any thread.
   */
  void checkReplaceable(ComparisonState peerState) {
    if (peerState.hasUnresolvedDivergence()
        && directory.hasMarker(ShardDirectory.Marker.DISPUTED)) {
      divergence = peerState.lastResult();
      throw ErrorType.UNAVAILABLE.createException(
          "the checkpoint would overwrite a replica that differs from others without a majority");
    }
  }

  /** Must precede the installation of a peer's checkpoint. Blocks; callable on any thread. */
  void recordPeerCheckpoint() {
    directory.setMarker(ShardDirectory.Marker.COPIED, true);
  }

  void applyCommand(ShardCommand.ComparisonCommand command) {
    metadata.setComparisonState(
        switch (command) {
          case ShardCommand.RequestComparison _ ->
              getState().withPhase(ComparisonState.Phase.REQUESTED);
          case ShardCommand.ComputeDigest(long comparisonId) -> {
            cancelUnfinishedDigest();
            localDigest =
                new LocalDigest(
                    comparisonId,
                    engine.computeDigest(),
                    directory.hasMarker(ShardDirectory.Marker.COPIED));
            yield getState().withPhase(ComparisonState.Phase.RUNNING);
          }
          case ShardCommand.RecordComparison(ComparisonResult result) -> {
            cancelUnfinishedDigest();
            recordResult(result);
            yield getState().withResult(result);
          }
        });
  }

  private void recordResult(ComparisonResult result) {
    Outcome outcome = result.outcome();
    ContentDigest majorityDigest = result.majorityDigest();
    consecutiveIncompleteCount = outcome == Outcome.INCOMPLETE ? consecutiveIncompleteCount + 1 : 0;
    CompletableFuture<ContentDigest> scan = findDigest(result.comparisonId());
    ContentDigest digest =
        scan != null && scan.state() == Future.State.SUCCESS ? scan.resultNow() : null;
    if (outcome == Outcome.NO_MAJORITY) {
      directory.setMarker(ShardDirectory.Marker.DISPUTED, true);
    } else if (digest != null && majorityDigest != null && !digest.equals(majorityDigest)) {
      divergence = result;
    } else if (digest != null && (majorityDigest != null || outcome == Outcome.EQUAL)) {
      directory.setMarker(ShardDirectory.Marker.DISPUTED, false);
      directory.setMarker(ShardDirectory.Marker.COPIED, false);
    }
  }

  private void cancelUnfinishedDigest() {
    LocalDigest digest = localDigest;
    if (digest != null) {
      digest.future().cancel(/* mayInterruptIfRunning= */ false);
    }
  }
}
