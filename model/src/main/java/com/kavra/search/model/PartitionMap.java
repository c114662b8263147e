package com.kavra.search.model;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Iterables;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable map from partitions. A changed copy shares the generations that did not change, so
 * an update does not take time in proportion to all partitions.
 */
public final class PartitionMap<V> {
  private static final @Nullable Object[] NO_VALUES = {};
  private static final PartitionMap<?> EMPTY = new PartitionMap<>(new int[0], new Object[0][]);

  /** Ascending. */
  private final int[] generations;

  /** For each of {@link #generations}, the values by slot. */
  private final @Nullable Object[][] rows;

  private PartitionMap(int[] generations, @Nullable Object[][] rows) {
    this.generations = generations;
    this.rows = rows;
  }

  @SuppressWarnings("unchecked") // It has no value.
  public static <V> PartitionMap<V> getEmpty() {
    return (PartitionMap<V>) EMPTY;
  }

  public @Nullable V findValue(PartitionId partition) {
    return getValue(findRow(partition.generation()), partition.slot());
  }

  /** Returns a copy with {@code changes}, in which a null value removes its partition. */
  public PartitionMap<V> withValues(Map<PartitionId, ? extends @Nullable V> changes) {
    PartitionMap<V> copy = copyWithGenerations(changes.keySet());
    boolean[] isRowCopied = new boolean[copy.rows.length];
    changes.forEach(
        (partition, value) -> {
          int index = copy.findIndex(partition.generation());
          @Nullable Object[] row = copy.rows[index];
          if (partition.slot() >= row.length) {
            row = Arrays.copyOf(row, 2 * Integer.highestOneBit(partition.slot() | 1));
          } else if (!isRowCopied[index]) {
            row = row.clone();
          }
          row[partition.slot()] = value;
          copy.rows[index] = row;
          isRowCopied[index] = true;
        });
    return Iterables.any(changes.values(), Objects::isNull) ? copy.withoutEmptyRows() : copy;
  }

  /** Visits the entries in partition order. */
  public void forEachEntry(BiConsumer<PartitionId, V> visitor) {
    forEachChange(getEmpty(), visitor);
  }

  /** Visits the entries whose value is not the same object as in {@code previous}, in order. */
  @SuppressWarnings("ReferenceEquality")
  public void forEachChange(PartitionMap<V> previous, BiConsumer<PartitionId, V> visitor) {
    for (int index = 0; index < rows.length; index++) {
      @Nullable Object[] row = rows[index];
      @Nullable Object[] previousRow = previous.findRow(generations[index]);
      for (int slot = 0; row != previousRow && slot < row.length; slot++) {
        V value = getValue(row, slot);
        if (value != null && value != getValue(previousRow, slot)) {
          visitor.accept(new PartitionId(generations[index], slot), value);
        }
      }
    }
  }

  public SortedMap<PartitionId, V> toSortedMap() {
    ImmutableSortedMap.Builder<PartitionId, V> builder = ImmutableSortedMap.naturalOrder();
    forEachEntry(builder::put);
    return builder.buildOrThrow();
  }

  private PartitionMap<V> copyWithGenerations(Set<PartitionId> partitions) {
    if (Iterables.all(partitions, partition -> findIndex(partition.generation()) >= 0)) {
      return new PartitionMap<>(generations, rows.clone());
    }
    return selectGenerations(
        IntStream.concat(
                Arrays.stream(generations), partitions.stream().mapToInt(PartitionId::generation))
            .distinct()
            .sorted());
  }

  private PartitionMap<V> withoutEmptyRows() {
    return selectGenerations(
        Arrays.stream(generations)
            .filter(generation -> Arrays.stream(findRow(generation)).anyMatch(Objects::nonNull)));
  }

  private PartitionMap<V> selectGenerations(IntStream ascendingGenerations) {
    int[] selected = ascendingGenerations.toArray();
    @Nullable Object[][] selectedRows = new Object[selected.length][];
    for (int index = 0; index < selected.length; index++) {
      selectedRows[index] = findRow(selected[index]);
    }
    return new PartitionMap<>(selected, selectedRows);
  }

  private @Nullable Object[] findRow(int generation) {
    int index = findIndex(generation);
    return index < 0 ? NO_VALUES : rows[index];
  }

  /** Generations are usually consecutive. */
  private int findIndex(int generation) {
    int index = generations.length == 0 ? -1 : generation - generations[0];
    return index >= 0 && index < generations.length && generations[index] == generation
        ? index
        : Arrays.binarySearch(generations, generation);
  }

  @SuppressWarnings("unchecked") // Only withValues stores values.
  private @Nullable V getValue(@Nullable Object[] row, int slot) {
    return slot < row.length ? (V) row[slot] : null;
  }
}
