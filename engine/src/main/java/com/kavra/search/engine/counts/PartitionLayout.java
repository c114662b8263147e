package com.kavra.search.engine.counts;

import com.google.common.collect.Iterables;
import com.google.common.collect.MapMaker;
import com.kavra.search.model.PartitionFilter;
import com.kavra.search.model.PartitionId;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Which partitions each column of {@link LiveCounts} counts. The main column counts nearly all.
 * Partitions that arrive or leave together have a column of their own, which a read adds to the
 * main one or subtracts from it. So no step of a move invalidates a count. Immutable.
 *
 * @param firstVersion older snapshots may have other partitions than the columns count
 * @param separateGroups the group at index i has column i + 1
 * @param mainFilter accepts the partitions of the main column; null if those are all
 * @param columnSelections the results of {@link #selectColumns}, by identity
 */
record PartitionLayout(
    long firstVersion,
    List<SeparateGroup> separateGroups,
    @Nullable PartitionFilter mainFilter,
    Map<PartitionFilter.Selection, ColumnSelection> columnSelections) {
  static final int MAIN_COLUMN = 0;
  static final int NO_COLUMN = -1;

  /** Each separate column costs a read one more cache miss for each term. */
  static final int MAX_SEPARATE_COUNT = 32;

  private static final int[] ONLY_MAIN_COLUMN = {MAIN_COLUMN};

  /** Partitions that share a column, and have no other separate one. */
  static final class SeparateGroup {
    final List<PartitionId> partitions;
    final boolean isInMainColumn;
    final PartitionFilter filter;
    private final IntSet ordinals = new IntOpenHashSet();

    /** Set by a read that needs this column apart from the main one, and cleared by the writer. */
    volatile boolean isNeeded = true;

    /** Whether terms have been admitted since the last fill of this column began. */
    volatile boolean needsFill = true;

    /** When the writer last found {@link #isNeeded} set. */
    long lastNeededNanos;

    SeparateGroup(Collection<PartitionId> partitions, boolean isInMainColumn) {
      this.partitions = List.copyOf(partitions);
      this.isInMainColumn = isInMainColumn;
      filter = PartitionFilter.including(partitions);
      partitions.forEach(partition -> ordinals.add(partition.toOrdinal()));
    }
  }

  /**
   * How the columns divide the partitions of a read. The sets are never modified.
   *
   * @param selectedColumns those that count a partition of the read
   * @param excludedColumns those that count another partition
   */
  record ColumnSelection(
      BitSet selectedColumns, BitSet excludedColumns, List<PartitionId> excludedFromMain) {}

  static PartitionLayout create(long firstVersion, List<SeparateGroup> separateGroups) {
    List<PartitionFilter> outside =
        separateGroups.stream()
            .filter(group -> !group.isInMainColumn)
            .map(group -> group.filter)
            .toList();
    return new PartitionLayout(
        firstVersion,
        List.copyOf(separateGroups),
        outside.isEmpty()
            ? null
            : PartitionFilter.from(
                partition -> !Iterables.any(outside, filter -> filter.test(partition))),
        new MapMaker().weakKeys().concurrencyLevel(1).makeMap());
  }

  ColumnSelection selectColumns(PartitionFilter.Selection partitions) {
    return columnSelections.computeIfAbsent(
        partitions,
        _ ->
            new ColumnSelection(
                collectColumns(partitions.included()),
                collectColumns(partitions.excluded()),
                partitions.excluded().stream().filter(it -> !hasColumn(it)).toList()));
  }

  private BitSet collectColumns(List<PartitionId> partitions) {
    BitSet columns = new BitSet();
    partitions.forEach(it -> columns.set(Math.max(MAIN_COLUMN, findColumn(it.toOrdinal()))));
    return columns;
  }

  int getColumnCount() {
    return 1 + separateGroups.size();
  }

  SeparateGroup getGroup(int columnIndex) {
    return separateGroups.get(columnIndex - 1);
  }

  /** Returns the separate column of a partition, or {@link #NO_COLUMN}. */
  int findColumn(int partitionOrdinal) {
    for (int columnIndex = 1; columnIndex < getColumnCount(); columnIndex++) {
      if (getGroup(columnIndex).ordinals.contains(partitionOrdinal)) {
        return columnIndex;
      }
    }
    return NO_COLUMN;
  }

  boolean hasColumn(PartitionId partition) {
    return findColumn(partition.toOrdinal()) != NO_COLUMN;
  }

  /** Returns the columns that count a partition. Do not modify the array. */
  int[] listColumns(int partitionOrdinal) {
    int columnIndex = findColumn(partitionOrdinal);
    if (columnIndex == NO_COLUMN) {
      return ONLY_MAIN_COLUMN;
    }
    return getGroup(columnIndex).isInMainColumn
        ? new int[] {MAIN_COLUMN, columnIndex}
        : new int[] {columnIndex};
  }

  boolean hasCapacityFor(int groupCount) {
    return separateGroups.size() + groupCount <= MAX_SEPARATE_COUNT;
  }

  PartitionLayout withGroup(SeparateGroup group) {
    List<SeparateGroup> extended = new ArrayList<>(separateGroups);
    extended.add(group);
    return create(firstVersion, extended);
  }

  PartitionLayout withoutColumn(int columnIndex) {
    List<SeparateGroup> remaining = new ArrayList<>(separateGroups);
    remaining.remove(columnIndex - 1);
    return create(firstVersion, remaining);
  }

  PartitionLayout withFirstVersion(long version) {
    return new PartitionLayout(version, separateGroups, mainFilter, columnSelections);
  }
}
