package com.kavra.search.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DemotionPolicyTest {
  private static final long MILLISECOND = 1_000_000;
  private static final int FLOOD_SHAPE = 100;

  private final DemotionPolicy policy = new DemotionPolicy();

  @Test
  void keepsTheTailOfOrdinarySearchesWhileItDemotesAFlood() {
    int demotedFloodCount = 0;
    for (int round = 0; round < 1000; round++) {
      for (int i = 0; i < 100; i++) {
        policy.recordEndedTask(MILLISECOND / 2);
      }
      demotedFloodCount += isDemoted(FLOOD_SHAPE, 45) ? 1 : 0;

      assertThat(isDemoted(round % 10, 30)).isFalse();
    }
    assertThat(demotedFloodCount).isGreaterThan(950);
  }

  @Test
  void demotesAnyTaskAtTheHardLimit() {
    assertThat(isDemoted(1, 49)).isFalse();
    assertThat(isDemoted(1, 51)).isTrue();
  }

  private boolean isDemoted(int shape, int cpuMillis) {
    for (int usedMillis = 1; usedMillis < cpuMillis; usedMillis++) {
      if (policy.shouldDemote(usedMillis * MILLISECOND, MILLISECOND, () -> shape)) {
        return true;
      }
    }
    policy.recordEndedTask(cpuMillis * MILLISECOND);
    return false;
  }
}
