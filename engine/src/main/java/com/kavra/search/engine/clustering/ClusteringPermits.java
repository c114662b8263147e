package com.kavra.search.engine.clustering;

import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Limits the merges of a node that train or apply a model at once, since their cost omits that
 * heap.
 */
final class ClusteringPermits {
  private static final Semaphore PERMITS =
      new Semaphore(Math.clamp(Runtime.getRuntime().maxMemory() >> 30, 1, 64));

  private ClusteringPermits() {}

  static <T> T callWithPermit(Supplier<T> step) {
    PERMITS.acquireUninterruptibly();
    try {
      return step.get();
    } finally {
      PERMITS.release();
    }
  }
}
