package com.kavra.search.simulation.check;

import com.kavra.search.engine.DocumentState;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.job.JobCounter;
import com.kavra.search.model.job.JobState;
import com.kavra.search.simulation.cluster.ClusterObserver;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.engine.Listing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * No job changes a document twice or after its end, and a job without a failure counts exactly.
 * Each job adds its own number to the value of a document, which identifies its writes.
 */
public final class JobWriteChecker implements ClusterObserver {
  private final Set<AppliedWrite> appliedWrites = new HashSet<>();
  private final Map<Long, Set<String>> changedIdsByIncrement = new HashMap<>();
  private final Set<Long> endedIncrements = new HashSet<>();

  /** An error inside an engine would only stop its replica. */
  private final List<InvariantViolation> writeViolations = new ArrayList<>();

  /** The same on each replica, and in each replay. */
  private record AppliedWrite(String id, long version) {}

  @Override
  public void onWriteApplied(
      SimulatedNode node,
      ShardId shard,
      PartitionId partition,
      DocumentState previous,
      DocumentState current) {
    if (previous == null || !appliedWrites.add(new AppliedWrite(current.id(), current.version()))) {
      return;
    }
    long increment = Listing.readValue(current.source()) - Listing.readValue(previous.source());
    if (endedIncrements.contains(increment)) {
      writeViolations.add(
          createViolation(increment, "changed [" + current.id() + "] after its end"));
    } else if (!getChangedIds(increment).add(current.id())) {
      writeViolations.add(createViolation(increment, "changed [" + current.id() + "] twice"));
    }
  }

  /** Throws the first violation among the writes so far. */
  public void checkWrites() {
    if (!writeViolations.isEmpty()) {
      throw writeViolations.getFirst();
    }
  }

  /**
   * Returns whether the job has newly ended without a failure. A failure may name a write whose
   * outcome is unknown, and which can still apply.
   */
  public boolean recordEnd(long increment, JobState state) {
    return state.result().error() == null
        && state.result().failures().isEmpty()
        && endedIncrements.add(increment);
  }

  /** Like {@link #recordEnd(long, JobState)}, and checks the counts. */
  public void recordEnd(long increment, JobState state, int documentCount) {
    if (!recordEnd(increment, state)) {
      return;
    }
    long updatedCount = state.progress().getCount(JobCounter.UPDATED);
    long conflictCount = state.progress().getCount(JobCounter.VERSION_CONFLICTS);
    int changedCount = getChangedIds(increment).size();
    if (updatedCount != changedCount
        || (!state.isCancelled() && updatedCount + conflictCount != documentCount)) {
      throw createViolation(
          increment,
          "changed %d of %d documents, and reported %d updates and %d conflicts"
              .formatted(changedCount, documentCount, updatedCount, conflictCount));
    }
  }

  /** Returns how many jobs have ended without a failure. */
  public int getSuccessCount() {
    return endedIncrements.size();
  }

  private Set<String> getChangedIds(long increment) {
    return changedIdsByIncrement.computeIfAbsent(increment, _ -> new HashSet<>());
  }

  private static InvariantViolation createViolation(long increment, String detail) {
    return new InvariantViolation("Exactly once", "the job that adds " + increment + " " + detail);
  }
}
