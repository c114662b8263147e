package com.kavra.search.engine.segment;

import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.column.ColumnMerger;
import com.kavra.search.engine.column.ElementStarts;
import com.kavra.search.engine.column.LeafColumns;
import com.kavra.search.engine.column.MergeInputs;
import com.kavra.search.engine.column.StoredColumnsFile;
import com.kavra.search.engine.column.StoredColumnsWriter;
import com.kavra.search.engine.column.UndoLog;
import com.kavra.search.engine.io.Prefetch;
import com.kavra.search.engine.leaf.LeafContent;
import com.kavra.search.engine.leaf.WorkingDirectory;
import com.kavra.search.engine.parallel.StepRunner;
import com.kavra.search.engine.permutation.DocumentPermutation;
import com.kavra.search.engine.permutation.DocumentPermutation.OutputRange;
import com.kavra.search.engine.segment.DocumentSelection.Input;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.FieldType;
import com.kavra.search.model.mapping.Mapping;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.IOException;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The documents of a {@link DocumentSelection} that form one segment. */
public final class SelectedSegment {
  /** Receives a selected document by its old number. */
  interface DocumentVisitor {
    void visit(LeafContent content, int document) throws IOException;
  }

  /** The documents whose cache misses overlap. */
  static final int PREFETCH_COUNT = 64;

  private final List<Input> inputs;
  private final DocumentPermutation permutation;
  private final OutputRange range;
  private final IntSet partitionOrdinals;
  private final boolean isClustered;
  private @Nullable String columnsFileName;
  private @Nullable Mapping columnsMapping;
  private @Nullable SharedColumnsFile columnsFile;

  SelectedSegment(
      List<Input> inputs,
      DocumentPermutation permutation,
      OutputRange range,
      IntSet partitionOrdinals,
      boolean isClustered) {
    this.inputs = inputs;
    this.permutation = permutation;
    this.range = range;
    this.partitionOrdinals = partitionOrdinals;
    this.isClustered = isClustered;
  }

  public int getDocumentCount() {
    return range.documentCount();
  }

  public IntSet getPartitionOrdinals() {
    return partitionOrdinals;
  }

  /** Returns the columns of the new segment as of {@code version}. */
  public LeafColumns copyColumns(UndoLog undoLog, long version, StepRunner runner) {
    return new ColumnMerger(
            listColumns(version), columnsFile == null ? null : columnsFile.file(), undoLog)
        .mergeColumns(runner);
  }

  /** Implements {@link DocumentSelection#storeColumns}. */
  void storeColumns(WorkingDirectory directory, Mapping mapping, long version, StepRunner runner)
      throws IOException {
    String fileName = directory.createBaseName() + "." + StoredColumnsFile.EXTENSION;
    columnsFileName = fileName;
    columnsMapping = mapping;
    if (StoredColumnsWriter.writeFile(
        listColumns(version),
        mapping,
        directory.getDirectory(),
        fileName,
        runner.getCancellationCheck())) {
      columnsFile = SharedColumnsFile.open(directory, fileName);
    }
  }

  /** Releases the file of {@link #storeColumns}. A segment has its own link and reference. */
  void releaseColumnsFile(WorkingDirectory directory) throws IOException {
    if (columnsFile != null) {
      columnsFile.references().release();
      columnsFile = null;
    }
    if (columnsFileName != null) {
      Files.deleteIfExists(directory.getDirectory().getDirectory().resolve(columnsFileName));
    }
  }

  @Nullable SharedColumnsFile findColumnsFile() {
    return columnsFile;
  }

  /** Returns by ordinal the elements of each nested keyword field whose level is stored. */
  Map<Integer, ElementStarts> listNestedKeywords() {
    Map<Integer, ElementStarts> startsByOrdinal = new HashMap<>();
    if (columnsFile != null) {
      Mapping mapping = getColumnsMapping();
      for (FieldMapping field : mapping.getFields()) {
        ElementStarts starts = columnsFile.file().findLevelOf(field, mapping.getLevels());
        if (starts != null && field.type() == FieldType.KEYWORD) {
          startsByOrdinal.put(field.ordinal(), starts);
        }
      }
    }
    return startsByOrdinal;
  }

  Mapping getColumnsMapping() {
    return requireNonNull(columnsMapping);
  }

  String getColumnsFileName() {
    return requireNonNull(columnsFileName);
  }

  private MergeInputs listColumns(long version) {
    return new MergeInputs(
        inputs.stream().map(Input::columns).toList(), permutation, range, version);
  }

  boolean isClustered() {
    return isClustered;
  }

  int getLiveDocumentLimit() {
    return range.liveDocumentLimit();
  }

  void visitLiveDocuments(DocumentVisitor visitor) throws IOException {
    visitRange(0, range.liveDocumentLimit(), visitor);
  }

  void visitTombstones(DocumentVisitor visitor) throws IOException {
    visitRange(range.liveDocumentLimit(), range.documentCount(), visitor);
  }

  DocumentPartitions copyPartitions(StepRunner runner) {
    DocumentPartitions partitions =
        new DocumentPartitions(
            partitionOrdinals.intStream().sorted().toArray(), range.documentCount());
    runner.forEachRange(
        range.documentCount(),
        (from, to) -> {
          for (int document = from; document < to; document++) {
            partitions.initializeOrdinal(
                document, getContent(document).getPartitionOrdinal(getOldDocument(document)));
          }
        });
    return partitions;
  }

  /** Returns the input that has the segment's {@code document}. */
  LeafContent getContent(int document) {
    return inputs.get(permutation.getInputIndex(range.start() + document)).content();
  }

  /** Returns the number that the segment's {@code document} has in its input. */
  int getOldDocument(int document) {
    return permutation.getOldDocument(range.start() + document);
  }

  /** Called for ascending documents, loads their rows, which lie anywhere in the inputs. */
  void prefetchIfDue(int document) {
    if (document % PREFETCH_COUNT == 0) {
      long sum = 0;
      int end = Math.min(document + PREFETCH_COUNT, range.documentCount());
      for (int next = document; next < end; next++) {
        sum += getContent(next).touchDocument(getOldDocument(next));
      }
      Prefetch.consume(sum);
    }
  }

  private void visitRange(int from, int to, DocumentVisitor visitor) throws IOException {
    for (int document = from; document < to; document++) {
      prefetchIfDue(document);
      visitor.visit(getContent(document), getOldDocument(document));
    }
  }
}
