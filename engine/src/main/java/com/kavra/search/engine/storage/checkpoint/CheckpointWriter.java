package com.kavra.search.engine.storage.checkpoint;

import static com.kavra.search.engine.column.VersionedArray.LATEST;
import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.column.LeafColumns;
import com.kavra.search.engine.leaf.LeafContent;
import com.kavra.search.engine.leaf.LeafContent.LeafFiles;
import com.kavra.search.engine.leaf.WorkingDirectory;
import com.kavra.search.engine.permutation.DocumentOrder;
import com.kavra.search.engine.segment.DocumentSelection;
import com.kavra.search.engine.segment.Segment;
import com.kavra.search.engine.segment.SegmentWriter;
import com.kavra.search.engine.segment.SelectedSegment;
import com.kavra.search.engine.source.SourceDictionary;
import com.kavra.search.engine.storage.state.EngineContext;
import com.kavra.search.engine.storage.state.LeafSnapshot;
import com.kavra.search.engine.storage.state.LeafView;
import com.kavra.search.engine.storage.state.OpenLeaf;
import com.kavra.search.engine.storage.state.PartitionCounters;
import com.kavra.search.model.PartitionId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.lucene.store.Directory;
import org.jspecify.annotations.Nullable;

/**
 * Writes a snapshot, or one partition of it, to a directory that {@link CheckpointReader} loads.
 * Content files are hard links, so the work follows the size of the columns and the write buffer.
 * Used once, on a background thread.
 *
 * <p>The columns are written first and the snapshot is released right after, because an open
 * snapshot makes the engine keep every value that is overwritten.
 */
public final class CheckpointWriter {
  /** The documents of a partition that lie in leaves with other partitions. */
  private record Extraction(PartitionId partition, @Nullable SourceDictionary dictionary) {}

  private static final String EXTRACTED_BASE_NAME = "extracted";

  private final EngineContext context;
  private final LeafSnapshot snapshot;
  private final List<PartitionCounters> partitions;
  private final byte[] state;
  private final @Nullable Extraction extraction;
  private final List<LeafView> linkedViews = new ArrayList<>();
  private final List<LeafView> sharedViews = new ArrayList<>();

  private CheckpointWriter(
      EngineContext context,
      LeafSnapshot snapshot,
      List<PartitionCounters> partitions,
      byte[] state,
      @Nullable Extraction extraction) {
    this.context = context;
    this.snapshot = snapshot;
    this.partitions = partitions;
    this.state = state;
    this.extraction = extraction;
    for (LeafView view : snapshot.getViews()) {
      Set<PartitionId> present = view.getPartitions();
      if (extraction == null
          || (present.equals(Set.of(extraction.partition)) && !view.getOpenLeaf().isBuffered())) {
        linkedViews.add(view);
      } else if (present.contains(extraction.partition)) {
        sharedViews.add(view);
      }
    }
  }

  /** Takes over the caller's reference to {@code snapshot}. */
  public static CheckpointWriter forShard(
      EngineContext context,
      LeafSnapshot snapshot,
      List<PartitionCounters> partitions,
      byte[] state) {
    return new CheckpointWriter(context, snapshot, partitions, state, null);
  }

  /** Takes over the caller's reference to {@code snapshot}. */
  public static CheckpointWriter forPartition(
      EngineContext context,
      LeafSnapshot snapshot,
      PartitionCounters counters,
      @Nullable SourceDictionary dictionary) {
    PartitionId partition = PartitionId.fromOrdinal(counters.getPartitionOrdinal());
    return new CheckpointWriter(
        context, snapshot, List.of(counters), new byte[0], new Extraction(partition, dictionary));
  }

