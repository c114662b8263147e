package com.kavra.search.engine.column;

import static com.kavra.search.engine.column.VersionedArray.ABSENT;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds the columns of a new segment from those of other leaves. Used once, by one thread. */
public final class ColumnMerger {
  /**
   * The columns of a leaf, with the new number of each document or -1. New numbers of live
   * documents increase, also from one input to the next.
   */
  public record Input(LeafColumns columns, int[] documentMap) {}

  /** Receives a selected document that has a value, and returns whether to continue. */
  private interface ValueVisitor {
    boolean visit(MutableColumn source, NumericColumn values, int document, int newDocument);
  }

  /** A column is sparse if fewer than one document in this many has a value. */
  private static final int SPARSE_DIVISOR = 8;

  private final List<Input> inputs;
  private final long version;
  private final UndoLog undoLog;

  /** Creates a merger of {@code inputs} as of log position {@code version}. */
  public ColumnMerger(List<Input> inputs, long version, UndoLog undoLog) {
    this.inputs = inputs;
    this.version = version;
    this.undoLog = undoLog;
  }

  /** Returns the columns of {@code documentCount} documents, of which the first have values. */
  public LeafColumns mergeColumns(int documentCount, int liveDocumentLimit) {
    LeafColumns columns = new LeafColumns(undoLog, documentCount, liveDocumentLimit);
    int ordinalLimit = 0;
    for (Input input : inputs) {
      ordinalLimit = Math.max(ordinalLimit, input.columns.getOrdinalLimit());
      for (int document = 0; document < input.documentMap.length; document++) {
        if (input.documentMap[document] >= 0) {
          columns.copyStatusAndRevision(
              input.columns, version, document, input.documentMap[document]);
        }
      }
    }
    for (int ordinal = 0; ordinal < ordinalLimit; ordinal++) {
      MutableColumn column = createColumn(ordinal, liveDocumentLimit);
      if (column != null) {
        copyValues(ordinal, column);
        columns.addColumn(ordinal, column);
      }
    }
    return columns;
  }

  /** Returns an empty column of the right form, or null if no selected document has the field. */
  private @Nullable MutableColumn createColumn(int ordinal, int liveDocumentLimit) {
    int minDenseCount = Math.ceilDiv(liveDocumentLimit, SPARSE_DIVISOR);
    IntList documents = new IntArrayList();
    visitValues(
        ordinal,
        (_, _, _, newDocument) -> {
          documents.add(newDocument);
          return documents.size() < minDenseCount;
        });
    if (documents.isEmpty()) {
      return null;
    }
    return documents.size() < minDenseCount
        ? MutableColumn.createSparse(undoLog, new SparseDocuments(documents.toIntArray()))
        : MutableColumn.createDense(undoLog, liveDocumentLimit);
  }

  private void copyValues(int ordinal, MutableColumn column) {
    visitValues(
        ordinal,
        (source, values, document, newDocument) -> {
          long value = values.get(document);
          if (value != ABSENT) {
            column.addFlatValue(newDocument, value);
            column.initializeLiteralFormat(newDocument, source.getLiteralFormat(document, version));
          } else {
            long[] overflowValues = values.getValues(document);
            column.addOverflowValues(newDocument, overflowValues, overflowValues.length);
          }
          return true;
        });
  }

  private void visitValues(int ordinal, ValueVisitor visitor) {
    for (Input input : inputs) {
      MutableColumn source = input.columns.getColumn(ordinal);
      if (source == null) {
        continue;
      }
      int[] documentMap = input.documentMap;
      NumericColumn values = source.openReader(version, documentMap.length);
      for (int document = source.findNextCandidate(0);
          document < documentMap.length;
          document = source.findNextCandidate(document + 1)) {
        if (documentMap[document] >= 0
            && values.hasValue(document)
            && !visitor.visit(source, values, document, documentMap[document])) {
          return;
        }
      }
    }
  }
}
