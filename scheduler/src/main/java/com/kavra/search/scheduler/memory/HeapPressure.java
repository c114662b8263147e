package com.kavra.search.scheduler.memory;

import static java.util.Objects.requireNonNull;

import com.sun.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.util.List;
import java.util.Set;

/**
 * Tells when live objects nearly fill the heap, although every reservation has succeeded: the write
 * buffer, merges, caches and requests have separate limits, and reservations are estimates.
 * Thread-safe.
 */
final class HeapPressure {
  private static final double MAX_LIVE_FRACTION = 0.92;

  /** What a collection has found stops counting after this long, since no other may follow. */
  private static final long VALIDITY_MILLIS = 1000;

  /** The partial collections of G1 leave garbage, so they do not tell what is live. */
  private static final Set<String> FULL_COLLECTOR_NAMES =
      Set.of("G1 Old Generation", "MarkSweepCompact", "PS MarkSweep", "ZGC Major Cycles");

  static final HeapPressure PROCESS = new HeapPressure();

  /** The old generation. Only pools that are not emptied by each collection have thresholds. */
  private final List<MemoryPoolMXBean> pools =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
          .toList();

  private final long maxOldBytes =
      pools.stream()
          .mapToLong(pool -> pool.getUsage().getMax())
          .filter(maxBytes -> maxBytes > 0)
          .max()
          .orElse(Runtime.getRuntime().maxMemory());

  private HeapPressure() {}

  /** Returns whether a recent full collection left the old generation full. Takes microseconds. */
  boolean isHeapFull() {
    for (MemoryPoolMXBean pool : pools) {
      if (isFull(pool.getUsage()) && wasFullAfterRecentCollection(pool)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the use of the old generation, which includes garbage. */
  long readOldBytes() {
    return pools.stream().mapToLong(pool -> pool.getUsage().getUsed()).max().orElse(0);
  }

  long getMaxOldBytes() {
    return maxOldBytes;
  }

  private static boolean wasFullAfterRecentCollection(MemoryPoolMXBean pool) {
    long uptimeMillis = ManagementFactory.getRuntimeMXBean().getUptime();
    return ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class).stream()
        .filter(collector -> FULL_COLLECTOR_NAMES.contains(collector.getName()))
        .map(GarbageCollectorMXBean::getLastGcInfo)
        .anyMatch(
            collection ->
                collection != null
                    && uptimeMillis - collection.getEndTime() < VALIDITY_MILLIS
                    && isFull(
                        requireNonNull(collection.getMemoryUsageAfterGc().get(pool.getName()))));
  }

  private static boolean isFull(MemoryUsage usage) {
    return usage.getMax() > 0 && usage.getUsed() > MAX_LIVE_FRACTION * usage.getMax();
  }
}
