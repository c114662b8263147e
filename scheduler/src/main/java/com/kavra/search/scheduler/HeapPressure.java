package com.kavra.search.scheduler;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.time.Duration;
import java.util.List;

/**
 * Tells when live objects nearly fill the heap, although every reservation has succeeded: the write
 * buffer, merges, caches and requests have separate limits, and reservations are estimates.
 * Thread-safe.
 */
final class HeapPressure {
  private static final double MAX_LIVE_FRACTION = 0.92;

  /** What a collection has found stops counting after this long, since no other may follow. */
  private static final long VALIDITY_NANOS = Duration.ofSeconds(1).toNanos();

  /** The old generation. Only pools that are not emptied by each collection have thresholds. */
  private final List<MemoryPoolMXBean> pools =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
          .toList();

  private volatile long lastLiveBytes;
  private volatile long expiryNanos;

  /** Returns whether a recent collection left the old generation full. Takes microseconds. */
  boolean isHeapFull() {
    for (MemoryPoolMXBean pool : pools) {
      MemoryUsage live = pool.getCollectionUsage();
      if (isFull(live) && isFull(pool.getUsage())) {
        if (live.getUsed() != lastLiveBytes) {
          expiryNanos = System.nanoTime() + VALIDITY_NANOS;
          lastLiveBytes = live.getUsed();
        }
        return System.nanoTime() - expiryNanos < 0;
      }
    }
    return false;
  }

  private static boolean isFull(MemoryUsage usage) {
    return usage.getMax() > 0 && usage.getUsed() > MAX_LIVE_FRACTION * usage.getMax();
  }
}
