package com.kavra.search.engine.search.fields;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.TermIds;
import com.kavra.search.engine.column.NumericColumn;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.postings.TermOrdinals;
import com.kavra.search.model.mapping.FieldMapping;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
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

  /** Returns null for a keyword field whose ordinals would have to be built for the whole leaf. */
  static @Nullable DocValueReader tryOpen(RequestedFields.Target target, LeafContext context) {
    FieldMapping field = target.field();
    Leaf leaf = context.getLeaf();
    if (field.hasColumn()) {
      NumericColumn column = leaf.getColumn(target.name());
      return column == null ? (_, _) -> List.of() : openColumn(target, column);
    }
    if (leaf.findTermIds(target.name()) == null && leaf.findStoredOrdinals(target.name()) == null) {
      return null;
    }
    TermIds terms = TermOrdinals.loadTermIds(context, target.name());
    BytesRef term = new BytesRef();
    if (terms instanceof TermOrdinals ordinals && ordinals.isMultiValued()) {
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
    return (document, _) -> {
      int[] termId = {document};
      terms.gatherIds(termId, 1, termId);
      return termId[0] == TermIds.NONE
          ? List.of()
          : List.of(terms.getTerm(termId[0], term).utf8ToString());
    };
  }

  private static DocValueReader openColumn(RequestedFields.Target target, NumericColumn column) {
    FieldMapping field = target.field();
    LongFunction<Object> renderer =
        encoded -> field.getColumnHandler().renderDocValue(field, encoded, target.dateFormat());
    return (document, reserver) -> {
      long only = column.get(document);
      if (only != NumericColumn.ABSENT) {
        return List.of(renderer.apply(only));
      }
      reserver.accept(SourceValues.VALUE_BYTES * column.getValueCount(document));
      return Lists.transform(Longs.asList(column.getValues(document)), renderer::apply);
    };
  }
}
