package com.kavra.search.engine.column;

import static com.kavra.search.engine.column.VersionedArray.ABSENT;
import static com.kavra.search.engine.column.VersionedArray.LATEST;
import static java.util.Objects.requireNonNull;

import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Copies values to the heap arrays of a column that no snapshot reads yet. */
final class ColumnCopier {
  private ColumnCopier() {}

  /**
   * Adds the values of {@code sourceDocument} to a new document. If the writer is changing them,
   * the result is unspecified.
   */
  static void copyValues(
      MergeInputs.Source source, int sourceDocument, MutableColumn target, int document) {
    MutableColumn column = source.column();
    long value = column.getFlatValue(sourceDocument, source.version());
    if (value != ABSENT) {
      KeywordDictionary dictionary = target.findDictionary();
      target.addFlatValue(
          document,
          dictionary == null
              ? value
              : dictionary.encodeTerm(requireNonNull(column.findDictionary()).decodeTerm(value)));
      target.initializeLiteralFormat(
          document, column.getLiteralFormat(sourceDocument, source.version()));
    } else if (source.findValues(sourceDocument) instanceof UpdatedValues.Multiple multiple) {
      target.addOverflowValues(document, multiple.values(), multiple.values().length);
    }
  }

  /**
   * Returns a copy of the latest state of {@code column} in another encoding. {@code listEncoder}
   * receives the values of one document.
   */
  static MutableColumn reencodeValues(
      MutableColumn column,
      UndoLog undoLog,
      int documentCount,
      LongUnaryOperator encoder,
      UnaryOperator<long[]> listEncoder) {
    NumericColumn reader = column.openReader(LATEST, documentCount);
    SparseDocuments sparseDocuments =
        column.isStored()
            ? new SparseDocuments(
                streamCandidates(reader, documentCount)
                    .filter(document -> reader.getFlatValue(document) != ABSENT)
                    .toArray())
            : column.findSparseDocuments();
    MutableColumn copy =
        sparseDocuments == null
            ? MutableColumn.createDense(undoLog, Math.min(documentCount, column.getEntryCount()))
            : MutableColumn.createSparse(undoLog, sparseDocuments);
    streamCandidates(reader, documentCount)
        .forEach(
            document -> {
              switch (column.findOverride(document, LATEST)) {
                case UpdatedValues.Multiple(long[] values, boolean hasElements) ->
                    copy.setValues(
                        document,
                        new UpdatedValues.Multiple(listEncoder.apply(values.clone()), hasElements),
                        /* isPublished= */ false);
                case UpdatedValues.Single(long value, int format) when value != ABSENT ->
                    copy.setValues(
                        document,
                        new UpdatedValues.Single(encoder.applyAsLong(value), format),
                        /* isPublished= */ false);
                case null -> {
                  long value = reader.getFlatValue(document);
                  long[] list = value == ABSENT ? reader.findInitialList(document) : null;
                  if (value != ABSENT) {
                    copy.addFlatValue(document, encoder.applyAsLong(value));
                    copy.initializeLiteralFormat(
                        document, column.getLiteralFormat(document, LATEST));
                  } else if (list != null) {
                    long[] encoded = listEncoder.apply(list);
                    copy.addOverflowValues(document, encoded, encoded.length);
                  }
                }
                default -> {}
              }
            });
    copy.initializeDensePrefix(column.getDensePrefixLength());
    return copy;
  }

  private static IntStream streamCandidates(NumericColumn reader, int documentCount) {
    return IntStream.iterate(
        reader.findNextCandidate(0),
        document -> document < documentCount,
        document -> reader.findNextCandidate(document + 1));
  }
}
