package com.kavra.search.cluster.shard.protocol;

import org.jspecify.annotations.Nullable;

/**
 * What a shard's log says about the comparison of its replicas. A new leader starts a comparison
 * unless the phase is {@code IDLE}.
 */
public record ComparisonState(Phase phase, @Nullable ComparisonResult lastResult) {
  public static final ComparisonState INITIAL = new ComparisonState(Phase.IDLE, null);

  /** The names are stored. */
  public enum Phase {
    IDLE,
    REQUESTED,
    RUNNING
  }

  public ComparisonState withPhase(Phase newPhase) {
    return new ComparisonState(newPhase, lastResult);
  }

  /** A request that followed the start of the comparison remains pending. */
  public ComparisonState withResult(ComparisonResult result) {
    return new ComparisonState(phase == Phase.RUNNING ? Phase.IDLE : phase, result);
  }

  /** Returns whether the replicas differ, and no majority shows which are correct. */
  public boolean hasUnresolvedDivergence() {
    return lastResult != null && lastResult.outcome() == ComparisonResult.Outcome.NO_MAJORITY;
  }
}
