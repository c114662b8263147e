package com.kavra.search.engine.search.sort;

import com.kavra.search.scheduler.CurrentTask;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** A list whose {@link #add(long)} reserves a large array before it grows. Not thread-safe. */
@SuppressWarnings("serial")
final class ReservedLongList extends LongArrayList {
  private static final int MAX_UNRESERVED_LENGTH = 1024;

  private long reservedBytes;

  @Override
  public boolean add(long value) {
    if (size == a.length && size >= MAX_UNRESERVED_LENGTH) {
      int length = Math.addExact(size, size / 2);
      long byteCount = (long) Long.BYTES * length;
      CurrentTask.reserveMemory(byteCount);
      ensureCapacity(length);
      CurrentTask.releaseMemory(reservedBytes);
      reservedBytes = byteCount;
    }
    return super.add(value);
  }

  /** Frees a reserved array. The list must be empty. */
  void releaseArray() {
    if (reservedBytes > 0) {
      trim();
      CurrentTask.releaseMemory(reservedBytes);
      reservedBytes = 0;
    }
  }
}
