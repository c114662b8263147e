package com.kavra.search.engine.storage.state;

import com.google.errorprone.annotations.concurrent.GuardedBy;

/** The disk space and heap that the running merges of a node's engines reserve. Thread-safe. */
public final class MergeBudget {
  /** What a merge takes while it runs. */
  public record Cost(long diskBytes, long heapBytes) {
    public static final Cost NONE = new Cost(0, 0);

    public Cost add(Cost other) {
      return new Cost(diskBytes + other.diskBytes, heapBytes + other.heapBytes);
    }

    public boolean fits(Cost limit) {
      return diskBytes <= limit.diskBytes && heapBytes <= limit.heapBytes;
    }
  }

  /** This share is always available, so that large merges block no small one. */
  private static final int SMALL_MERGE_DIVISOR = 16;

  private final long heapLimitBytes;

  @GuardedBy("this")
  private Cost reserved = Cost.NONE;

  public MergeBudget(long heapLimitBytes) {
    this.heapLimitBytes = heapLimitBytes;
  }

  public long getHeapLimitBytes() {
    return heapLimitBytes;
  }

  /** Returns what one more merge may take. Half of the disk space stays for the log and flushes. */
  public synchronized Cost getAvailable(long freeDiskBytes) {
    return new Cost(
        Math.max((freeDiskBytes - reserved.diskBytes) / 2, freeDiskBytes / SMALL_MERGE_DIVISOR),
        Math.max(heapLimitBytes - reserved.heapBytes, heapLimitBytes / SMALL_MERGE_DIVISOR));
  }

  /** Reserves {@code cost} and returns true, if it is available. */
  public synchronized boolean tryReserve(Cost cost, long freeDiskBytes) {
    boolean isAvailable = cost.fits(getAvailable(freeDiskBytes));
    reserved = isAvailable ? reserved.add(cost) : reserved;
    return isAvailable;
  }

  public synchronized void release(Cost cost) {
    reserved = reserved.add(new Cost(-cost.diskBytes, -cost.heapBytes));
  }
}
