package com.kavra.search.replication.raft.storage;

import com.google.common.primitives.Ints;
import com.kavra.search.scheduler.memory.HeapAccount;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The heap that the cached entries of all logs of a node take. A log may use more than an equal
 * share only while the node is under its limit. Thread-safe.
 */
public final class LogMemory {
  private final HeapAccount account;
  private final int readLimitBytes;
  private final Semaphore readPermits;

  /** The account also counts reads. */
  private final AtomicLong cachedBytes = new AtomicLong();

  private final AtomicLong appendedBytes = new AtomicLong();
  private final AtomicInteger nonEmptyCacheCount = new AtomicInteger();

  /** Durable entries may take half of {@code account}. */
  public LogMemory(HeapAccount account) {
    this.account = account;
    readLimitBytes = Ints.saturatedCast(account.getMaxBytes() / 8);
    readPermits = new Semaphore(readLimitBytes, /* fair= */ true);
  }

  /**
   * Runs {@code read}, which holds {@code byteCount} of entries from the disk until it returns.
   * Blocks while other reads hold an eighth of the maximum. A larger read runs alone.
   */
  public void runWithReadPermit(int byteCount, Runnable read) {
    int permitCount = Math.min(byteCount, readLimitBytes);
    readPermits.acquireUninterruptibly(permitCount);
    account.addBytes(permitCount);
    try {
      read.run();
    } finally {
      account.addBytes(-permitCount);
      readPermits.release(permitCount);
    }
  }

  public long getUsedBytes() {
    return account.getUsedBytes();
  }

  void recordSizeChange(long oldBytes, long newBytes) {
    account.addBytes(newBytes - oldBytes);
    cachedBytes.addAndGet(newBytes - oldBytes);
    nonEmptyCacheCount.addAndGet(Long.signum(newBytes) - Long.signum(oldBytes));
  }

  /** Returns whether the durable and the other entries together are past their limits. */
  boolean isFull() {
    return cachedBytes.get() > account.getLimitBytes();
  }

  /** Returns the size above which a log evicts durable entries. */
  long getCacheShareBytes() {
    return computeShareBytes(account.getLimitBytes() / 2);
  }

  /** Returns the size above which a log accepts no entry until its earlier ones are durable. */
  long getUnsyncedShareBytes() {
    return computeShareBytes(account.getLimitBytes());
  }

  private long computeShareBytes(long limitBytes) {
    return cachedBytes.get() <= limitBytes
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
