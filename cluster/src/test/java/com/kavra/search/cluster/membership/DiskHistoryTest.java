package com.kavra.search.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DiskHistoryTest {
  private final DiskHistory backup = DiskHistory.INITIAL.startBoot(11).advanceCounter();

  @Test
  void includesEveryEpochThatTheDiskPassedThrough() {
    DiskHistory later = backup.advanceCounter().startBoot(22).advanceCounter();

    assertThat(later.includesEpoch(backup.getCurrentEpoch())).isTrue();
    assertThat(later.includesEpoch(later.getCurrentEpoch())).isTrue();
  }

  @Test
  void detectsACopyTakenEarlierInTheSameBoot() {
    DiskEpoch remembered = backup.advanceCounter().getCurrentEpoch();

    assertThat(backup.startBoot(22).includesEpoch(remembered)).isFalse();
  }

  @Test
  void detectsARestoredCopyThatHasSinceRunLongerThanTheOriginal() {
    DiskEpoch remembered = backup.startBoot(22).advanceCounter().getCurrentEpoch();
    DiskHistory restored = backup.startBoot(33).advanceCounter().advanceCounter().startBoot(44);

    assertThat(restored.includesEpoch(remembered)).isFalse();
  }

  @Test
  void staysBoundedAndAcceptsAnEpochOlderThanItReaches() {
    DiskHistory history = backup;
    for (int nonce = 100; nonce < 200; nonce++) {
      history = history.startBoot(nonce);
    }

    assertThat(history.boots()).hasSizeLessThan(50);
    assertThat(history.includesEpoch(backup.getCurrentEpoch())).isTrue();
  }
}
