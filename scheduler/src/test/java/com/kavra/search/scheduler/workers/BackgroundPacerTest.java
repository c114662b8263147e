package com.kavra.search.scheduler.workers;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class BackgroundPacerTest {
  private long nowNanos;

  @Test
  void taskNeverSleepsWhileSearchesDoNotQueue() {
    assertThat(computeWorkingShare(BackgroundPacer.MAX_QUEUE_DELAY_NANOS)).isEqualTo(1);
  }

  @Test
  void taskKeepsAFifthOfTheTimeUnderLastingOverload() {
    assertThat(computeWorkingShare(Long.MAX_VALUE)).isBetween(0.19, 0.22);
  }

  @Test
  @ExpectedToFail(
      value = "Each thread keeps its own share, so catching up on indexing delays searches",
      withExceptions = AssertionError.class)
  void fourThreadsOfATwoCoreNodeTogetherKeepAFifthOfItsTime() {
    double usedCores = 0;
    for (int thread = 0; thread < 4; thread++) {
      nowNanos = 0;
      usedCores += computeWorkingShare(Long.MAX_VALUE);
    }
    assertThat(usedCores / 2).isLessThanOrEqualTo(0.22);
  }

  private double computeWorkingShare(long queueDelayNanos) {
    Runnable pacer =
        new BackgroundPacer(
            BackgroundPacer.Policy.INDEXING,
            () -> queueDelayNanos,
            () -> nowNanos,
            nanos -> nowNanos += nanos);
    int stepCount = 100_000;
    int stepNanos = 1_000;
    for (int step = 0; step < stepCount; step++) {
      nowNanos += stepNanos;
      pacer.run();
    }
    return (double) stepCount * stepNanos / (double) nowNanos;
  }
}
