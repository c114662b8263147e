package com.kavra.search.cluster.comparison;

import com.kavra.search.cluster.shard.protocol.ComparisonResult.Outcome;
import com.kavra.search.cluster.shard.protocol.ComparisonResult.ReplicaDigest;
import com.kavra.search.engine.ContentDigest;
import com.kavra.search.model.NodeId;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides what the digests of one comparison show.
 *
 * @param unconfirmedCopies the replicas that have installed a peer's checkpoint since a comparison
 *     last confirmed them. They repeat any error of that peer.
 */
record DigestTally(
    List<NodeId> voters, List<ReplicaDigest> replicas, Set<NodeId> unconfirmedCopies) {
  /**
   * Returns the digest of a majority of the voters, or null. Search replicas cannot outvote them,
   * because many may be copies of one checkpoint. A sole voter needs one that agrees with it.
   * Unless all replicas agree, the digest also needs more independent replicas than any other.
   */
  @Nullable ContentDigest findMajorityDigest() {
    for (ContentDigest digest : getDistinctDigests()) {
      List<NodeId> nodes =
          replicas.stream()
              .filter(replica -> digest.equals(replica.digest()))
              .map(ReplicaDigest::node)
              .toList();
      if (nodes.size() > 1
          && nodes.stream().filter(voters::contains).count() > voters.size() / 2
          && (nodes.size() == replicas.size() || hasMostIndependentReplicas(digest))) {
        return digest;
      }
    }
    return null;
  }

  /**
   * Returns the outcome.
   *
   * @param hadUnresolvedDivergence whether the last outcome was {@code NO_MAJORITY}, which the mere
   *     absence of a replica does not end
   */
  Outcome computeOutcome(boolean hadUnresolvedDivergence) {
    if (getDistinctDigests().size() > 1) {
      return findMajorityDigest() == null ? Outcome.NO_MAJORITY : Outcome.MINORITY_DIFFERS;
    }
    if (replicas.stream().allMatch(replica -> replica.digest() != null)) {
      return Outcome.EQUAL;
    }
    return hadUnresolvedDivergence ? Outcome.NO_MAJORITY : Outcome.INCOMPLETE;
  }

  /** Another digest, or an absent replica, has at least one independent origin. */
  private boolean hasMostIndependentReplicas(ContentDigest digest) {
    return streamIndependentReplicas(digest).count()
        > getDistinctDigests().stream()
            .filter(other -> !other.equals(digest))
            .mapToLong(other -> streamIndependentReplicas(other).filter(voters::contains).count())
            .reduce(1, Math::max);
  }

  private Stream<NodeId> streamIndependentReplicas(ContentDigest digest) {
    return replicas.stream()
        .filter(replica -> digest.equals(replica.digest()))
        .map(ReplicaDigest::node)
        .filter(node -> !unconfirmedCopies.contains(node));
  }

  private List<ContentDigest> getDistinctDigests() {
    return replicas.stream()
        .map(ReplicaDigest::digest)
        .filter(Objects::nonNull)
        .distinct()
        .toList();
  }
}
