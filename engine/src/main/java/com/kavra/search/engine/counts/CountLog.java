package com.kavra.search.engine.counts;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/**
 * A ring buffer of the overwritten differences of {@link CountColumn}s. A position in it is the
 * version of a snapshot, which sees exactly the changes that were recorded below that position.
 * Unlike the undo log of the columns, it keeps nothing for an old snapshot, whose reader scans.
 *
 * <p>Changed under the lock of {@link LiveCounts}. Any thread may call {@link #revertDifference}.
 */
final class CountLog {
  private static final VarHandle WORD = MethodHandles.arrayElementVarHandle(long[].class);
  private static final int MIN_CAPACITY = 1 << 8;

  /** About two seconds of the main job's updates. */
  private static final int MAX_CAPACITY = 1 << 15;

  // The words of a record. Its position is stored last, and is 0 while the others change.
  private static final int POSITION = 0;
  private static final int PREVIOUS_POSITION = 1;
  private static final int PREVIOUS_DIFFERENCE = 2;
  private static final int RECORD_WORD_COUNT = 3;

  private volatile long[] records = {};

  /** Starts at 1, so that 0 means "never changed" and lies below every version. */
  private long position = 1;

  private long publishedPosition = 1;

  /** Returns the position of the next record. */
  long getPosition() {
    return position;
  }

  /** Makes the current position later than the version of every existing snapshot. */
  void skipPosition() {
    position++;
  }

  /** Returns the version of a new snapshot. No change may run at the same time. */
  long publishPosition() {
    publishedPosition = position;
    return position;
  }

  /** Returns whether a snapshot may have seen the change that has {@code recordPosition}. */
  boolean isPublished(long recordPosition) {
    return recordPosition < publishedPosition;
  }

  /** Makes room for two changes of each of {@code termCount} terms. Growth discards all records. */
  void ensureCapacity(int termCount) {
    int capacity = Math.clamp(4L * Integer.highestOneBit(termCount), MIN_CAPACITY, MAX_CAPACITY);
    if (capacity * RECORD_WORD_COUNT > records.length) {
      records = new long[capacity * RECORD_WORD_COUNT];
    }
  }

  void freeRecords() {
    records = new long[0];
  }

  /** Appends the state of an entry before its change, and returns the position of that record. */
  long appendRecord(long previousPosition, long previousDifference) {
    long[] ring = records;
    int offset = getOffset(ring, position);
    WORD.setOpaque(ring, offset + POSITION, 0L);
    VarHandle.storeStoreFence();
    ring[offset + PREVIOUS_POSITION] = previousPosition;
    ring[offset + PREVIOUS_DIFFERENCE] = previousDifference;
    WORD.setRelease(ring, offset + POSITION, position);
    return position++;
  }

  /**
   * Returns the difference as of {@code version} of the entry whose newest record is at {@code
   * head}, which is at least {@code version}, or {@link CountView#UNKNOWN} if a record is gone.
   */
  long revertDifference(long head, long version) {
    long[] ring = records;
    long recordPosition = head;
    while (ring.length > 0) {
      int offset = getOffset(ring, recordPosition);
      long previousPosition = ring[offset + PREVIOUS_POSITION];
      long previousDifference = ring[offset + PREVIOUS_DIFFERENCE];
      VarHandle.loadLoadFence();
      if ((long) WORD.getOpaque(ring, offset + POSITION) != recordPosition) {
        break;
      }
      if (previousPosition < version) {
        return previousDifference;
      }
      recordPosition = previousPosition;
    }
    return CountView.UNKNOWN;
  }

  long getMemoryBytes() {
    return (long) records.length * Long.BYTES;
  }

  private static int getOffset(long[] ring, long recordPosition) {
    return (int) (recordPosition & (ring.length / RECORD_WORD_COUNT - 1)) * RECORD_WORD_COUNT;
  }
}
