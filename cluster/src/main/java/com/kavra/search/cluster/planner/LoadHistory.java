package com.kavra.search.cluster.planner;

import com.google.common.collect.EvictingQueue;
import java.time.Duration;
import java.util.Comparator;
import java.util.Queue;
import java.util.function.BinaryOperator;

/**
 * The latest load of one index, and its load at the search peak of the last week. A layout that is
 * chosen for that peak does not follow daily or weekly cycles. Not thread-safe.
 */
public final class LoadHistory {
  private static final long DAY_NANOS = Duration.ofDays(1).toNanos();
  private static final int RETAINED_DAY_COUNT = 7;

  /** By rate, because the highest CPU use may be that of a warm-up or of cold nodes. */
  private static final BinaryOperator<IndexLoad> MAX_BY_SEARCHES =
      BinaryOperator.maxBy(
          Comparator.comparingDouble(load -> load.readsPerSecond() / load.groupCount()));

  private final Queue<IndexLoad> earlierDailyPeaks = EvictingQueue.create(RETAINED_DAY_COUNT);
  private IndexLoad dailyPeak = IndexLoad.IDLE;
  private IndexLoad latestLoad = IndexLoad.IDLE;
  private long dayStartNanos;

  public LoadHistory(long nowNanos) {
    dayStartNanos = nowNanos;
  }

  public void recordLoad(IndexLoad load, long nowNanos) {
    if (nowNanos - dayStartNanos >= DAY_NANOS) {
      earlierDailyPeaks.add(dailyPeak);
      dailyPeak = IndexLoad.IDLE;
      dayStartNanos = nowNanos;
    }
    dailyPeak = MAX_BY_SEARCHES.apply(dailyPeak, load);
    latestLoad = load;
  }

  boolean coversWholeDay() {
    return !earlierDailyPeaks.isEmpty();
  }

  IndexLoad getLatestLoad() {
    return latestLoad;
  }

  IndexLoad getPeakLoad() {
    return earlierDailyPeaks.stream().reduce(dailyPeak, MAX_BY_SEARCHES);
  }
}
