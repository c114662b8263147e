package com.kavra.search.engine.clustering;

import java.util.Arrays;

/**
 * Collects the entries of a {@link SparseMatrix} in any order. They are first appended to a list
 * for each group of rows, so that no step writes to more memory than the processor's cache holds.
 * Not thread-safe.
 */
final class SparseMatrixBuilder {
  static final int MAX_ROW_LENGTH = 32;

  /** An entry of a group has its column above this many bits of its row. */
  private static final int GROUP_BITS = 9;

  private static final int GROUP_SIZE = 1 << GROUP_BITS;

  /** The lists of all groups in one array, because the collector would copy many small ones. */
  private final int[] entries;

  private final int[] groupStarts;
  private final int[] groupEnds;
  private final byte[] rowLengths;

  /** Creates a builder whose rows have up to {@code maxLengths} entries. */
  SparseMatrixBuilder(int[] maxLengths) {
    rowLengths = new byte[maxLengths.length];
    groupStarts = new int[Math.ceilDiv(maxLengths.length, GROUP_SIZE) + 1];
    int capacity = 0;
    for (int row = 0; row < maxLengths.length; row++) {
      capacity += Math.clamp(maxLengths[row], 0, MAX_ROW_LENGTH);
      groupStarts[(row >>> GROUP_BITS) + 1] = capacity;
    }
    groupEnds = Arrays.copyOf(groupStarts, groupStarts.length - 1);
    entries = new int[capacity];
  }

  boolean isFull(int row) {
    int group = row >>> GROUP_BITS;
    return rowLengths[row] == MAX_ROW_LENGTH || groupEnds[group] == groupStarts[group + 1];
  }

  /** Adds {@code column}, which is below 2^23, to a row that is not full. */
  void add(int row, int column) {
    rowLengths[row]++;
    entries[groupEnds[row >>> GROUP_BITS]++] = column << GROUP_BITS | row & (GROUP_SIZE - 1);
  }

  SparseMatrix build() {
    // Each row is filled from its end, which leaves its start.
    int[] starts = new int[rowLengths.length + 1];
    int entryCount = 0;
    for (int row = 0; row < rowLengths.length; row++) {
      entryCount += rowLengths[row];
      starts[row] = entryCount;
    }
    starts[rowLengths.length] = entryCount;
    int[] columns = new int[entryCount];
    for (int group = 0; group < groupEnds.length; group++) {
      for (int i = groupStarts[group]; i < groupEnds[group]; i++) {
        int entry = entries[i];
        columns[--starts[group * GROUP_SIZE + (entry & (GROUP_SIZE - 1))]] = entry >>> GROUP_BITS;
      }
    }
    return new SparseMatrix(starts, columns);
  }
}
