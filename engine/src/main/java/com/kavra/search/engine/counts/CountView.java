package com.kavra.search.engine.counts;

import com.kavra.search.engine.counts.PartitionLayout.SeparateGroup;
import com.kavra.search.engine.io.Prefetch;
import com.kavra.search.model.PartitionFilter;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.NestedLevels;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * The {@link LiveCounts} as of one snapshot. Thread-safe.
 *
 * @param partitions an immutable superset of the partitions that have a live document in the
 *     snapshot
 * @param omittedFieldOrdinals the fields that lack values on this replica, which are not counted
 */
public record CountView(
    LiveCounts counts,
    long version,
    NestedLevels levels,
    Set<PartitionId> partitions,
    Set<Integer> omittedFieldOrdinals) {
  /** The result for a count that must be scanned. */
  public static final long UNKNOWN = Long.MIN_VALUE;

  private static final int[] ONLY_MAIN_COLUMN = {1};

  /**
   * Names one count of a field.
   *
   * @param term null for a total
   * @param isTokenCount whether a total is that of the tokens, and not of the documents
   */
  public record Key(CountedField field, @Nullable BytesRef term, boolean isTokenCount) {
    private int findEntry(FieldCounts counts) {
      if (term != null) {
        return counts.findEntry(term);
      }
      return isTokenCount ? FieldCounts.TOKEN_COUNT_ENTRY : FieldCounts.DOCUMENT_COUNT_ENTRY;
    }
  }

  /**
   * Returns a reader of the counts in the partitions that {@code filter} accepts, or in all if it
   * is null. Returns null if the columns do not add up to those partitions.
   */
  public @Nullable Reader openReader(@Nullable Predicate<PartitionId> filter) {
    LiveCounts.State state = counts.readState();
    if (version < state.layout().firstVersion()) {
      return null;
    }
    PartitionLayout layout = state.layout();
    if (filter == null) {
      return new Reader(this, state, computeSigns(layout, true, _ -> true));
    }
    PartitionLayout.ColumnSelection selection =
        layout.selectColumns(PartitionFilter.from(filter).selectPartitions(partitions));
    BitSet selectedColumns = selection.selectedColumns();
    BitSet excludedColumns = selection.excludedColumns();
    boolean readsMainColumn = selectedColumns.get(PartitionLayout.MAIN_COLUMN);
    if (readsMainColumn && !selection.excludedFromMain().isEmpty()) {
      counts.separatePartitions(layout, selection.excludedFromMain());
    }
    return selectedColumns.intersects(excludedColumns)
        ? null
        : new Reader(
            this,
            state,
            computeSigns(
                layout,
                readsMainColumn,
                index ->
                    selectedColumns.get(index)
                        || (readsMainColumn && !excludedColumns.get(index))));
  }

  private static int[] computeSigns(
      PartitionLayout layout, boolean readsMainColumn, IntPredicate isColumnSelected) {
    if (layout.getColumnCount() == 1 && readsMainColumn) {
      return ONLY_MAIN_COLUMN;
    }
    int[] signs = new int[layout.getColumnCount()];
    signs[PartitionLayout.MAIN_COLUMN] = readsMainColumn ? 1 : 0;
    for (int columnIndex = 1; columnIndex < signs.length; columnIndex++) {
      SeparateGroup group = layout.getGroup(columnIndex);
      boolean isSelected = isColumnSelected.test(columnIndex);
      signs[columnIndex] = (isSelected ? 1 : 0) - (readsMainColumn && group.isInMainColumn ? 1 : 0);
      if (isSelected != readsMainColumn && !group.isNeeded) {
        group.isNeeded = true;
      }
    }
    return signs;
  }

  /**
   * Reads the counts of some partitions. A count is the sum over the columns of {@link #getSign}
   * times its element of {@link #getCounts}. Not thread-safe.
   */
  public static final class Reader {
    private final CountView view;
    private final LiveCounts.State state;
    private final int[] signs;

    private Reader(CountView view, LiveCounts.State state, int[] signs) {
      this.view = view;
      this.state = state;
      this.signs = signs;
    }

    public int getColumnCount() {
      return signs.length;
    }

    /** Returns 1, -1, or 0 for a column that this reader does not need. */
    public int getSign(int columnIndex) {
      return signs[columnIndex];
    }

    /** Returns the filter of the partitions that a column counts, or null if it counts all. */
    public @Nullable Predicate<PartitionId> getPartitionFilter(int columnIndex) {
      return columnIndex == PartitionLayout.MAIN_COLUMN
          ? state.layout().mainFilter()
          : state.layout().getGroup(columnIndex).filter;
    }

    /** Returns the field with a mapped name, or null if its statistics must always be scanned. */
    public @Nullable CountedField findField(String name) {
      FieldCounts counts = state.fields().get(name);
      CountedField field =
          counts != null ? counts.getField() : CountedField.resolveName(view.levels, name);
      if (field != null && !view.omittedFieldOrdinals.isEmpty()) {
        for (FieldMapping source : field.sources()) {
          if (view.omittedFieldOrdinals.contains(source.ordinal())) {
            return null;
          }
        }
      }
      return field;
    }

    /**
     * Returns the count of each of {@code keys} in each column, at {@code keyIndex *
     * getColumnCount() + columnIndex}. It is {@link #UNKNOWN} for a null key, and for a column with
     * the sign 0. Each step is done for all keys before the next, so that their cache misses
     * overlap.
     */
    public long[] getCounts(@Nullable Key[] keys) {
      @Nullable FieldCounts[] fields = new FieldCounts[keys.length];
      long sum = 0;
      for (int i = 0; i < keys.length; i++) {
        Key key = keys[i];
        FieldCounts field = key == null ? null : state.fields().get(key.field.name());
        fields[i] = field;
        sum += key == null || field == null || key.term == null ? 0 : field.touchTerm(key.term);
      }
      int[] entries = new int[keys.length];
      for (int i = 0; i < keys.length; i++) {
        Key key = keys[i];
        FieldCounts field = fields[i];
        entries[i] = key == null || field == null ? FieldCounts.NO_ENTRY : key.findEntry(field);
        for (int columnIndex = 0; columnIndex < signs.length; columnIndex++) {
          if (field != null && entries[i] != FieldCounts.NO_ENTRY && signs[columnIndex] != 0) {
            sum += field.getColumn(columnIndex).touchEntry(entries[i]);
          }
        }
      }
      Prefetch.consume(sum);
      long[] counts = new long[keys.length * signs.length];
      for (int i = 0; i < keys.length; i++) {
        FieldCounts field = fields[i];
        for (int columnIndex = 0; columnIndex < signs.length; columnIndex++) {
          counts[i * signs.length + columnIndex] =
              field == null || entries[i] == FieldCounts.NO_ENTRY || signs[columnIndex] == 0
                  ? UNKNOWN
                  : field.getColumn(columnIndex).getCount(entries[i], view.version);
        }
      }
      return counts;
    }

    private long getCount(int columnIndex, Key key) {
      FieldCounts counts = state.fields().get(key.field.name());
      int entry = counts == null ? FieldCounts.NO_ENTRY : key.findEntry(counts);
      return counts == null || entry == FieldCounts.NO_ENTRY
          ? UNKNOWN
          : counts.getColumn(columnIndex).getCount(entry, view.version);
    }

    /** Returns the count of {@code key} in this reader's partitions, or {@link #UNKNOWN}. */
    public long sumCounts(Key key) {
      long sum = 0;
      for (int columnIndex = 0; columnIndex < signs.length; columnIndex++) {
        long count = signs[columnIndex] == 0 ? 0 : getCount(columnIndex, key);
        if (count == UNKNOWN) {
          return UNKNOWN;
        }
        sum += signs[columnIndex] * count;
      }
      return sum;
    }

    /**
     * Asks the writer to keep {@code keys} of one field current. A scan is usable only if no
     * document changed between its snapshot and the first such call.
     */
    public void admitKeys(CountedField field, List<Key> keys) {
      List<BytesRef> terms = new ArrayList<>(keys.size());
      for (Key key : keys) {
        if (key.term != null) {
          terms.add(key.term);
        }
      }
      view.counts.admitTerms(state.layout(), field, terms);
    }

    /**
     * Returns a separate column that may lack counts, or -1. The caller must pass it to {@link
     * #finishFill}, and until then no other reader gets one.
     */
    public int tryClaimFill() {
      for (int columnIndex = 1; columnIndex < signs.length; columnIndex++) {
        SeparateGroup group = state.layout().getGroup(columnIndex);
        if (group.needsFill && view.counts.tryStartFill()) {
          group.needsFill = false;
          return columnIndex;
        }
      }
      return -1;
    }

    public Executor getFillExecutor() {
      return view.counts.getFillExecutor();
    }

    /**
     * Returns at most {@code maxCount} keys that a claimed column lacks, that a scan of this
     * snapshot can supply, and that no call has returned before. Terms come in the order of their
     * admission, so the most searched ones are early.
     */
    public List<Key> takeUnfilledKeys(int columnIndex, int maxCount) {
      List<Key> keys = new ArrayList<>();
      for (FieldCounts counts : state.fields().values()) {
        if (findField(counts.getField().name()) != null) {
          counts.takeUnfilledKeys(columnIndex, view.version, maxCount, keys);
        }
      }
      return keys;
    }

    /** Ends the claim of {@link #tryClaimFill}. */
    public void finishFill(int columnIndex, boolean isComplete) {
      // A column that is newer than this snapshot gives no key to fill.
      if (!isComplete
          || state.fields().values().stream()
              .anyMatch(counts -> counts.getColumn(columnIndex).isNewerThan(view.version))) {
        state.layout().getGroup(columnIndex).needsFill = true;
      }
      view.counts.finishFill();
    }

    /** Records what a scan of a column's partitions has found for {@code key}. */
    public void setCount(int columnIndex, Key key, long count) {
      view.counts.updateField(
          state.layout(),
          key.field.name(),
          counts -> {
            int entry = key.findEntry(counts);
            if (entry != FieldCounts.NO_ENTRY) {
              counts.getColumn(columnIndex).setCount(entry, view.version, count);
            }
          });
    }
  }
}
