package com.kavra.search.scheduler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.atIndex;

import org.junit.jupiter.api.Test;

final class DurationHistogramTest {
  @Test
  void eachBoundSeparatesTwoBuckets() {
    for (int index = 0; index < DurationHistogram.BUCKET_COUNT - 1; index++) {
      long boundNanos = Math.round(DurationHistogram.getUpperBoundSeconds(index) * 1e9);
      DurationHistogram histogram = new DurationHistogram();

      histogram.recordDuration(boundNanos - 1);
      histogram.recordDuration(boundNanos);

      assertThat(histogram.getBucketCounts())
          .contains(1, atIndex(index))
          .contains(1, atIndex(index + 1));
    }
  }
}
