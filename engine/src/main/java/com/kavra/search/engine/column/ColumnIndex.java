package com.kavra.search.engine.column;

import java.util.concurrent.locks.ReentrantLock;

/**
 * A structure that speeds up searches on a column while its values change. It needs no versions:
 * for every snapshot from the end of its build, it selects a superset of the right documents, and a
 * reader checks the column.
 *
 * <p>Searches build it, a part each, from the latest values. The writer thread records every update
 * from the moment that the index is published, which is before any value is read.
 */
abstract sealed class ColumnIndex permits RangeIndex, ValueIndex {
  final VersionedArray values;
  final int documentCount;

  /** Guards what {@link #buildPart} changes, which is immutable once the index is usable. */
  private final ReentrantLock buildLock = new ReentrantLock();

  private volatile long usableVersion = Long.MAX_VALUE;

  /** Written by the writer thread alone. Others may read an old value. */
  private int wearCount;

  private final int maxWearCount;

  /** Creates an index that is worth replacing after {@code maxWearCount} units of wear. */
  ColumnIndex(VersionedArray values, int documentCount, int maxWearCount) {
    this.values = values;
    this.documentCount = documentCount;
    this.maxWearCount = maxWearCount;
  }

  final boolean isBuilt() {
    return usableVersion != Long.MAX_VALUE;
  }

  /** Returns whether the index is built, and covers a snapshot of {@code version}. */
  final boolean isUsable(long version) {
    return version >= usableVersion;
  }

  /** Returns whether updates have made the index slow enough to replace. */
  final boolean isStale() {
    return wearCount > maxWearCount;
  }

  /** Visits up to {@code documentBudget} documents, unless another thread is building. */
  final void continueBuild(int documentBudget) {
    if (!buildLock.tryLock()) {
      return;
    }
    try {
      if (!isBuilt() && buildPart(documentBudget)) {
        usableVersion = values.getSettledVersion();
      }
    } finally {
      buildLock.unlock();
    }
  }

  /**
   * Records an update, and returns whether the index is still worth keeping. Writer thread only.
   */
  final boolean recordUpdate(int document, long value) {
    if (addUpdate(document, value)) {
      wearCount++;
    }
    return wearCount / 2 <= maxWearCount;
  }

  /** Visits about {@code documentBudget} documents, and returns whether the build is complete. */
  abstract boolean buildPart(int documentBudget);

  /** Adds an update, and returns whether that is a unit of wear. Writer thread only. */
  abstract boolean addUpdate(int document, long value);

  /** Returns the approximate heap size. */
  abstract long getMemoryBytes();
}
