package com.kavra.search.engine.column;

import static com.kavra.search.engine.column.MutableColumn.BLOCK_SHIFT;
import static com.kavra.search.engine.column.VersionedArray.ABSENT;

import java.util.Arrays;

/**
 * The minimum and maximum of a column, and of each of its blocks. They only widen, so they hold for
 * every snapshot, which orders the changes that its readers must see. One thread writes.
 */
final class ColumnBounds {
  private final boolean hasBlocks;

  /** The minimum of block b is at 2b and its maximum at 2b + 1. */
  private volatile long[] blockBounds = new long[0];

  private long minimum = Long.MAX_VALUE;
  private long maximum = Long.MIN_VALUE;

  /** Without {@code hasBlocks}, block 0 covers all documents. */
  ColumnBounds(boolean hasBlocks) {
    this.hasBlocks = hasBlocks;
  }

  long[] getBlockBounds() {
    return blockBounds;
  }

  long getMinimum() {
    return minimum;
  }

  long getMaximum() {
    return maximum;
  }

  /** Loads the bounds of a block into the processor's cache. The result has no meaning. */
  long touchBlock(int document) {
    long[] current = blockBounds;
    int index = (document >>> BLOCK_SHIFT) * 2;
    return index < current.length ? current[index] : 0;
  }

  /** Allocates the blocks of {@code documentCount} documents at once, which avoids spare ones. */
  void ensureCapacity(int documentCount) {
    int length = hasBlocks ? 2 * Math.ceilDiv(documentCount, 1 << BLOCK_SHIFT) : 0;
    if (length > blockBounds.length) {
      long[] _ = growBounds(blockBounds, length);
    }
  }

  void addValue(int document, long value) {
    int index = hasBlocks ? (document >>> BLOCK_SHIFT) * 2 : 0;
    long[] current = blockBounds;
    if (index >= current.length) {
      current = growBounds(current, index + 2);
    }
    if (value < current[index]) {
      current[index] = value;
      minimum = Math.min(minimum, value);
    }
    if (value > current[index + 1]) {
      current[index + 1] = value;
      maximum = Math.max(maximum, value);
    }
  }

  /** Works by block, because the JIT compiled a loop over all entries without a safepoint poll. */
  void addFlatValues(VersionedArray flatValues) {
    VersionedArray.Reader reader = flatValues.openReader(VersionedArray.LATEST);
    ensureCapacity(reader.getCapacity());
    long[] values = new long[1 << BLOCK_SHIFT];
    for (int start = 0; start < reader.getCapacity(); start += values.length) {
      reader.readBlock(start >>> BLOCK_SHIFT, values);
      long blockMinimum = Long.MAX_VALUE;
      long blockMaximum = ABSENT;
      for (long value : values) {
        blockMinimum = Math.min(blockMinimum, value == ABSENT ? Long.MAX_VALUE : value);
        blockMaximum = Math.max(blockMaximum, value);
      }
      if (blockMaximum != ABSENT) {
        addValue(start, blockMinimum);
        addValue(start, blockMaximum);
      }
    }
  }

  void addOverflowValues(OverflowValues overflow) {
    for (int entry = 0; entry < overflow.documentCount(); entry++) {
      for (int i = overflow.getStart(entry); i < overflow.getStart(entry + 1); i++) {
        addValue(overflow.documents()[entry], overflow.getValue(i));
      }
    }
  }

  private long[] growBounds(long[] current, int minimumLength) {
    long[] grown = Arrays.copyOf(current, Math.max(minimumLength, current.length * 2));
    for (int i = current.length; i < grown.length; i += 2) {
      grown[i] = Long.MAX_VALUE;
      grown[i + 1] = Long.MIN_VALUE;
    }
    blockBounds = grown;
    return grown;
  }
}
