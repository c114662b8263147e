package com.kavra.search.cluster.shard.protocol;

import com.kavra.search.engine.ContentDigest;
import com.kavra.search.model.NodeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The digests that the replicas of a shard had at one {@link ShardCommand.ComputeDigest} entry.
 *
 * @param endEpochMillis the leader's wall clock, which only schedules the next comparison
 * @param durationMillis the time until the last digest arrived
 * @param majorityDigest that of a majority of the voters, if at least two replicas have it
 */
public record ComparisonResult(
    long comparisonId,
    long endEpochMillis,
    long durationMillis,
    Outcome outcome,
    @Nullable ContentDigest majorityDigest,
    List<ReplicaDigest> replicas) {
  /** What the digests show. The names are stored. */
  public enum Outcome {
    /** Every replica has the same digest. */
    EQUAL,
    /** No two digests differ, but a replica supplied none. */
    INCOMPLETE,
    /** Some replicas differ from the majority, and are replaced. */
    MINORITY_DIFFERS,
    /** Replicas differ, and nothing shows which are correct. */
    NO_MAJORITY
  }

  /** {@code digest} is null if the replica on {@code node} supplied none. */
  public record ReplicaDigest(NodeId node, @Nullable ContentDigest digest) {}

  /** Returns the nodes whose replica has {@link #majorityDigest}. */
  public List<NodeId> getMajorityNodes() {
    return replicas.stream()
        .filter(replica -> majorityDigest != null && majorityDigest.equals(replica.digest()))
        .map(ReplicaDigest::node)
        .toList();
  }
}
