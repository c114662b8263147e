package com.kavra.search.engine.clustering;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.stream.Stream;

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

  private final IntArrayList[] groups;
  private final byte[] rowLengths;

  SparseMatrixBuilder(int rowCount) {
    rowLengths = new byte[rowCount];
    groups =
        Stream.generate(IntArrayList::new)
            .limit(Math.ceilDiv(rowCount, GROUP_SIZE))
            .toArray(IntArrayList[]::new);
  }

  boolean isFull(int row) {
    return rowLengths[row] == MAX_ROW_LENGTH;
  }

  /** Adds {@code column}, which is below 2^23, to a row that is not full. */
  void add(int row, int column) {
    rowLengths[row]++;
    groups[row >>> GROUP_BITS].add(column << GROUP_BITS | row & (GROUP_SIZE - 1));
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
    for (int group = 0; group < groups.length; group++) {
      for (int i = 0; i < groups[group].size(); i++) {
        int entry = groups[group].getInt(i);
        columns[--starts[group * GROUP_SIZE + (entry & (GROUP_SIZE - 1))]] = entry >>> GROUP_BITS;
      }
    }
    return new SparseMatrix(starts, columns);
  }
}
