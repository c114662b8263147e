package com.kavra.search.engine.search.sort;

import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.TermIds;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.column.NumericColumn;
import com.kavra.search.engine.search.cache.CacheSession;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.postings.TermOrdinals;
import com.kavra.search.engine.search.result.RankedHit;
import com.kavra.search.engine.search.result.SortValue;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.scheduler.CurrentTask;
import com.kavra.search.scheduler.TimeSlice;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.LongFunction;
import org.apache.lucene.util.BytesRef;

/** Reads the collapsed groups of one leaf's documents. Equal ids mean equal values. */
public record GroupReader(IntToLongFunction idReader, IntFunction<SortValue> valueReader) {
  static GroupReader openLeaf(FieldMapping field, LeafContext context) {
    return field.type().isNumeric()
        ? openNumbers(field, context.getLeaf())
        : openKeywords(field, context);
  }

  /** Returns {@code hits} with their value in {@code field} as the last sort value. */
  public static List<RankedHit> appendGroups(
      List<RankedHit> hits, FieldMapping field, CacheSession session) {
    Map<Integer, GroupReader> readers = new HashMap<>();
    List<RankedHit> grouped = new ArrayList<>(hits.size());
    for (RankedHit hit : hits) {
      GroupReader reader =
          readers.computeIfAbsent(
              TopHits.getLeafIndex(hit.address()),
              leafIndex -> {
                LeafContext context = session.openLeaf(leafIndex);
                var _ = context.resumeLoading(TimeSlice.PREEMPTIBLE, Scratch.acquireForThread());
                return openLeaf(field, context);
              });
      SortValue group = reader.valueReader.apply(TopHits.getDocument(hit.address()));
      CurrentTask.reserveMemory(group.estimateMemoryBytes());
      grouped.add(hit.appendSortValue(group));
    }
    return grouped;
  }

  /** The id of the group without a value is also the id of one value, so it is never remembered. */
  private static GroupReader openNumbers(FieldMapping field, Leaf leaf) {
    NumericColumn column = leaf.getColumn(field.name());
    IntPredicate hasValue = document -> column != null && column.hasValue(document);
    IntToLongFunction idReader =
        document ->
            hasValue.test(document)
                ? requireNonNull(column).getValue(document, 0)
                : NumericColumn.ABSENT;
    LongFunction<SortValue> decoder =
        id ->
            field.type().isIntegral()
                ? new SortValue.OfLong(id)
                : new SortValue.OfDouble(field.decodeValue(id));
    return new GroupReader(
        idReader,
        document ->
            hasValue.test(document)
                ? decoder.apply(idReader.applyAsLong(document))
                : new SortValue.Missing());
  }

  private static GroupReader openKeywords(FieldMapping field, LeafContext context) {
    TermIds termIds = TermOrdinals.loadTermIds(context, field.name());
    int[] buffer = new int[1];
    IntToLongFunction idReader =
        document -> {
          if (termIds instanceof TermOrdinals ordinals) {
            return ordinals.getOrdinal(document, /* isHighest= */ false);
          }
          buffer[0] = document;
          termIds.gatherIds(buffer, 1, buffer);
          return buffer[0];
        };
    return new GroupReader(
        idReader,
        document -> {
          int id = (int) idReader.applyAsLong(document);
          return id == TermIds.NONE
              ? new SortValue.Missing()
              : new SortValue.OfString(termIds.getTerm(id, new BytesRef()).utf8ToString());
        });
  }
}
