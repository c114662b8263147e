package com.kavra.search.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class BulkLoadDetectorTest {
  private long documentCount;
  private long nowNanos;
  private final BulkLoadDetector detector =
      new BulkLoadDetector(() -> documentCount, () -> nowNanos);

  @Test
  void reportsALoadThroughShortPausesAndIgnoresAFeed() {
    assertThat(runSecond(/* addedCount= */ 200)).isFalse();
    assertThat(runSecond(20_000)).isTrue();
    assertThat(runSecond(0)).isTrue();
    assertThat(runSecond(0)).isTrue();
    assertThat(runSecond(200)).isFalse();
  }

  private boolean runSecond(int addedCount) {
    documentCount += addedCount;
    nowNanos += 1_000_000_000;
    return detector.isLoading();
  }
}
