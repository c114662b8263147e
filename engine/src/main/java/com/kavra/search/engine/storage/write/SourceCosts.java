package com.kavra.search.engine.storage.write;

import com.kavra.search.engine.WriteOperation;
import com.kavra.search.engine.storage.state.CurrentDocument;
import com.kavra.search.engine.storage.write.DocumentStore.ColumnComparison;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.document.WriteAction;
import org.jspecify.annotations.Nullable;

/** Predicts how much JSON applying a write reads, without reading it. */
final class SourceCosts {
  /** A source record has fewer than 3 tokens for each byte, even if every value is a point. */
  private static final int MAX_UNCOUNTED_RECORD_BYTES = 100_000;

  private SourceCosts() {}

  /**
   * Returns how much JSON applying {@code operation} to {@code current} reads, without reading it.
   */
  static long computeSourceBytes(
      DocumentStore store,
      WriteOperation operation,
      @Nullable CurrentDocument current,
      FeatureVersion version) {
    boolean isLive = current != null && current.isLive();
    long returnedBytes =
        current != null && isLive && operation.action().returnsSource()
            ? current.getSourceRecordLength()
            : 0;
    return returnedBytes
        + switch (operation.action()) {
          case WriteAction.Index index -> index.source().length;
          case WriteAction.Create create -> create.source().length;
          case WriteAction.Delete _ -> 0;
          case WriteAction.ScriptedUpdate update -> {
            if (current == null || !isLive) {
              yield update.upsert() == null ? 0 : update.upsert().length;
            }
            yield ScriptResolver.computeSourceBytes(store, operation, current);
          }
          case WriteAction.Update update -> {
            if (current == null || !isLive) {
              yield update.upsert() == null ? 0 : update.upsert().length;
            }
            ColumnComparison comparison = store.compareColumns(current, operation.columnValues());
            yield computeSourceBytes(
                store,
                current,
                update,
                comparison,
                mayExceedTokenLimit(store, operation, current, version));
          }
        };
  }

  static long computeSourceBytes(
      DocumentStore store,
      CurrentDocument current,
      WriteAction.Update update,
      ColumnComparison comparison,
      boolean mayExceedTokenLimit) {
    boolean needsNoSource =
        (comparison == ColumnComparison.DIFFERENT || comparison == ColumnComparison.EQUAL_LITERALS)
            && !store.mayHaveUnindexedField(current)
            && !mayExceedTokenLimit;
    return needsNoSource ? 0 : (long) current.getSourceRecordLength() + update.patch().length;
  }

  /** An update in place can replace the one token of a point by several. */
  static boolean mayExceedTokenLimit(
      DocumentStore store,
      WriteOperation operation,
      CurrentDocument current,
      FeatureVersion version) {
    return version.isAtLeast(FeatureVersion.V5)
        && current.getSourceRecordLength() > MAX_UNCOUNTED_RECORD_BYTES
        && operation.columnValues().stream()
            .map(value -> store.getMapping().getFields().get(value.fieldOrdinal()))
            .anyMatch(field -> field.getHandler().hasStructuredValues());
  }
}
