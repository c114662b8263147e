package com.kavra.search.scheduler.workers;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The queues of simple tasks, by the mean CPU time of their shape. Each level holds costs up to
 * twice those of the one before. How frequent a shape is has no effect. A last queue holds
 * outliers: the tasks that a backlogged level has found to be mispredicted. Thread-safe.
 */
final class CostLevels {
  private static final long FIRST_LEVEL_LIMIT_NANOS = 600_000;
  private static final int LEVEL_COUNT = 7;
  private static final int ASSUMED_OUTLIER_LEVEL = 4;

  /** Up to this level, which also holds unmeasured shapes, a node serves thousands a second. */
  private static final int LAST_LARGE_LEVEL = 2;

  private static final int LARGE_CAPACITY = 32_768;
  private static final int SMALL_CAPACITY = 4096;
  private static final int MAX_SHAPE_COUNT = 4096;

  private final TaskClock clock;
  private final NewShapeCost newShapeCost = new NewShapeCost();
  private final CostQueue[] queues = new CostQueue[LEVEL_COUNT + 1];
  private final LoadingCache<Integer, ShapeCost> costsByShape =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_SHAPE_COUNT)
          .build(CacheLoader.from(ShapeCost::new));

  /**
   * Spares most tasks two lookups in the cache, which took 1 µs each. A racing store is harmless.
   */
  private final @Nullable RecentShape[] recentShapes = new RecentShape[MAX_SHAPE_COUNT];

  private record RecentShape(int shape, ShapeCost cost) {}

  CostLevels(TaskClock clock) {
    this.clock = clock;
    long nowNanos = clock.getMonotonicNanos();
    Arrays.setAll(
        queues,
        level ->
            new CostQueue(level <= LAST_LARGE_LEVEL ? LARGE_CAPACITY : SMALL_CAPACITY, nowNanos));
  }

  ShapeCost getCost(int shape) {
    int slot = Math.floorMod(shape ^ (shape >>> 16), MAX_SHAPE_COUNT);
    RecentShape recent = recentShapes[slot];
    if (recent == null || recent.shape != shape) {
      recent = new RecentShape(shape, costsByShape.getUnchecked(shape));
      recentShapes[slot] = recent;
    }
    return recent.cost;
  }

  /** Records that a task of the shape of {@code cost} has taken {@code cpuNanos}. */
  void addSample(ShapeCost cost, long cpuNanos, long nowNanos) {
    if (!cost.isMeasured()) {
      newShapeCost.addSample(cpuNanos, nowNanos);
    }
    cost.addSample(cpuNanos, nowNanos);
  }

  CostQueue getQueue(ShapeCost cost) {
    long costNanos =
        cost.isMeasured()
            ? cost.getMeanNanos()
            : newShapeCost.estimateNanos(clock.getMonotonicNanos());
    int level = Long.SIZE - Long.numberOfLeadingZeros(costNanos / FIRST_LEVEL_LIMIT_NANOS);
    return queues[Math.min(level, LEVEL_COUNT - 1)];
  }

  CostQueue getQueue(TaskEntry entry) {
    return entry.isOutlier() ? getOutlierQueue() : getQueue(entry.getShapeCost());
  }

  /** Returns whether enough tasks of a shape were measured to rule out the last level. */
  boolean isKnownToBeSimple(ShapeCost cost) {
    return cost.isReliable() && !getQueue(cost).equals(queues[LEVEL_COUNT - 1]);
  }

  CostQueue getOutlierQueue() {
    return queues[LEVEL_COUNT];
  }

  /** Returns whether {@code entry} costs far more than the tasks of its level, and those wait. */
  boolean isNewOutlier(TaskEntry entry, long nowNanos) {
    ShapeCost cost = entry.getShapeCost();
    return !entry.isOutlier()
        && !entry.isFollowUp()
        && cost.isMeasured()
        && entry.getMeasuredCpuNanos() >= cost.getOutlierNanos()
        && getQueue(cost).hasBacklog(nowNanos);
  }

  /** Returns about how much more CPU time the tasks need than as many of the first level would. */
  long estimateExcessWorkNanos() {
    long workNanos = 0;
    for (int index = 1; index < queues.length; index++) {
      int level = index == LEVEL_COUNT ? ASSUMED_OUTLIER_LEVEL : index;
      long midpointNanos = (FIRST_LEVEL_LIMIT_NANOS << level) * 3 / 4;
      workNanos += (midpointNanos - FIRST_LEVEL_LIMIT_NANOS) * queues[index].getSize();
    }
    return workNanos;
  }

  /** Returns whether a level that is cheaper than that of {@code queue} refuses searches. */
  boolean isCheaperLevelShedding(CostQueue queue, long nowNanos) {
    for (int level = 0; !queues[level].equals(queue); level++) {
      if (queues[level].isShedding(nowNanos)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the lowest level that has recently started a task, or else the first. */
  CostQueue getCheapestActiveQueue(long nowNanos) {
    for (int level = 0; level < LEVEL_COUNT; level++) {
      if (queues[level].hasTraffic(nowNanos)) {
        return queues[level];
      }
    }
    return queues[0];
  }

  CostQueue getFirstQueue() {
    return queues[0];
  }

  /** Returns the lowest level that has a task. */
  @Nullable CostQueue findCheapestQueue() {
    for (CostQueue queue : queues) {
      if (queue.getSize() > 0) {
        return queue;
      }
    }
    return null;
  }

  /** Returns the level that has the first task by {@link TaskEntry#BY_RANK}. */
  @Nullable CostQueue findOldestQueue() {
    CostQueue oldestQueue = null;
    TaskEntry oldest = null;
    for (CostQueue queue : queues) {
      TaskEntry first = queue.peekFirst();
      if (first != null && (oldest == null || TaskEntry.BY_RANK.compare(first, oldest) < 0)) {
        oldestQueue = queue;
        oldest = first;
      }
    }
    return oldestQueue;
  }

  int countTasks() {
    int taskCount = 0;
    for (CostQueue queue : queues) {
      taskCount += queue.getSize();
    }
    return taskCount;
  }
}
