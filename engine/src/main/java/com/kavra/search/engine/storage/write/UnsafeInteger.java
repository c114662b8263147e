package com.kavra.search.engine.storage.write;

import static com.kavra.search.engine.column.VersionedArray.LATEST;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.kavra.search.engine.column.DocumentStatus;
import com.kavra.search.engine.column.ElementValues;
import com.kavra.search.engine.column.MutableColumn;
import com.kavra.search.engine.column.NumericColumn;
import com.kavra.search.engine.storage.state.OpenLeaf;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.LongWidening;
import com.kavra.search.model.mapping.Mapping;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/**
 * A live document whose integer a widening would round. The coordinator's searches exclude that,
 * except in documents that a recovery has revived, and in an import before its last changes.
 *
 * @param isUpdatedInPlace whether only the column has the value, and the source an earlier one
 */
record UnsafeInteger(int partitionOrdinal, String id, int fieldOrdinal, boolean isUpdatedInPlace) {
  /** Returns those of {@code leaves}, for the change from {@code current} to {@code next}. */
  static List<UnsafeInteger> findAll(List<OpenLeaf> leaves, Mapping current, Mapping next) {
    List<UnsafeInteger> result = new ArrayList<>();
    for (FieldMapping field : LongWidening.listChangedFields(current, next)) {
      if (LongWidening.isWidened(field)) {
        leaves.forEach(
            leaf -> collectFromLeaf(leaf, field, next.getLevels().isInNestedLevel(field), result));
      }
    }
    return result;
  }

  private static void collectFromLeaf(
      OpenLeaf leaf, FieldMapping field, boolean isNested, List<UnsafeInteger> result) {
    MutableColumn column = leaf.getColumns().getColumn(field.ordinal());
    if (column == null) {
      return;
    }
    int documentCount = leaf.getContent().getDocumentCount();
    NumericColumn values = column.openReader(LATEST, documentCount);
    if (!isNested
        && LongWidening.isSafe(values.getMinimum())
        && LongWidening.isSafe(values.getMaximum())) {
      return;
    }
    for (int document = 0; document < documentCount; document++) {
      if (leaf.getColumns().getStatus(document, LATEST) == DocumentStatus.LIVE
          && values.hasValue(document)
          && hasUnsafeValue(values.getValues(document), isNested)) {
        result.add(
            new UnsafeInteger(
                leaf.getContent().getPartitionOrdinal(document),
                new String(leaf.getContent().getId(document), UTF_8),
                field.ordinal(),
                column.getFlatValue(document, LATEST) != NumericColumn.ABSENT
                    && column.getLiteralFormat(document, LATEST) != MutableColumn.UNCHANGED));
      }
    }
  }

  private static boolean hasUnsafeValue(long[] words, boolean isNested) {
    if (!isNested) {
      return !Arrays.stream(words).allMatch(LongWidening::isSafe);
    }
    LongStream.Builder integers = LongStream.builder();
    ElementValues.visitElements(
        words, (_, values, valueCount) -> Arrays.stream(values, 0, valueCount).forEach(integers));
    return !integers.build().allMatch(LongWidening::isSafe);
  }
}
