package com.kavra.search.scheduler;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Finds the {@linkplain SearchTask#computeShape shapes} whose tasks have become twice as frequent
 * as usual, relative to all other tasks. If all traffic grows alike, there is none. Thread-safe.
 */
final class SurgingShapes {
  private static final int SURGE_MULTIPLE = 2;

  /** A rare shape has this many recent tasks by chance. */
  private static final int TOLERATED_TASK_COUNT = 5;

  private static final int MIN_USUAL_SAMPLE_SIZE = 32;

  private final SlidingWindow usualShapes = new SlidingWindow(4096);
  private final SlidingWindow recentShapes = new SlidingWindow(2048);

  /** Adds a sample of the traffic that the workers serve without a queue. */
  void recordUsualTask(int shape) {
    usualShapes.addShape(shape);
  }

  void recordRecentTask(int shape) {
    recentShapes.addShape(shape);
  }

  boolean isSurging(int shape) {
    long usualCount = usualShapes.countShape(shape);
    long recentCount = recentShapes.countShape(shape);
    return usualShapes.getSize() >= MIN_USUAL_SAMPLE_SIZE
        && (recentCount - TOLERATED_TASK_COUNT) * (usualShapes.getSize() - usualCount)
            > SURGE_MULTIPLE * usualCount * Math.max(1, recentShapes.getSize() - recentCount);
  }

  private static final class SlidingWindow {
    private final AtomicReferenceArray<@Nullable Integer> ringBuffer;
    private final AtomicLong addedCount = new AtomicLong();
    private final Multiset<Integer> shapes = ConcurrentHashMultiset.create();

    SlidingWindow(int capacity) {
      ringBuffer = new AtomicReferenceArray<>(capacity);
    }

    void addShape(int shape) {
      shapes.add(shape);
      Integer evictedShape =
          ringBuffer.getAndSet(
              Math.floorMod(addedCount.getAndIncrement(), ringBuffer.length()), shape);
      if (evictedShape != null) {
        shapes.remove(evictedShape);
      }
    }

    int countShape(int shape) {
      return shapes.count(shape);
    }

    long getSize() {
      return Math.min(addedCount.get(), ringBuffer.length());
    }
  }
}
