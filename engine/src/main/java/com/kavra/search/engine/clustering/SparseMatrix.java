package com.kavra.search.engine.clustering;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A binary matrix in compressed sparse row form, such as the terms of each document.
 *
 * @param starts row r has the {@code columns} from index {@code starts[r]} to {@code starts[r + 1]}
 */
record SparseMatrix(int[] starts, int[] columns) {
  /** Returns the rows of {@code parts}, in order. */
  static SparseMatrix concatenate(List<SparseMatrix> parts) {
    IntArrayList starts = IntArrayList.of(0);
    IntArrayList columns = new IntArrayList();
    for (SparseMatrix part : parts) {
      for (int row = 0; row < part.getRowCount(); row++) {
        starts.add(columns.size() + part.starts[row + 1]);
      }
      columns.addElements(columns.size(), part.columns, 0, part.getEntryCount());
    }
    return new SparseMatrix(starts.toIntArray(), columns.elements());
  }

  int getRowCount() {
    return starts.length - 1;
  }

  int getRowLength(int row) {
    return starts[row + 1] - starts[row];
  }

  int getEntryCount() {
    return starts[getRowCount()];
  }

  SparseMatrix transpose(int columnCount) {
    int[] newStarts = new int[columnCount + 1];
    for (int i = 0; i < getEntryCount(); i++) {
      newStarts[columns[i] + 1]++;
    }
    for (int column = 0; column < columnCount; column++) {
      newStarts[column + 1] += newStarts[column];
    }
    int[] ends = Arrays.copyOf(newStarts, columnCount);
    int[] rows = new int[getEntryCount()];
    for (int row = 0; row < getRowCount(); row++) {
      for (int i = starts[row]; i < starts[row + 1]; i++) {
        rows[ends[columns[i]]++] = row;
      }
    }
    return new SparseMatrix(newStarts, rows);
  }
}
