package com.kavra.search.cluster.job;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.kavra.search.cluster.shard.protocol.ComparisonResult;
import com.kavra.search.cluster.shard.protocol.ComparisonResult.Outcome;
import com.kavra.search.cluster.shard.protocol.ComparisonState;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.cluster.ShardState;
import com.kavra.search.model.job.CancellationCause;
import com.kavra.search.model.job.JobIndex;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * One comparison of the copies of every shard of a live reindex's source, whose reads go to any
 * copy. Confined to the job executor.
 */
final class SourceComparison {
  private final JobAttempt attempt;
  private final JobIndex source;

  /** The state before each request, which a new leader can repeat until it has applied that. */
  private final Map<ShardId, ComparisonState> previousStates = new HashMap<>();

  private final Set<ShardId> comparedShards = new HashSet<>();
  private boolean hasFoundDifference;
  private boolean isComplete;

  SourceComparison(JobAttempt attempt, JobIndex source) {
    this.attempt = attempt;
    this.source = source;
  }

  /** Returns whether each shard has ended a comparison that began after the first poll. */
  boolean isComplete() {
    return isComplete;
  }

  /** Requests the missing comparisons and reads the others. Cancels the job if copies differ. */
  CompletableFuture<Void> pollShards() {
    return attempt.callWithRetries(
        () -> {
          List<ShardInfo> shards = listRemainingShards();
          return CompletableFuture.allOf(
                  shards.stream().map(this::pollShard).toArray(CompletableFuture[]::new))
              .thenComposeAsync(_ -> finishPoll(), attempt.context.executor());
        });
  }

  private CompletableFuture<Void> finishPoll() {
    if (!hasFoundDifference) {
      isComplete = listRemainingShards().isEmpty();
      return completedFuture(null);
    }
    return attempt.cancelJob(CancellationCause.DIFFERING_COPIES);
  }

  private List<ShardInfo> listRemainingShards() {
    ClusterMap map = attempt.context.mapSource().getMap();
    FeatureVersion version = map.resolveIndex(source.id(), source.name()).schema().featureVersion();
    return !version.isAtLeast(FeatureVersion.V4)
        ? List.of()
        : map.getShards(source.id()).stream()
            .filter(shard -> shard.state() != ShardState.CREATING)
            .filter(shard -> shard.getServingReplicas().size() > 1)
            .filter(shard -> !comparedShards.contains(shard.id()))
            .toList();
  }

  private CompletableFuture<Void> pollShard(ShardInfo shard) {
    return attempt
        .context
        .shardClient()
        .getComparisonState(shard)
        .thenComposeAsync(state -> handleState(shard, state), attempt.context.executor());
  }

  private CompletableFuture<Void> handleState(ShardInfo shard, ComparisonState state) {
    ComparisonState previous = previousStates.get(shard.id());
    if (previous == null) {
      return attempt
          .context
          .shardClient()
          .requestComparison(shard)
          .thenRunAsync(() -> previousStates.put(shard.id(), state), attempt.context.executor());
    }
    ComparisonResult result = state.lastResult();
    if (result != null && !result.equals(previous.lastResult())) {
      if (result.outcome() == Outcome.MINORITY_DIFFERS || result.outcome() == Outcome.NO_MAJORITY) {
        hasFoundDifference = true;
      } else if (state.phase() == ComparisonState.Phase.IDLE) {
        // In another phase, the result is that of a comparison which began before the request.
        comparedShards.add(shard.id());
      }
    }
    return completedFuture(null);
  }
}
