package com.kavra.search.scheduler.workers;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.kavra.search.scheduler.DurationHistogram;
import com.kavra.search.scheduler.SearchLoad;
import java.time.Duration;

/** Derives the {@link SearchLoad} from the queue delays of simple tasks. Thread-safe. */
final class SearchLoadSampler {
  private static final long INTERVAL_NANOS = Duration.ofMillis(50).toNanos();
  private static final long IDLE_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();
  private static final int MIN_TASKS_PER_SECOND = 50;

  /** The tasks of a few searches arrive together, and are no steady traffic. */
  private static final int MIN_TASK_COUNT = 25;

  private static final double LONG_WAIT_SECONDS = 0.009;
  private static final double MAX_LONG_WAIT_SHARE = 0.05;

  private final DurationHistogram queueDelays;

  @GuardedBy("this")
  private Sample lastSample;

  /** The tasks beyond {@link #MIN_TASKS_PER_SECOND}, up to {@link #MIN_TASK_COUNT}. */
  @GuardedBy("this")
  private double excessTaskCount;

  @GuardedBy("this")
  private long idleStartNanos;

  @GuardedBy("this")
  private SearchLoad load = SearchLoad.IDLE;

  private record Sample(long timeNanos, long taskCount, long longWaitCount) {}

  SearchLoadSampler(DurationHistogram queueDelays, long nowNanos) {
    this.queueDelays = queueDelays;
    lastSample = new Sample(nowNanos, 0, 0);
    idleStartNanos = nowNanos;
  }

  synchronized SearchLoad getLoad(long nowNanos) {
    long elapsedNanos = nowNanos - lastSample.timeNanos;
    if (elapsedNanos < INTERVAL_NANOS) {
      return load;
    }
    Sample sample = takeSample(nowNanos);
    long taskCount = sample.taskCount - lastSample.taskCount;
    long longWaitCount = sample.longWaitCount - lastSample.longWaitCount;
    lastSample = sample;
    excessTaskCount =
        Math.clamp(
            excessTaskCount + (double) taskCount - MIN_TASKS_PER_SECOND * (elapsedNanos / 1e9),
            0,
            MIN_TASK_COUNT);
    if (excessTaskCount >= MIN_TASK_COUNT) {
      idleStartNanos = nowNanos + IDLE_TIMEOUT_NANOS;
    }
    if (nowNanos - idleStartNanos >= 0) {
      load = SearchLoad.IDLE;
    } else {
      load =
          longWaitCount > MAX_LONG_WAIT_SHARE * (double) taskCount
              ? SearchLoad.CONGESTED
              : SearchLoad.SERVING;
    }
    return load;
  }

  private Sample takeSample(long nowNanos) {
    long[] bucketCounts = queueDelays.getBucketCounts();
    long taskCount = 0;
    long longWaitCount = 0;
    for (int i = 0; i < bucketCounts.length; i++) {
      taskCount += bucketCounts[i];
      longWaitCount +=
          DurationHistogram.getUpperBoundSeconds(i) > LONG_WAIT_SECONDS ? bucketCounts[i] : 0;
    }
    return new Sample(nowNanos, taskCount, longWaitCount);
  }
}
