package com.kavra.search.engine.storage.state;

import com.google.errorprone.annotations.concurrent.GuardedBy;

/** The heap that the running merges of a node's engines have reserved. Thread-safe. */
public final class MergeMemory {
  /** A merge of up to this share of the limit always fits, so that large ones cannot block it. */
  private static final int SMALL_MERGE_DIVISOR = 16;

  private final long limitBytes;

  @GuardedBy("this")
  private long reservedBytes;

  public MergeMemory(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  public synchronized long getAvailableBytes() {
    return Math.max(limitBytes - reservedBytes, limitBytes / SMALL_MERGE_DIVISOR);
  }

  /** Reserves {@code bytes} and returns true, if they are available. */
  public synchronized boolean tryReserve(long bytes) {
    boolean isAvailable = bytes <= getAvailableBytes();
    reservedBytes += isAvailable ? bytes : 0;
    return isAvailable;
  }

  public synchronized void release(long bytes) {
    reservedBytes -= bytes;
  }
}
