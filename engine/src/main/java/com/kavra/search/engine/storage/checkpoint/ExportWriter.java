package com.kavra.search.engine.storage.checkpoint;

import static com.kavra.search.engine.column.VersionedArray.LATEST;
import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.leaf.WorkingDirectory;
import com.kavra.search.engine.parallel.StepRunner;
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
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.apache.lucene.store.Directory;
import org.jspecify.annotations.Nullable;

/**
 * Writes each of some partitions to a directory that {@link CheckpointReader} loads. A segment of
 * one partition is linked. The other leaves are read once for all partitions.
 */
public final class ExportWriter implements SnapshotWriter {
  /** A partition to export, with its counters as of the snapshot. */
  public record Request(PartitionCounters counters, Path path) {
    PartitionId getPartition() {
      return PartitionId.fromOrdinal(counters.getPartitionOrdinal());
    }
  }

  /** The rest of the free disk space is for the log and for flushes. */
  private static final double MAX_FREE_SPACE_SHARE = 0.75;

  /** Several partitions can be exported again in smaller passes. */
  private static final double MAX_BATCH_FREE_SPACE_SHARE = 0.5;

  private final EngineContext context;
  private final StepRunner runner;
  private final List<Request> requests;
  private final List<CheckpointDirectory> directories;
  private final @Nullable SourceDictionary dictionary;

  /** The documents in leaves that are not linked. It has an output for each request. */
  private @Nullable DocumentSelection selection;

  public ExportWriter(
      EngineContext context, List<Request> requests, @Nullable SourceDictionary dictionary) {
    this.context = context;
    this.runner = StepRunner.createSerial(context::checkNotClosed);
    this.requests = requests;
    this.directories =
        requests.stream()
            .map(Request::path)
            .map(path -> new CheckpointDirectory(context, path))
            .toList();
    this.dictionary = dictionary;
  }

  @Override
  public void writeColumns(LeafSnapshot snapshot) throws IOException {
    selection = selectDocuments(snapshot);
    checkFreeSpace(selection);
    for (int index = 0; index < requests.size(); index++) {
      context.checkNotClosed();
      CheckpointDirectory directory = directories.get(index);
      for (LeafView view : listLinkedViews(snapshot, requests.get(index))) {
        directory.addColumns(view, snapshot.getVersion());
      }
      SelectedSegment selected = selection.getSegments().get(index);
      if (selected.getDocumentCount() > 0) {
        directory.addColumns(
            selected.copyColumns(context.undoLog(), snapshot.getVersion(), runner),
            selected.getDocumentCount(),
            LATEST);
      }
    }
  }

  @Override
  public void writeContent(LeafSnapshot snapshot) throws IOException {
    List<Segment> segments = writeSegments();
    try {
      for (int index = 0; index < requests.size(); index++) {
        commitExport(snapshot, requests.get(index), directories.get(index), segments.get(index));
      }
    } finally {
      for (Segment segment : segments) {
        segment.delete();
      }
    }
  }

  /** Does not sleep while searches queue, because moves are what relieves an overloaded node. */
  private List<Segment> writeSegments() throws IOException {
    Path path = context.workingDirectory().getDirectory().getDirectory();
    try (Directory output = WorkingDirectory.openDirectory(path)) {
      return SegmentWriter.write(
          context.workingDirectory(),
          output,
          requireNonNull(selection),
          dictionary,
          context.settings().getSourceFileLimits(),
          /* writesCooccurrences= */ false,
          runner);
    }
  }

  private static void commitExport(
      LeafSnapshot snapshot, Request request, CheckpointDirectory directory, Segment extracted)
      throws IOException {
    for (LeafView view : listLinkedViews(snapshot, request)) {
      directory.linkContent(view);
    }
    if (extracted.getDocumentCount() > 0) {
      directory.linkContent(
          extracted, extracted.getDocumentCount(), Set.of(request.getPartition()));
    }
    directory.commit(List.of(request.counters), snapshot, new byte[0]);
  }

  private DocumentSelection selectDocuments(LeafSnapshot snapshot) {
    Int2IntMap outputByOrdinal = new Int2IntOpenHashMap();
    outputByOrdinal.defaultReturnValue(DocumentSelection.NO_OUTPUT);
    for (Request request : requests) {
      outputByOrdinal.put(request.counters.getPartitionOrdinal(), outputByOrdinal.size());
    }
    List<DocumentSelection.Input> inputs =
        snapshot.getViews().stream()
            .filter(view -> !isLinkable(view))
            .filter(view -> requests.stream().anyMatch(request -> hasPartition(view, request)))
            .map(ExportWriter::createInput)
            .toList();
    return new DocumentSelection(
        inputs,
        snapshot.getVersion(),
        requests.size(),
        outputByOrdinal,
        DocumentOrder.CONCATENATED);
  }

  private void checkFreeSpace(DocumentSelection documents) throws IOException {
    List<DocumentSelection.Input> inputs = documents.getInputs();
    long inputBytes = inputs.stream().mapToLong(input -> input.content().getDiskBytes()).sum();
    long inputCount = inputs.stream().mapToLong(DocumentSelection.Input::documentCount).sum();
    long estimatedBytes =
        inputBytes / Math.max(1, inputCount) * documents.getPermutation().getDocumentCount();
    long freeBytes = context.workingDirectory().readFreeBytes();
    double maxShare = requests.size() == 1 ? MAX_FREE_SPACE_SHARE : MAX_BATCH_FREE_SPACE_SHARE;
    if (estimatedBytes > (long) (maxShare * (double) freeBytes)) {
      context.memory().getMergeBudget().requestDiskSpace();
      throw new IOException(
          "the export needs about %d bytes, and the disk has only %d free"
              .formatted(estimatedBytes, freeBytes));
    }
  }

  private static List<LeafView> listLinkedViews(LeafSnapshot snapshot, Request request) {
    return snapshot.getViews().stream()
        .filter(view -> isLinkable(view) && hasPartition(view, request))
        .toList();
  }

  private static boolean isLinkable(LeafView view) {
    return view.getPartitions().size() == 1 && !view.getOpenLeaf().isBuffered();
  }

  private static boolean hasPartition(LeafView view, Request request) {
    return view.getPartitions().contains(request.getPartition());
  }

  private static DocumentSelection.Input createInput(LeafView view) {
    OpenLeaf leaf = view.getOpenLeaf();
    return new DocumentSelection.Input(leaf.getContent(), leaf.getColumns(), view.getMaxDocument());
  }
}
