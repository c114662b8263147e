package com.kavra.search.replication.raft.storage;

import com.google.common.primitives.Ints;
import com.kavra.search.scheduler.memory.SharedHeap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The heap that the cached entries of all logs of a node take. A log may use more than an equal
 * share only while the node is under its limit. Thread-safe.
 */
public final class LogMemory {
  private final long cacheLimitBytes;
  private final int readLimitBytes;
  private final Semaphore readPermits;
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicLong appendedBytes = new AtomicLong();
  private final AtomicInteger nonEmptyCacheCount = new AtomicInteger();

  /** Entries that are not durable yet may raise the total to twice {@code cacheLimitBytes}. */
  public LogMemory(long cacheLimitBytes) {
    this.cacheLimitBytes = cacheLimitBytes;
    readLimitBytes = Ints.saturatedCast(cacheLimitBytes / 4);
    readPermits = new Semaphore(readLimitBytes, /* fair= */ true);
  }

  /**
   * Runs {@code read}, which holds {@code byteCount} of entries from the disk until it returns.
   * Blocks while other reads hold a quarter of the cache limit. A larger read runs alone.
   */
  public void runWithReadPermit(int byteCount, Runnable read) {
    int permitCount = Math.min(byteCount, readLimitBytes);
    readPermits.acquireUninterruptibly(permitCount);
    try {
      read.run();
    } finally {
      readPermits.release(permitCount);
    }
  }

  public long getUsedBytes() {
    return usedBytes.get() + readLimitBytes - readPermits.availablePermits();
  }

  void recordSizeChange(long oldBytes, long newBytes) {
    usedBytes.addAndGet(newBytes - oldBytes);
    nonEmptyCacheCount.addAndGet(Long.signum(newBytes) - Long.signum(oldBytes));
  }

  /** Returns whether the durable and the other entries together are past their limits. */
  boolean isFull() {
    return usedBytes.get() > computeTotalLimitBytes();
  }

  /** Returns the size above which a log evicts durable entries. */
  long getCacheShareBytes() {
    return computeShareBytes(computeTotalLimitBytes() / 2);
  }

  /** Returns the size above which a log accepts no entry until its earlier ones are durable. */
  long getUnsyncedShareBytes() {
    return computeShareBytes(computeTotalLimitBytes());
  }

  private long computeTotalLimitBytes() {
    return SharedHeap.PROCESS.computeLimitBytes(2 * cacheLimitBytes, usedBytes.get());
  }

  private long computeShareBytes(long limitBytes) {
    return usedBytes.get() <= limitBytes
        ? limitBytes
        : limitBytes / Math.max(1, nonEmptyCacheCount.get());
  }

  void addAppendedBytes(long byteCount) {
    appendedBytes.addAndGet(byteCount);
  }

  /** Returns the size of all entries that the logs of this node have appended since its start. */
  long getAppendedBytes() {
    return appendedBytes.get();
  }
}
