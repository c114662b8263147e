package com.kavra.search.engine.clustering;

import com.google.common.primitives.Ints;
import com.kavra.search.scheduler.memory.HeapReservation;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Limits the merges of a node that train or apply a model to a sixth of the heap, since their cost
 * omits that.
 */
final class ClusteringPermits {
  private static final int LIMIT_KIBIBYTES =
      Ints.saturatedCast((Runtime.getRuntime().maxMemory() / 6) >> 10);
  private static final Semaphore PERMITS = new Semaphore(LIMIT_KIBIBYTES, /* fair= */ true);

  private ClusteringPermits() {}

  static <T> T callWithPermit(long heapBytes, Supplier<T> step) {
    int kibibytes = Math.clamp(heapBytes >> 10, 1, LIMIT_KIBIBYTES);
    PERMITS.acquireUninterruptibly(kibibytes);
    try (var _ = HeapReservation.reserveAndAwaitBytes((long) kibibytes << 10)) {
      return step.get();
    } finally {
      PERMITS.release(kibibytes);
    }
  }
}
