package com.kavra.search.scheduler;

import com.google.common.cache.CacheBuilder;
import java.time.Duration;
import java.util.Map;

/**
 * Finds the {@linkplain SearchTask#computeShape shapes} most of whose recent tasks were long.
 * Thread-safe; a race loses one sample.
 */
final class CostlyShapes {
  /** The tail of a light shape almost never gives this many more long tasks than short ones. */
  private static final int MIN_COSTLY_SCORE = 3;

  private static final int MAX_ABSOLUTE_SCORE = 4;
  private static final int MAX_SHAPE_COUNT = 4096;

  /** A shape may have been long only because the code or a cache was cold. */
  private static final long SCORE_VALIDITY_NANOS = Duration.ofSeconds(10).toNanos();

  private static final long SAMPLE_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();

  /** The number of long tasks less that of short ones. */
  private record Score(int value, long updateNanos) {}

  private final Map<Integer, Score> scoresByShape =
      CacheBuilder.newBuilder().maximumSize(MAX_SHAPE_COUNT).<Integer, Score>build().asMap();

  void recordTask(int shape, boolean isLong, long nowNanos) {
    int value = getScore(shape, nowNanos) + (isLong ? 1 : -1);
    scoresByShape.put(
        shape, new Score(Math.clamp(value, -MAX_ABSOLUTE_SCORE, MAX_ABSOLUTE_SCORE), nowNanos));
  }

  boolean isCostly(int shape, long nowNanos) {
    return getScore(shape, nowNanos) >= MIN_COSTLY_SCORE;
  }

  /** Returns whether no task of {@code shape} has been recorded recently. */
  boolean needsSample(int shape, long nowNanos) {
    Score score = scoresByShape.get(shape);
    return score == null || nowNanos - score.updateNanos > SAMPLE_INTERVAL_NANOS;
  }

  private int getScore(int shape, long nowNanos) {
    Score score = scoresByShape.get(shape);
    return score == null || nowNanos - score.updateNanos > SCORE_VALIDITY_NANOS ? 0 : score.value;
  }
}
