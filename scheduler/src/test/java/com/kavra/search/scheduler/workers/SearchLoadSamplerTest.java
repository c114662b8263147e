package com.kavra.search.scheduler.workers;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.scheduler.DurationHistogram;
import com.kavra.search.scheduler.SearchLoad;
import org.junit.jupiter.api.Test;

final class SearchLoadSamplerTest {
  private static final long MILLISECOND = 1_000_000;

  private final DurationHistogram queueDelays = new DurationHistogram();
  private final SearchLoadSampler sampler = new SearchLoadSampler(queueDelays, 0);
  private long nowNanos;

  @Test
  void followsTheRateAndTheWaitOfSearches() {
    assertThat(runSecond(/* promptCount= */ 5, /* delayedCount= */ 5)).isEqualTo(SearchLoad.IDLE);
    assertThat(runSecond(1000, 10)).isEqualTo(SearchLoad.SERVING);
    assertThat(runSecond(1000, 100)).isEqualTo(SearchLoad.CONGESTED);
    assertThat(runSecond(0, 0)).isEqualTo(SearchLoad.SERVING);
    assertThat(runSecond(0, 0)).isEqualTo(SearchLoad.IDLE);
  }

  @Test
  void ignoresTheTasksOfOccasionalSearches() {
    for (int sample = 0; sample < 100; sample++) {
      for (int task = 0; sample % 10 == 0 && task < 12; task++) {
        queueDelays.recordDuration(MILLISECOND);
      }
      nowNanos += 50 * MILLISECOND;
      assertThat(sampler.getLoad(nowNanos)).isEqualTo(SearchLoad.IDLE);
    }
  }

  private SearchLoad runSecond(int promptCount, int delayedCount) {
    for (int i = 0; i < promptCount + delayedCount; i++) {
      queueDelays.recordDuration(i < promptCount ? MILLISECOND : 10 * MILLISECOND);
    }
    nowNanos += 1000 * MILLISECOND;
    return sampler.getLoad(nowNanos);
  }
}
