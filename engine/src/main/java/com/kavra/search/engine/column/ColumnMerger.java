package com.kavra.search.engine.column;

import com.kavra.search.engine.parallel.StepRunner;
import com.kavra.search.engine.permutation.DocumentPermutation.OutputRange;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Builds the columns of a new segment from those of other leaves. Used once, by one thread, whose
 * helpers fill a column each.
 */
public final class ColumnMerger {
  /** A column is sparse if fewer than one document in this many has a value. */
  static final int SPARSE_DIVISOR = 8;

  private static final int MIN_EXPANSION_ENTRY_COUNT = 1 << 18;
  private static final int DOCUMENTS_PER_CANCELLATION_CHECK = 64;

  private final MergeInputs inputs;
  private final OutputRange output;
  private final @Nullable StoredColumnsFile storedFile;
  private final UndoLog undoLog;

  /**
   * The entries that dense columns may still have beyond those of their inputs. Without this limit,
   * the fields of a small input would grow up to {@link #SPARSE_DIVISOR} times.
   */
  private long remainingExpansionCount;

  /** {@code storedFile} was written from the same inputs, at the same version or an earlier one. */
  public ColumnMerger(MergeInputs inputs, @Nullable StoredColumnsFile storedFile, UndoLog undoLog) {
    this.inputs = inputs;
    this.output = inputs.output();
    this.storedFile = storedFile;
    this.undoLog = undoLog;
    long inputBytes = inputs.leaves().stream().mapToLong(LeafColumns::getMemoryBytes).sum();
    remainingExpansionCount = Math.max(MIN_EXPANSION_ENTRY_COUNT, inputBytes / 4 / Long.BYTES);
  }

  public LeafColumns mergeColumns(StepRunner runner) {
    LeafColumns columns =
        new LeafColumns(undoLog, output.documentCount(), output.liveDocumentLimit());
    List<Runnable> steps = new ArrayList<>();
    steps.add(() -> copyRevisions(columns, runner.getCancellationCheck()));
    for (int ordinal = 0, limit = inputs.getOrdinalLimit(); ordinal < limit; ordinal++) {
      MergeInputs.Field field = inputs.openField(ordinal);
      StoredColumn stored = storedFile == null ? null : storedFile.findColumn(ordinal);
      if (stored != null) {
        MutableColumn column = MutableColumn.createStored(undoLog, countDensePrefix(stored));
        column.attachStoredColumn(stored);
        columns.addColumn(ordinal, column);
        steps.add(() -> copyUpdates(field, stored.openReader(), column));
        continue;
      }

      boolean hasKeywords = field.hasKeywords();
      if (hasKeywords && findDocumentsWithValue(field, /* maxCount= */ 1).length == 0) {
        continue;
      }
      int[] documents = hasKeywords ? null : findSparseDocuments(field);
      if (documents == null) {
        MutableColumn column =
            hasKeywords
                ? MutableColumn.createKeyword(undoLog, output.liveDocumentLimit())
                : MutableColumn.createDense(undoLog, output.liveDocumentLimit());
        columns.addColumn(ordinal, column);
        steps.add(() -> copyDenseValues(field, column, runner.getCancellationCheck()));
      } else if (documents.length > 0) {
        MutableColumn column = MutableColumn.createSparse(undoLog, new SparseDocuments(documents));
        columns.addColumn(ordinal, column);
        steps.add(
            () ->
                Arrays.stream(documents).forEach(document -> copyValues(field, document, column)));
      }
    }
    runner.runAll(steps);
    return columns;
  }

  private int countDensePrefix(StoredColumn stored) {
    return stored instanceof StoredValues values
            && values.layout().entryCount() == output.liveDocumentLimit()
        ? output.liveDocumentLimit()
        : 0;
  }

  private void copyRevisions(LeafColumns target, Runnable cancellationCheck) {
    LeafColumns[] leaves = inputs.leaves().toArray(LeafColumns[]::new);
    for (int document = 0; document < output.documentCount(); document++) {
      if (document % DOCUMENTS_PER_CANCELLATION_CHECK == 0) {
        cancellationCheck.run();
      }
      target.copyDocumentState(
          leaves[inputs.getInputIndex(document)],
          inputs.version(),
          inputs.getOldDocument(document),
          document);
    }
  }

  /** Overrides the updated values that differ from {@code stored}, or have a literal format. */
  private void copyUpdates(
      MergeInputs.Field field, StoredColumn.Reader stored, MutableColumn target) {
    boolean _ =
        field.visitUpdateCandidates(
            (source, oldDocument, document) -> {
              UpdatedValues updated =
                  source.column().findUpdatedValues(oldDocument, inputs.version());
              if (updated != null && !isStored(updated, stored, document)) {
                target.setValues(document, updated, /* isPublished= */ false);
              }
              return true;
            });
  }

  private static boolean isStored(UpdatedValues values, StoredColumn.Reader stored, int document) {
    if (!(values instanceof UpdatedValues.Multiple(long[] list, boolean _))) {
      return UpdatedValues.isEmpty(values) && stored.findNextDocument(document) != document;
    }
    boolean isEqual = stored.locateList(document) == list.length;
    for (int i = 0; isEqual && i < list.length; i++) {
      isEqual = stored.getListValue(i) == list[i];
    }
    return isEqual;
  }

  private void copyDenseValues(
      MergeInputs.Field field, MutableColumn target, Runnable cancellationCheck) {
    for (int document = 0; document < output.liveDocumentLimit(); document++) {
      if (document % DOCUMENTS_PER_CANCELLATION_CHECK == 0) {
        cancellationCheck.run();
      }
      copyValues(field, document, target);
    }
  }

  /** Returns the ascending documents that have a value, or null if the column is to be dense. */
  private int @Nullable [] findSparseDocuments(MergeInputs.Field field) {
    long inputEntryCount =
        field.listColumns().stream().mapToLong(MutableColumn::getEntryCount).sum();
    long expansionCount = Math.max(0, output.liveDocumentLimit() - inputEntryCount);
    int minDenseCount =
        expansionCount > Math.max(remainingExpansionCount, inputEntryCount / 2)
            ? Integer.MAX_VALUE
            : Math.ceilDiv(output.liveDocumentLimit(), SPARSE_DIVISOR);
    int[] documents = findDocumentsWithValue(field, minDenseCount);
    if (documents.length == 0 || documents.length < minDenseCount) {
      Arrays.sort(documents);
      return documents;
    }
    remainingExpansionCount -= expansionCount;
    return null;
  }

  /** Returns up to {@code maxCount} live documents of the output that have a value, unordered. */
  private static int[] findDocumentsWithValue(MergeInputs.Field field, int maxCount) {
    IntArrayList documents = new IntArrayList();
    boolean _ =
        field.visitCandidates(
            (source, oldDocument, document) -> {
              if (source.values().hasValue(oldDocument)) {
                documents.add(document);
              }
              return documents.size() < maxCount;
            });
    return documents.toIntArray();
  }

  private void copyValues(MergeInputs.Field field, int document, MutableColumn target) {
    MergeInputs.Source source = field.findSource(document);
    if (source != null) {
      ColumnCopier.copyValues(source, inputs.getOldDocument(document), target, document);
    }
  }
}
