package com.kavra.search.engine.search.fields;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.TermIds;
import com.kavra.search.engine.column.NumericColumn;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.postings.TermOrdinals;
import com.kavra.search.model.mapping.ColumnHandler;
import com.kavra.search.model.mapping.FieldMapping;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Reads the doc values of one field from the column or the stored term ids of a leaf. Not
 * thread-safe.
 */
interface DocValueReader {
  /**
   * Returns the values of {@code document} in ascending order. It reserves those of an array with
   * {@code reserver}.
   */
  List<?> readValues(int document, LongConsumer reserver);

  /** Reads the values of some documents in one loop, so that the cache misses overlap. */
  default void loadBatch(int[] documents) {}

  /**
   * Returns the only value of the document at {@code batchIndex} of the last batch, or null if
   * {@link #readValues} must be called.
   */
  default @Nullable Object findOnlyValue(int batchIndex) {
    return null;
  }

  /** Returns null for a keyword field whose ordinals would have to be built for the whole leaf. */
  static @Nullable DocValueReader tryOpen(RequestedFields.Target target, LeafContext context) {
    FieldMapping field = target.field();
    Leaf leaf = context.getLeaf();
    if (field.hasColumn()) {
      NumericColumn column = leaf.getColumn(target.name());
      return column == null ? (_, _) -> List.of() : new ColumnReader(target, column);
    }
    if (leaf.findTermIds(target.name()) == null && leaf.findStoredOrdinals(target.name()) == null) {
      return null;
    }
    TermIds terms = TermOrdinals.loadTermIds(context, target.name());
    if (terms instanceof TermOrdinals ordinals && ordinals.isMultiValued()) {
      BytesRef term = new BytesRef();
      return (document, reserver) -> {
        List<String> values = new ArrayList<>();
        ordinals.visitOrdinals(
            document,
            ordinal -> {
              reserver.accept(
                  SourceValues.VALUE_BYTES + 2L * ordinals.getTerm(ordinal, term).length);
              values.add(ordinals.getTerm(ordinal, term).utf8ToString());
            });
        return values.reversed();
      };
    }
    return new SingleTermReader(terms);
  }

  /** A keyword field in which no document has several values. */
  final class SingleTermReader implements DocValueReader {
    private final TermIds terms;
    private final BytesRef term = new BytesRef();
    private int[] batchTermIds = {};

    SingleTermReader(TermIds terms) {
      this.terms = terms;
    }

    @Override
    public List<?> readValues(int document, LongConsumer reserver) {
      int[] termId = {document};
      terms.gatherIds(termId, 1, termId);
      return termId[0] == TermIds.NONE
          ? List.of()
          : List.of(terms.getTerm(termId[0], term).utf8ToString());
    }

    @Override
    public void loadBatch(int[] documents) {
      batchTermIds = ArrayUtil.growNoCopy(batchTermIds, documents.length);
      terms.gatherIds(documents, documents.length, batchTermIds);
    }

    @Override
    public @Nullable Object findOnlyValue(int batchIndex) {
      return batchTermIds[batchIndex] == TermIds.NONE
          ? null
          : terms.getTerm(batchTermIds[batchIndex], term).utf8ToString();
    }
  }

  /** A field with a column. */
  final class ColumnReader implements DocValueReader {
    private final RequestedFields.Target target;
    private final ColumnHandler handler;
    private final NumericColumn column;
    private long[] batchValues = {};

    ColumnReader(RequestedFields.Target target, NumericColumn column) {
      this.target = target;
      this.column = column;
      handler = target.field().getColumnHandler();
    }

    @Override
    public List<?> readValues(int document, LongConsumer reserver) {
      int valueCount = column.getValueCount(document);
      if (valueCount > 1) {
        reserver.accept(SourceValues.VALUE_BYTES * valueCount);
      }
      return Lists.transform(Longs.asList(column.getValues(document)), this::renderValue);
    }

    @Override
    public void loadBatch(int[] documents) {
      batchValues = ArrayUtil.growNoCopy(batchValues, documents.length);
      column.gather(documents, documents.length, batchValues);
    }

    @Override
    public @Nullable Object findOnlyValue(int batchIndex) {
      return batchValues[batchIndex] == NumericColumn.ABSENT
          ? null
          : renderValue(batchValues[batchIndex]);
    }

    private Object renderValue(long encoded) {
      return handler.renderDocValue(target.field(), encoded, target.dateFormat());
    }
  }
}
