package com.kavra.search.engine.search.aggregation;

import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.TermIds;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.column.NumericColumn;
import com.kavra.search.engine.search.postings.KeywordOrdinals;
import com.kavra.search.model.mapping.FieldMapping;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Reads a field's values in one leaf, as longs. Not thread-safe. */
abstract sealed class ValueReader {
  /** A reader of no values, for use before the first leaf. */
  static ValueReader createEmpty() {
    return new OfColumn(null, null, false, 0);
  }

  /** Passes every value of a batch to {@code consumer}, which must not change the arrays. */
  final void readValues(
      int[] documents, int[] parents, int count, Scratch scratch, FieldValues.Consumer consumer) {
    long[] values = scratch.borrowLongs();
    if (gatherSingleValues(documents, count, values, scratch)) {
      consumer.accept(documents, parents, values, count);
    } else {
      RowBatch rows = new RowBatch(scratch, consumer);
      addRows(documents, parents, count, rows, scratch);
      rows.finish();
    }
    scratch.release(values);
  }

  /** Fills {@code values} and returns true if each document has exactly one value. */
  abstract boolean gatherSingleValues(int[] documents, int count, long[] values, Scratch scratch);

  abstract void addRows(int[] documents, int[] parents, int count, RowBatch rows, Scratch scratch);

  /** The encoded values of a numeric field, duplicates included. */
  static final class OfColumn extends ValueReader {
    private final @Nullable NumericColumn column;

    /** The column's field if its values are converted to those of a double field, else null. */
    private final @Nullable FieldMapping convertedField;

    private final boolean hasMissingValue;
    private final long missingValue;

    OfColumn(
        @Nullable NumericColumn column,
        @Nullable FieldMapping convertedField,
        boolean hasMissingValue,
        long missingValue) {
      this.convertedField = convertedField;
      this.column = column;
      this.hasMissingValue = hasMissingValue;
      this.missingValue = missingValue;
    }

    @Override
    boolean gatherSingleValues(int[] documents, int count, long[] values, Scratch scratch) {
      if (column == null || column.isMultiValued() || convertedField != null) {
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
    void addRows(int[] documents, int[] parents, int count, RowBatch rows, Scratch scratch) {
      if (column == null || column.isMultiValued() || convertedField != null) {
        for (int i = 0; i < count; i++) {
          addDocumentRows(documents[i], parents[i], rows);
        }
        return;
      }
      long[] values = scratch.borrowLongs();
      column.gather(documents, count, values);
      for (int i = 0; i < count; i++) {
        boolean hasValue = values[i] != NumericColumn.ABSENT;
        if (hasValue || hasMissingValue) {
          rows.addRow(documents[i], parents[i], hasValue ? values[i] : missingValue);
        }
      }
      scratch.release(values);
    }

    private void addDocumentRows(int document, int parent, RowBatch rows) {
      int valueCount = column == null ? 0 : column.getValueCount(document);
      for (int i = 0; column != null && i < valueCount; i++) {
        long value = column.getValue(document, i);
        rows.addRow(
            document,
            parent,
            convertedField == null
                ? value
                : FieldMapping.encodeDouble(convertedField.decodeValue(value)));
      }
      if (valueCount == 0 && hasMissingValue) {
        rows.addRow(document, parent, missingValue);
      }
    }
  }

  /** The term ids of a keyword field. The {@code missing} value has the id after the last. */
  static final class OfKeywords extends ValueReader {
    private final TermIds termIds;
    private final int termCount;
    private final @Nullable BytesRef missingTerm;
    private final @Nullable KeywordOrdinals multipleValues;

    OfKeywords(TermIds termIds, @Nullable BytesRef missingTerm) {
      this.termIds = termIds;
      this.termCount = termIds.getTermCount();
      this.missingTerm = missingTerm;
      this.multipleValues =
          termIds instanceof KeywordOrdinals ordinals && ordinals.isMultiValued() ? ordinals : null;
    }

    int getIdCount() {
      return termCount + 1;
    }

    BytesRef getTerm(int id, BytesRef result) {
      return id < termCount ? termIds.getTerm(id, result) : requireNonNull(missingTerm);
    }

    @Override
    boolean gatherSingleValues(int[] documents, int count, long[] values, Scratch scratch) {
      if (multipleValues != null) {
        return false;
      }
      int[] ids = scratch.borrowInts();
      termIds.gatherIds(documents, count, ids);
      int signBits = 0;
      for (int i = 0; i < count; i++) {
        values[i] = ids[i];
        signBits |= ids[i];
      }
      scratch.release(ids);
      return signBits >= 0;
    }

    @Override
    void addRows(int[] documents, int[] parents, int count, RowBatch rows, Scratch scratch) {
      int[] ids = scratch.borrowInts();
      termIds.gatherIds(documents, count, ids);
      for (int i = 0; i < count; i++) {
        int document = documents[i];
        int parent = parents[i];
        if (multipleValues != null && ids[i] != TermIds.NONE) {
          multipleValues.visitOrdinals(document, ordinal -> rows.addRow(document, parent, ordinal));
        } else if (ids[i] != TermIds.NONE || missingTerm != null) {
          rows.addRow(document, parent, ids[i] != TermIds.NONE ? ids[i] : termCount);
        }
      }
      scratch.release(ids);
    }
  }
}
