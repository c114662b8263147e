package com.kavra.search.replication.group.leader;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.model.NodeId;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A leader that can append one entry every millisecond, and a follower that applies fewer. */
final class LagThrottleTest {
  private static final NodeId FOLLOWER = new NodeId(1);
  private static final int ENTRY_BYTES = 1000;
  private static final int MAX_LAG_ENTRIES = 500;

  private boolean isServingSearches;
  private boolean hasDiskSpace;
  private final LagThrottle throttle =
      new LagThrottle((long) MAX_LAG_ENTRIES * ENTRY_BYTES, () -> isServingSearches);
  private long nowMillis;
  private long leaderIndex;
  private long followerIndex;

  @Test
  void slowVoterStaysWithinTheLimit() {
    runLoad(20_000, /* millisPerAppliedEntry= */ 2, List.of(FOLLOWER));

    assertThat(leaderIndex - followerIndex).isLessThan(MAX_LAG_ENTRIES * 6 / 5);
    assertThat(followerIndex).isEqualTo(10_000);
  }

  /** The lag grows past the marks that a leader usually keeps. */
  @Test
  void voterThatStoresItsEntriesDelaysNothingUntilItsDiskFills() {
    hasDiskSpace = true;
    assertThat(runLoad(60_000, /* millisPerAppliedEntry= */ 2, List.of(FOLLOWER)))
        .isEqualTo(60_000);

    hasDiskSpace = false;
    runLoad(1000, /* millisPerAppliedEntry= */ 2, List.of(FOLLOWER));
    assertThat(runLoad(1000, /* millisPerAppliedEntry= */ 2, List.of(FOLLOWER)))
        .isBetween(400L, 500L);
  }

  @Test
  void voterThatStoresItsEntriesStaysWithinTheLimitBesideSearches() {
    hasDiskSpace = true;
    isServingSearches = true;
    runLoad(20_000, /* millisPerAppliedEntry= */ 2, List.of(FOLLOWER));

    assertThat(leaderIndex - followerIndex).isLessThan(MAX_LAG_ENTRIES * 6 / 5);
  }

  @Test
  void slowLearnerDelaysNothing() {
    assertThat(runLoad(5000, /* millisPerAppliedEntry= */ 2, List.of())).isEqualTo(5000);
  }

  @Test
  void voterThatStopsIsIgnoredAfterASecondAndStopsNoWritesWhenItReturns() {
    runLoad(5000, /* millisPerAppliedEntry= */ 2, List.of(FOLLOWER));

    assertThat(runLoad(5000, Integer.MAX_VALUE, List.of(FOLLOWER))).isGreaterThanOrEqualTo(4000);
    assertThat(runLoad(1000, /* millisPerAppliedEntry= */ 2, List.of(FOLLOWER)))
        .isBetween(400L, 500L);
  }

  /** Returns how many entries the leader appended. */
  private long runLoad(int durationMillis, int millisPerAppliedEntry, List<NodeId> voters) {
    long startIndex = leaderIndex;
    for (int i = 0; i < durationMillis; i++) {
      long nowNanos = Duration.ofMillis(++nowMillis).toNanos();
      if (!throttle.isThrottled(voters, nowNanos)) {
        throttle.recordAppend(ENTRY_BYTES);
        throttle.recordAppliedEntry(++leaderIndex, ENTRY_BYTES);
      }
      if (nowMillis % millisPerAppliedEntry == 0 && followerIndex < leaderIndex) {
        throttle.recordProgress(FOLLOWER, ++followerIndex, nowNanos);
        if (hasDiskSpace) {
          throttle.recordStoredIndex(FOLLOWER, leaderIndex);
        }
      }
    }
    return leaderIndex - startIndex;
  }
}
