package com.kavra.search.engine.search.aggregation;

import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.column.NumericColumn;
import com.kavra.search.engine.search.match.Scratch;
import com.kavra.search.engine.search.postings.KeywordOrdinals;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Reads a field's values in one leaf, as longs. Not thread-safe. */
abstract sealed class ValueReader {
  /** A reader of no values, for use before the first leaf. */
  static ValueReader createEmpty() {
    return new OfColumn(null, false, 0);
  }

  /** Passes every value of a batch to {@code consumer}, which must not change the arrays. */
  final void readValues(
      int[] documents, int[] parents, int count, Scratch scratch, FieldValues.Consumer consumer) {
    long[] values = scratch.borrowLongs();
    if (gatherSingleValues(documents, count, values)) {
      consumer.accept(documents, parents, values, count);
    } else {
      RowBatch rows = new RowBatch(scratch, consumer);
      for (int i = 0; i < count; i++) {
        addRows(documents[i], parents[i], rows);
      }
      rows.finish();
    }
    scratch.release(values);
  }

  /** Fills {@code values} and returns true if each document has exactly one value. */
  abstract boolean gatherSingleValues(int[] documents, int count, long[] values);

  abstract void addRows(int document, int parent, RowBatch rows);

  /** The encoded values of a numeric field, duplicates included. */
  static final class OfColumn extends ValueReader {
    private final @Nullable NumericColumn column;
    private final boolean hasMissingValue;
    private final long missingValue;

    OfColumn(@Nullable NumericColumn column, boolean hasMissingValue, long missingValue) {
      this.column = column;
      this.hasMissingValue = hasMissingValue;
      this.missingValue = missingValue;
    }

    @Override
    boolean gatherSingleValues(int[] documents, int count, long[] values) {
      if (column == null || column.isMultiValued()) {
        return false;
      }
      column.gather(documents, count, values);
      for (int i = 0; i < count && !column.isDense(); i++) {
        if (values[i] == NumericColumn.ABSENT) {
          return false;
        }
      }
      return true;
    }

    @Override
    void addRows(int document, int parent, RowBatch rows) {
      int valueCount = column == null ? 0 : column.getValueCount(document);
      for (int i = 0; column != null && i < valueCount; i++) {
        rows.addRow(document, parent, column.getValue(document, i));
      }
      if (valueCount == 0 && hasMissingValue) {
        rows.addRow(document, parent, missingValue);
      }
    }
  }

  /** The ordinals of a keyword field. The {@code missing} value has the ordinal after the last. */
  static final class OfKeywords extends ValueReader {
    private final KeywordOrdinals ordinals;
    private final @Nullable BytesRef missingTerm;

    OfKeywords(KeywordOrdinals ordinals, @Nullable BytesRef missingTerm) {
      this.ordinals = ordinals;
      this.missingTerm = missingTerm;
    }

    int getOrdinalCount() {
      return ordinals.getTermCount() + 1;
    }

    BytesRef getTerm(int ordinal) {
      return ordinal < ordinals.getTermCount()
          ? ordinals.getTerm(ordinal)
          : requireNonNull(missingTerm);
    }

    @Override
    boolean gatherSingleValues(int[] documents, int count, long[] values) {
      if (ordinals.isMultiValued()) {
        return false;
      }
      int signBits = 0;
      for (int i = 0; i < count; i++) {
        int ordinal = ordinals.getOrdinal(documents[i], /* isHighest= */ true);
        values[i] = ordinal;
        signBits |= ordinal;
      }
      return signBits >= 0;
    }

    @Override
    void addRows(int document, int parent, RowBatch rows) {
      if (ordinals.getOrdinal(document, /* isHighest= */ true) != KeywordOrdinals.NONE) {
        ordinals.visitOrdinals(document, ordinal -> rows.addRow(document, parent, ordinal));
      } else if (missingTerm != null) {
        rows.addRow(document, parent, ordinals.getTermCount());
      }
    }
  }
}