  /** Writes the directory durably. Each linked file was synced when it was written. */
  public void write(Path path) throws IOException {
    List<OpenLeaf> usedLeaves = new ArrayList<>();
    linkedViews.forEach(view -> usedLeaves.add(view.getOpenLeaf()));
    sharedViews.forEach(view -> usedLeaves.add(view.getOpenLeaf()));
    usedLeaves.forEach(OpenLeaf::retain);
    try {
      writeContent(path, writeColumnsAndReleaseSnapshot(path));
    } finally {
      usedLeaves.forEach(OpenLeaf::release);
    }
  }

  /** Returns the documents of the shared leaves, whose content remains to be written. */
  private DocumentSelection writeColumnsAndReleaseSnapshot(Path path) throws IOException {
    long version = snapshot.getVersion();
    try (Directory directory = WorkingDirectory.openDirectory(path)) {
      for (int i = 0; i < linkedViews.size(); i++) {
        context.checkNotClosed();
        LeafView view = linkedViews.get(i);
        LeafColumns columns = view.getOpenLeaf().getColumns();
        writeColumns(directory, Integer.toString(i), columns, view.getMaxDocument(), version);
      }
      DocumentSelection selection =
          new DocumentSelection(
              sharedViews.stream().map(CheckpointWriter::createInput).toList(),
              version,
              /* outputCount= */ 1,
              ordinal ->
                  extraction != null && ordinal == extraction.partition.toOrdinal()
                      ? 0
                      : DocumentSelection.NO_OUTPUT,
              DocumentOrder.CONCATENATED);
      SelectedSegment selected = selection.getSegments().getFirst();
      if (selected.getDocumentCount() > 0) {
        LeafColumns columns = selected.copyColumns(context.undoLog(), version);
        writeColumns(directory, EXTRACTED_BASE_NAME, columns, selected.getDocumentCount(), LATEST);
      }
      return selection;
    } finally {
      snapshot.release();
    }
  }

  private void writeContent(Path path, DocumentSelection selection) throws IOException {
    List<Manifest.LeafEntry> entries = new ArrayList<>();
    for (int i = 0; i < linkedViews.size(); i++) {
      LeafView view = linkedViews.get(i);
      LeafContent content = view.getOpenLeaf().getContent();
      entries.add(
          new Manifest.LeafEntry(
              content.linkFiles(view.getMaxDocument(), path, Integer.toString(i)),
              view.getPartitions().stream().mapToInt(PartitionId::toOrdinal).toArray()));
    }
    if (extraction != null && selection.getPermutation().getDocumentCount() > 0) {
      entries.add(
          new Manifest.LeafEntry(
              writeSegment(path, selection, extraction.dictionary),
              new int[] {extraction.partition.toOrdinal()}));
    }
    try (Directory directory = WorkingDirectory.openDirectory(path);
        Directory parent =
            WorkingDirectory.openDirectory(requireNonNull(path.toAbsolutePath().getParent()))) {
      new Manifest(entries, partitions, snapshot.getTextChangeCount(), state).write(directory);
      directory.syncMetaData();
      parent.syncMetaData();
    }
  }

  private LeafFiles writeSegment(
      Path path, DocumentSelection selection, @Nullable SourceDictionary dictionary)
      throws IOException {
    Segment segment =
        SegmentWriter.write(
                context.workingDirectory(),
                selection,
                dictionary,
                context.settings().getMinLinkedRecordCount(),
                context::checkNotClosed)
            .getFirst();
    try {
      return segment.linkFiles(segment.getDocumentCount(), path, EXTRACTED_BASE_NAME);
    } finally {
      segment.delete();
    }
  }

  private static void writeColumns(
      Directory directory, String baseName, LeafColumns columns, int documentCount, long version)
      throws IOException {
    Manifest.COLUMNS_FORMAT.write(
        directory,
        Manifest.getColumnsFileName(baseName),
        output -> columns.writeTo(output, documentCount, version));
  }

  private static DocumentSelection.Input createInput(LeafView view) {
    OpenLeaf leaf = view.getOpenLeaf();
    return new DocumentSelection.Input(leaf.getContent(), leaf.getColumns(), view.getMaxDocument());
  }
}
