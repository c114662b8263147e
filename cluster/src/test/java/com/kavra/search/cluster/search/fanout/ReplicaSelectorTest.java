package com.kavra.search.cluster.search.fanout;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.kavra.search.model.ShardId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ReplicaSelectorTest {
  private static final int ZONE_COUNT = 3;

  /** A lost zone of -1 is none. */
  @ParameterizedTest
  @CsvSource({"21,3,-1", "54,3,-1", "54,3,0", "81,3,2", "36,12,-1", "36,12,1"})
  void coordinatorsDivideEvenlyOverReplicas(int coordinatorCount, int replicaCount, int lostZone) {
    Multiset<Integer> replicaIndexes = HashMultiset.create();
    for (int rank = 0; rank < coordinatorCount; rank++) {
      if (rank % ZONE_COUNT != lostZone) {
        var role = new ReadDispatcher.CoordinatorRole(rank, coordinatorCount, /* expiryNanos= */ 0);
        replicaIndexes.add(
            ReplicaSelector.computeOffset(role, new ShardId(5), replicaCount) % replicaCount);
      }
    }

    assertThat(replicaIndexes.entrySet())
        .hasSize(replicaCount)
        .allMatch(entry -> entry.getCount() * replicaCount == replicaIndexes.size());
  }
}
