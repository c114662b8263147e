package com.kavra.search.engine.segment;

import com.kavra.search.engine.column.ColumnMerger;
import com.kavra.search.engine.column.DocumentStatus;
import com.kavra.search.engine.column.LeafColumns;
import com.kavra.search.engine.column.UndoLog;
import com.kavra.search.engine.leaf.LeafContent;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * The documents of some leaves that go into a new segment, and their numbers there. Live documents
 * keep their order and come first, then the tombstones.
 */
public final class DocumentSelection {
  /** The new number of a document that is not selected. */
  public static final int SKIPPED = -1;

  /** The first {@code documentMap.length} documents of a leaf, with the new number of each. */
  public record Input(LeafContent content, LeafColumns columns, int[] documentMap) {
    /** Returns an input of which nothing is selected yet. */
    public static Input create(LeafContent content, LeafColumns columns, int documentCount) {
      int[] documentMap = new int[documentCount];
      Arrays.fill(documentMap, SKIPPED);
      return new Input(content, columns, documentMap);
    }
  }

  /** Receives a selected document by its old number. */
  interface DocumentVisitor {
    void visit(LeafContent content, int document) throws IOException;
  }

  private final List<Input> inputs;
  private final IntSet partitionOrdinals = new IntOpenHashSet();
  private final int liveDocumentLimit;
  private int documentCount;

  /** Selects the documents and tombstones of the accepted partitions, as of {@code version}. */
  public DocumentSelection(List<Input> inputs, long version, IntPredicate partitionFilter) {
    this.inputs = new ArrayList<>(inputs);
    select(DocumentStatus.LIVE, version, partitionFilter);
    liveDocumentLimit = documentCount;
    select(DocumentStatus.TOMBSTONE, version, partitionFilter);
  }

  public List<Input> getInputs() {
    return inputs;
  }

  public int getDocumentCount() {
    return documentCount;
  }

  public IntSet getPartitionOrdinals() {
    return partitionOrdinals;
  }

  /** Returns the columns of the new segment as of {@code version}. */
  public LeafColumns copyColumns(UndoLog undoLog, long version) {
    List<ColumnMerger.Input> columnInputs =
        inputs.stream()
            .map(input -> new ColumnMerger.Input(input.columns, input.documentMap))
            .toList();
    return new ColumnMerger(columnInputs, version, undoLog)
        .mergeColumns(documentCount, liveDocumentLimit);
  }

  int getLiveDocumentLimit() {
    return liveDocumentLimit;
  }

  /** Visits everything selected, in the new order. */
  void visitAll(DocumentVisitor visitor) throws IOException {
    visitLiveDocuments(visitor);
    visitTombstones(visitor);
  }

  void visitLiveDocuments(DocumentVisitor visitor) throws IOException {
    visitRange(0, liveDocumentLimit, visitor);
  }

  void visitTombstones(DocumentVisitor visitor) throws IOException {
    visitRange(liveDocumentLimit, documentCount, visitor);
  }

  private void visitRange(int from, int to, DocumentVisitor visitor) throws IOException {
    for (Input input : inputs) {
      int[] documentMap = input.documentMap;
      for (int document = 0; document < documentMap.length; document++) {
        if (documentMap[document] >= from && documentMap[document] < to) {
          visitor.visit(input.content, document);
        }
      }
    }
  }

  private void select(DocumentStatus status, long version, IntPredicate partitionFilter) {
    for (Input input : inputs) {
      for (int document = 0; document < input.documentMap.length; document++) {
        if (input.columns.getStatus(document, version) == status) {
          int partitionOrdinal = input.content.getPartitionOrdinal(document);
          if (partitionFilter.test(partitionOrdinal)) {
            input.documentMap[document] = documentCount++;
            partitionOrdinals.add(partitionOrdinal);
          }
        }
      }
    }
  }
}
