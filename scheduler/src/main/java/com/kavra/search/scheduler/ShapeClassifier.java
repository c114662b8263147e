package com.kavra.search.scheduler;

import java.time.Duration;

/**
 * Decides by their recent tasks which {@linkplain SearchTask#computeShape shapes} yield to the
 * others. Thread-safe.
 */
final class ShapeClassifier {
  /** Three quarters of a time slice. */
  static final long LONG_TASK_NANOS = Duration.ofMillis(3).toNanos() / 2;

  /** A shorter task costs little more than its refusal. */
  private static final long MODERATE_TASK_NANOS = LONG_TASK_NANOS / 3;

  private static final int PPM = 1_000_000;

  private static final long OVERRUN_MEMORY_NANOS = Duration.ofMillis(500).toNanos();
  private static final long SURGE_MEMORY_NANOS = Duration.ofSeconds(1).toNanos();

  /** Stands for the shapes of short tasks, since computing one parses its request again. */
  private static final int UNCOMPUTED_SHAPE = Integer.MIN_VALUE;

  /** The one shape of {@link #combinedFloodDetector}. */
  private static final int ALL_SHAPES = 0;

  private final TaskClock clock;
  private final FloodDetector floodDetector;
  private final FloodDetector combinedFloodDetector;
  private final CostlyShapes costlyShapes = new CostlyShapes();
  private final SurgingShapes surgingShapes = new SurgingShapes();

  /** Of the surging shapes, those whose tasks mostly reach {@link #MODERATE_TASK_NANOS}. */
  private final CostlyShapes moderateShapes = new CostlyShapes();

  /** The tasks in a million that reach {@link #MODERATE_TASK_NANOS}. */
  private final MovingAverage usualModeratePpm = new MovingAverage(0, 256);

  private final MovingAverage recentModeratePpm = new MovingAverage(0, 32);

  /** After this time no shape of moderate cost surges. */
  private volatile long surgeEndNanos;

  /** Two recent overruns show new code whose tasks have not ended yet. */
  private volatile long previousOverrunNanos;

  private volatile long lastOverrunNanos;

  ShapeClassifier(int workerCount, TaskClock clock) {
    this.clock = clock;
    surgeEndNanos = clock.getMonotonicNanos();
    lastOverrunNanos = surgeEndNanos - OVERRUN_MEMORY_NANOS;
    previousOverrunNanos = lastOverrunNanos;
    floodDetector = new FloodDetector(workerCount, clock.getMonotonicNanos());
    combinedFloodDetector = new FloodDetector(workerCount, clock.getMonotonicNanos());
  }

  /** Returns whether the long tasks of all shapes together flood the workers. */
  boolean hasFlood(long nowNanos) {
    return combinedFloodDetector.isFlooding(() -> ALL_SHAPES, nowNanos);
  }

  /**
   * @param includesCostlyShapes whether a shape counts even if it does not flood the workers alone
   */
  boolean isFlooding(TaskEntry entry, boolean includesCostlyShapes, long nowNanos) {
    return (includesCostlyShapes || floodDetector.isFlooding(entry::getShape, nowNanos))
        && (costlyShapes.isCostly(entry.getShape(), nowNanos)
            || floodDetector.isFloodSustained(entry.getShape(), nowNanos));
  }

  /**
   * Returns whether the shape of {@code entry} is unusually frequent, and of at least moderate
   * cost.
   */
  boolean isSurging(TaskEntry entry, long nowNanos) {
    return nowNanos - surgeEndNanos < 0
        && surgingShapes.isSurging(entry.getShape())
        && moderateShapes.isCostly(entry.getShape(), nowNanos);
  }

  boolean needsSample(int shape, long nowNanos) {
    return costlyShapes.needsSample(shape, nowNanos);
  }

  /**
   * Returns whether far more of the latest tasks than usual are of at least moderate cost. That
   * shows before their shapes do.
   */
  boolean hasCostRisen(long nowNanos) {
    return nowNanos - previousOverrunNanos < OVERRUN_MEMORY_NANOS
        || recentModeratePpm.getMean() - usualModeratePpm.getMean() > PPM / 5;
  }

  void recordUsualTask(int shape, long firstSliceNanos) {
    usualModeratePpm.addSample(firstSliceNanos >= MODERATE_TASK_NANOS ? PPM : 0);
    surgingShapes.recordUsualTask(shape);
  }

  void recordDeferredTask(int shape) {
    surgingShapes.recordRecentTask(shape);
  }

  /** Records a first slice that has lost its worker. */
  void recordOverrun(int shape) {
    previousOverrunNanos = lastOverrunNanos;
    lastOverrunNanos = clock.getMonotonicNanos();
    recordLongSlice(shape, Long.MAX_VALUE);
    costlyShapes.recordTask(shape, /* isLong= */ true, clock.getMonotonicNanos());
  }

  /**
   * A task is long by the sum of its slices, because a preempted slice ends with little CPU time.
   */
  void recordMeasuredSlice(
      TaskEntry entry, long sliceCpuNanos, long startNanos, boolean isFlooded) {

    long taskCpuNanos = entry.getMeasuredCpuNanos();
    boolean wasLong = taskCpuNanos - sliceCpuNanos >= LONG_TASK_NANOS;
    boolean isLong = taskCpuNanos >= LONG_TASK_NANOS;
    if (isLong) {
      // The shares of the workers are elapsed time.
      long elapsedNanos = clock.getMonotonicNanos() - startNanos;
      double slowdown = (double) elapsedNanos / Math.max(1, sliceCpuNanos);
      recordLongSlice(
          entry.getShape(), wasLong ? elapsedNanos : (long) (slowdown * (double) taskCpuNanos));
    }
    if (wasLong || !(isLong || entry.hasSucceeded())) {
      return;
    }
    if (isFlooded || hasFlood(startNanos)) {
      costlyShapes.recordTask(entry.getShape(), isLong, startNanos);
    }
    boolean isModerate = taskCpuNanos >= MODERATE_TASK_NANOS;
    recentModeratePpm.addSample(isModerate ? PPM : 0);
    if (!isModerate && startNanos - surgeEndNanos >= 0) {
      surgingShapes.recordRecentTask(UNCOMPUTED_SHAPE);
      return;
    }
    surgingShapes.recordRecentTask(entry.getShape());
    if (surgingShapes.isSurging(entry.getShape())) {
      moderateShapes.recordTask(entry.getShape(), isModerate, startNanos);
      if (isModerate) {
        surgeEndNanos = startNanos + SURGE_MEMORY_NANOS;
      }
    }
  }

  private void recordLongSlice(int shape, long sliceNanos) {
    long nowNanos = clock.getMonotonicNanos();
    floodDetector.recordLongSlice(shape, sliceNanos, nowNanos);
    combinedFloodDetector.recordLongSlice(ALL_SHAPES, sliceNanos, nowNanos);
  }
}
