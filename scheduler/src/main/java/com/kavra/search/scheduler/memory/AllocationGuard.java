package com.kavra.search.scheduler.memory;

import com.kavra.search.model.ErrorType;

/**
 * Ends a request that fills the heap with objects that no account counts.
 *
 * <p>The JVM measures what a thread allocates, but not what it retains. So a request is ended only
 * if it has allocated much more than it has reserved, and the uncounted part of the old generation
 * has meanwhile taken half of the heap that was free. See journal/allocation-guard.md. Thread-safe.
 */
public final class AllocationGuard {
  /** A request that has allocated less of the heap, beyond its reservation, is never ended. */
  private static final double MIN_ALLOCATED_FRACTION = 1.0 / 128;

  private static final double MIN_USED_FRACTION = 0.7;
  private static final double MIN_GROWTH_FRACTION = 0.125;

  private final HeapAccounts heap;
  private final HeapPressure pressure = HeapPressure.PROCESS;
  private long allocatedBytes;

  // The lowest values since the first check.
  private long minUsedBytes = Long.MAX_VALUE;
  private long minUncountedBytes = Long.MAX_VALUE;

  public AllocationGuard(HeapAccounts heap) {
    this.heap = heap;
  }

  public synchronized void recordAllocation(long byteCount) {
    allocatedBytes += byteCount;
  }

  /** Throws a 429 if the request, which holds {@code reservedBytes}, may exhaust the heap. */
  public void checkGrowth(long reservedBytes) {
    if (!isFillingHeap(reservedBytes)) {
      return;
    }
    // The old generation includes garbage.
    HeapReservation.collectSmallHeap();
    if (isFillingHeap(reservedBytes)) {
      throw ErrorType.BUSY.createException(
          "the request has allocated more than the %d bytes of memory that it reserved, and the node is near the limit of its heap; retry later, or send a smaller request",
          reservedBytes);
    }
  }

  private synchronized boolean isFillingHeap(long reservedBytes) {
    long maxBytes = pressure.getMaxOldBytes();
    long usedBytes = pressure.readOldBytes();
    long uncountedBytes = Math.max(0, usedBytes - heap.getUsedBytes());
    minUsedBytes = Math.min(minUsedBytes, usedBytes);
    minUncountedBytes = Math.min(minUncountedBytes, uncountedBytes);
    return allocatedBytes - reservedBytes > MIN_ALLOCATED_FRACTION * (double) maxBytes
        && usedBytes > MIN_USED_FRACTION * (double) maxBytes
        && uncountedBytes - minUncountedBytes
            > Math.max(
                MIN_GROWTH_FRACTION * (double) maxBytes, (double) (maxBytes - minUsedBytes) / 2);
  }
}
