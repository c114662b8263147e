package com.kavra.search.engine.counts;

import com.kavra.search.model.PartitionId;
import java.util.ArrayList;
import java.util.List;

/**
 * Which partitions each column of {@link LiveCounts} counts. The main column counts nearly all. A
 * partition that is arriving or leaving has a column of its own, which a read adds to the main one
 * or subtracts from it. So no step of a move invalidates a count. Immutable.
 *
 * @param firstVersion older snapshots may have other partitions than the columns count
 * @param separatePartitions the partition at index i has column i + 1
 */
record PartitionLayout(long firstVersion, List<SeparatePartition> separatePartitions) {
  static final int MAIN_COLUMN = 0;
  static final int NO_COLUMN = -1;

  /** Each separate column costs a read one more cache miss for each term. */
  static final int MAX_SEPARATE_COUNT = 32;

  private static final int[] ONLY_MAIN_COLUMN = {MAIN_COLUMN};

  /** A partition with a column of its own. */
  static final class SeparatePartition {
    final PartitionId id;
    final boolean isInMainColumn;

    /** Set by a read that needs this column apart from the main one, and cleared by the writer. */
    volatile boolean isNeeded = true;

    /** Whether terms have been admitted since the last fill of this column began. */
    volatile boolean needsFill = true;

    /** When the writer last found {@link #isNeeded} set. */
    long lastNeededNanos;

    SeparatePartition(PartitionId id, boolean isInMainColumn) {
      this.id = id;
      this.isInMainColumn = isInMainColumn;
    }
  }

  int getColumnCount() {
    return 1 + separatePartitions.size();
  }

  SeparatePartition getPartition(int columnIndex) {
    return separatePartitions.get(columnIndex - 1);
  }

  /** Returns the separate column of a partition, or {@link #NO_COLUMN}. */
  int findColumn(int partitionOrdinal) {
    for (int columnIndex = 1; columnIndex < getColumnCount(); columnIndex++) {
      if (getPartition(columnIndex).id.toOrdinal() == partitionOrdinal) {
        return columnIndex;
      }
    }
    return NO_COLUMN;
  }

  /** Returns the columns that count a partition. Do not modify the array. */
  int[] listColumns(int partitionOrdinal) {
    int columnIndex = findColumn(partitionOrdinal);
    if (columnIndex == NO_COLUMN) {
      return ONLY_MAIN_COLUMN;
    }
    return getPartition(columnIndex).isInMainColumn
        ? new int[] {MAIN_COLUMN, columnIndex}
        : new int[] {columnIndex};
  }

  boolean hasCapacityFor(int partitionCount) {
    return separatePartitions.size() + partitionCount <= MAX_SEPARATE_COUNT;
  }

  PartitionLayout withPartition(SeparatePartition partition) {
    List<SeparatePartition> extended = new ArrayList<>(separatePartitions);
    extended.add(partition);
    return new PartitionLayout(firstVersion, List.copyOf(extended));
  }

  PartitionLayout withoutColumn(int columnIndex) {
    List<SeparatePartition> remaining = new ArrayList<>(separatePartitions);
    remaining.remove(columnIndex - 1);
    return new PartitionLayout(firstVersion, List.copyOf(remaining));
  }

  PartitionLayout withFirstVersion(long version) {
    return new PartitionLayout(version, separatePartitions);
  }
}
