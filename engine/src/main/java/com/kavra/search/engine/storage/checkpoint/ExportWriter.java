package com.kavra.search.engine.storage.checkpoint;

import static com.kavra.search.engine.column.VersionedArray.LATEST;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import com.kavra.search.engine.forward.ForwardFile;
import com.kavra.search.engine.leaf.LeafContent;
import com.kavra.search.engine.leaf.WorkingDirectory;
import com.kavra.search.engine.parallel.StepRunner;
import com.kavra.search.engine.permutation.DocumentOrder;
import com.kavra.search.engine.permutation.DocumentPermutation;
import com.kavra.search.engine.segment.DocumentSelection;
import com.kavra.search.engine.segment.OptionalIndexes;
import com.kavra.search.engine.segment.Segment;
import com.kavra.search.engine.segment.SegmentWriter;
import com.kavra.search.engine.segment.SelectedSegment;
import com.kavra.search.engine.source.SourceDictionary;
import com.kavra.search.engine.storage.state.EngineContext;
import com.kavra.search.engine.storage.state.KeywordChurn;
import com.kavra.search.engine.storage.state.LeafSnapshot;
import com.kavra.search.engine.storage.state.LeafView;
import com.kavra.search.engine.storage.state.MergeBudget;
import com.kavra.search.engine.storage.state.MergeBudget.FreeDisk;
import com.kavra.search.engine.storage.state.OpenLeaf;
import com.kavra.search.engine.storage.state.PartitionCounters;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.PartitionId;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.lucene.store.Directory;
import org.jspecify.annotations.Nullable;

/**
 * Writes some groups of partitions, each to a directory that {@link CheckpointReader} loads. A
 * segment with only the partitions of one group is linked. The other leaves are read once for all
 * groups, and give each one segment that its receiver need not rewrite.
 */
public final class ExportWriter implements SnapshotWriter {
  /** Partitions to export to one directory, with their counters as of the snapshot. */
  public record Request(List<PartitionCounters> counters, IntSet ordinals, Path path) {
    public Request(List<PartitionCounters> counters, Path path) {
      this(
          counters,
          IntOpenHashSet.toSet(counters.stream().mapToInt(PartitionCounters::getPartitionOrdinal)),
          path);
    }
  }

  /** An export that has this share of its documents from ordered segments needs no new order. */
  private static final double MIN_CLUSTERED_SHARE = 0.75;

  /** A segment that was written for several partitions is linked only if this share is current. */
  private static final double MIN_LINKED_CURRENT_SHARE = 0.7;

  private static final int STEP_HEAP_BYTES_PER_DOCUMENT = 20;

  /** The rest of the free disk space is for the log and for flushes. */
  private static final double MAX_FREE_SPACE_SHARE = 0.75;

  /** Several partitions can be exported again in smaller passes. */
  private static final double MAX_BATCH_FREE_SPACE_SHARE = 0.5;

  /**
   * What an export leaves above the write reserve, as a download does, for logs and rewrites. A
   * small export may take a quarter of it, so that a nearly full node gives up partitions at once.
   */
  private static final long MOVE_MARGIN_BYTES = 32 << 20;

  /**
   * What the export of one partition leaves instead, unless a rewrite is freeing space. With the
   * full margin, a node could neither give up a partition nor receive one, and so never gain space.
   */
  private static final long MIN_MARGIN_BYTES = 2 << 20;

  private final EngineContext context;
  private final FeatureVersion featureVersion;
  private StepRunner runner;
  private boolean writesForwardIndex;
  private final List<Request> requests;
  private final List<CheckpointDirectory> directories;
  private final @Nullable SourceDictionary dictionary;

  private final boolean keepsWriteReserve;
  private final boolean isForwardIndexSupported;
  private long reservedBytes;

  /** The documents in leaves that are not linked. It has an output for each request. */
  private @Nullable DocumentSelection selection;

  /**
   * Creates the writer.
   *
   * @param keepsWriteReserve whether the export fails rather than make the node refuse writes
   */
  public ExportWriter(
      EngineContext context,
      List<Request> requests,
      @Nullable SourceDictionary dictionary,
      boolean keepsWriteReserve) {
    this.keepsWriteReserve = keepsWriteReserve;
    this.context = context;
    featureVersion = context.getFeatureVersion();
    isForwardIndexSupported = ForwardFile.isSupported(context.getFeatureVersion());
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
  public void writeSnapshot(LeafSnapshot snapshot) throws IOException {
    try {
      SnapshotWriter.super.writeSnapshot(snapshot);
    } finally {
      context.memory().getMergeBudget().addExportBytes(-reservedBytes);
      if (selection != null) {
        selection.releaseStoredColumns(context.workingDirectory());
      }
    }
  }

  @Override
  public void writeColumns(LeafSnapshot snapshot) throws IOException {
    selection = selectDocuments(snapshot);
    checkHeap(selection);
    reserveDiskSpace(selection);
    long documentCount =
        selection.getSegments().stream().mapToLong(SelectedSegment::getDocumentCount).sum();
    runner =
        new StepRunner(
            context.indexingExecutor(),
            context.settings().getHelperCount(documentCount),
            documentCount * STEP_HEAP_BYTES_PER_DOCUMENT,
            this::createStepCheck);
    selection.storeColumns(
        context.workingDirectory(),
        snapshot.getMapping(),
        featureVersion,
        snapshot.getVersion(),
        runner);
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
        commitExport(
            snapshot,
            requests.get(index),
            directories.get(index),
            segments.get(index),
            requireNonNull(selection).getSegments().get(index).getPartitionOrdinals());
      }
    } finally {
      for (Segment segment : segments) {
        segment.delete();
      }
    }
  }

  private Runnable createStepCheck() {
    Runnable pacer = new ExportPacer(context.mergePacers().get(), System::nanoTime);
    return () -> {
      context.checkNotClosed();
      pacer.run();
    };
  }

  private List<Segment> writeSegments() throws IOException {
    Path path = context.workingDirectory().getDirectory().getDirectory();
    try (Directory output = WorkingDirectory.openDirectory(path)) {
      return SegmentWriter.write(
          context.workingDirectory(),
          output,
          requireNonNull(selection),
          context.getFeatureVersion(),
          dictionary,
          context.settings().getSourceFileLimits(),
          new OptionalIndexes(writesForwardIndex, /* cooccurrenceBudget= */ null),
          runner);
    }
  }

  private static void commitExport(
      LeafSnapshot snapshot,
      Request request,
      CheckpointDirectory directory,
      Segment extracted,
      IntSet extractedOrdinals)
      throws IOException {
    for (LeafView view : listLinkedViews(snapshot, request)) {
      directory.linkContent(view);
    }
    if (extracted.getDocumentCount() > 0) {
      Set<PartitionId> extractedPartitions =
          extractedOrdinals
              .intStream()
              .mapToObj(PartitionId::fromOrdinal)
              .collect(ImmutableSet.toImmutableSet());
      directory.linkContent(extracted, extracted.getDocumentCount(), extractedPartitions);
    }
    directory.commit(request.counters, snapshot, new KeywordChurn(), new byte[0]);
  }

  private DocumentSelection selectDocuments(LeafSnapshot snapshot) {
    Int2IntMap outputByOrdinal = new Int2IntOpenHashMap();
    outputByOrdinal.defaultReturnValue(DocumentSelection.NO_OUTPUT);
    for (int index = 0; index < requests.size(); index++) {
      for (int ordinal : requests.get(index).ordinals) {
        outputByOrdinal.put(ordinal, index);
      }
    }
    List<LeafView> views =
        snapshot.getViews().stream()
            .filter(view -> requests.stream().noneMatch(request -> isLinkable(view, request)))
            .filter(
                view ->
                    view.getPartitions().stream()
                        .anyMatch(partition -> outputByOrdinal.containsKey(partition.toOrdinal())))
            .toList();
    writesForwardIndex =
        isForwardIndexSupported
            && hasMostDocuments(views, segment -> segment.getForwardBytes() > 0);
    // A part of an ordered segment is in order too. Only CONCATENATED marks a segment for a
    // rewrite.
    DocumentOrder order =
        hasMostDocuments(views, Segment::isClustered)
            ? (_, _, _) -> {}
            : DocumentOrder.CONCATENATED;
    return new DocumentSelection(
        views.stream().map(ExportWriter::createInput).toList(),
        snapshot.getVersion(),
        requests.size(),
        (partitionOrdinal, _) -> outputByOrdinal.get(partitionOrdinal),
        order);
  }

  private static boolean hasMostDocuments(List<LeafView> views, Predicate<Segment> isCounted) {
    long countedCount =
        views.stream()
            .filter(
                view ->
                    view.getOpenLeaf().getContent() instanceof Segment segment
                        && isCounted.test(segment))
            .mapToLong(LeafView::getLiveDocumentCount)
            .sum();
    return (double) countedCount
        > MIN_CLUSTERED_SHARE
            * (double) views.stream().mapToLong(LeafView::getLiveDocumentCount).sum();
  }

  /** The columns of one output are on the heap at a time. Smaller groups can be exported again. */
  private void checkHeap(DocumentSelection documents) throws IOException {
    long columnBytes =
        documents.getInputs().stream()
            .mapToLong(input -> input.columns().getMemoryBytes() - input.columns().getIndexBytes())
            .sum();
    long inputCount =
        documents.getInputs().stream().mapToLong(DocumentSelection.Input::documentCount).sum();
    for (int index = 0; index < requests.size(); index++) {
      long outputBytes =
          columnBytes
              / Math.max(1, inputCount)
              * documents.getSegments().get(index).getDocumentCount();
      if (requests.get(index).counters.size() > 1
          && outputBytes > context.memory().getMaxRewriteBytes()) {
        throw new IOException(
            "the export needs about %d bytes of heap, and may take %d"
                .formatted(outputBytes, context.memory().getMaxRewriteBytes()));
      }
    }
  }

  private void reserveDiskSpace(DocumentSelection documents) throws IOException {
    List<DocumentSelection.Input> inputs = documents.getInputs();
    long estimatedBytes =
        IntStream.range(0, inputs.size())
            .mapToLong(
                index ->
                    estimateBytes(
                        inputs.get(index), documents.getPermutation().getNewNumbers(index)))
            .sum();
    MergeBudget budget = context.memory().getMergeBudget();
    reservedBytes = estimatedBytes;
    long otherBytes = budget.addExportBytes(estimatedBytes) + budget.getIncomingBytes();
    long measuredBytes = context.workingDirectory().readFreeBytes();
    long freeBytes = Math.max(0, measuredBytes - otherBytes);
    double maxShare = isSinglePartition() ? MAX_FREE_SPACE_SHARE : MAX_BATCH_FREE_SPACE_SHARE;
    long availableBytes = (long) (maxShare * (double) freeBytes);
    long spareBytes = FreeDisk.of(measuredBytes, context.memory().getUnflushedBytes()).spareBytes();
    // A node that already refuses writes must be able to drain.
    if (keepsWriteReserve && spareBytes >= 0) {
      long unreservedBytes = spareBytes - otherBytes;
      long smallExportBytes = Math.min(unreservedBytes / 2, MOVE_MARGIN_BYTES / 4);
      long marginBytes =
          isSinglePartition() && budget.getReclaimingBytes() == 0
              ? MIN_MARGIN_BYTES
              : MOVE_MARGIN_BYTES;
      availableBytes =
          Math.clamp(Math.max(unreservedBytes - marginBytes, smallExportBytes), 0, availableBytes);
    }
    if (estimatedBytes > availableBytes) {
      budget.requestDiskSpace();
      throw new IOException(
          "the export needs about %d bytes, and the disk has only %d free, of which it may take %d"
              .formatted(estimatedBytes, measuredBytes, availableBytes));
    }
  }

  /** Each leaf has its own mean size, because a buffer of small updates may hold most documents. */
  private static long estimateBytes(DocumentSelection.Input input, int[] newNumbers) {
    LeafContent content = input.content();
    long leafBytes = content instanceof Segment ? content.getDiskBytes() : content.getMemoryBytes();
    return leafBytes
        / Math.max(1, input.documentCount())
        * Arrays.stream(newNumbers).filter(number -> number != DocumentPermutation.SKIPPED).count();
  }

  private static List<LeafView> listLinkedViews(LeafSnapshot snapshot, Request request) {
    return snapshot.getViews().stream().filter(view -> isLinkable(view, request)).toList();
  }

  private static boolean isLinkable(LeafView view, Request request) {
    Set<PartitionId> partitions = view.getPartitions();
    return !view.getOpenLeaf().isBuffered()
        && !partitions.isEmpty()
        && partitions.stream()
            .allMatch(partition -> request.ordinals.contains(partition.toOrdinal()))
        && (view.getLiveDocumentCount() >= MIN_LINKED_CURRENT_SHARE * view.getMaxDocument()
            || (partitions.size() == 1 && isWrittenForOnePartition(view)));
  }

  /**
   * {@link LeafView#getPartitions} omits dropped partitions, whose columns a link would load on the
   * receiver.
   */
  private static boolean isWrittenForOnePartition(LeafView view) {
    LeafContent content = view.getOpenLeaf().getContent();
    return IntStream.range(1, view.getMaxDocument())
        .allMatch(
            document -> content.getPartitionOrdinal(document) == content.getPartitionOrdinal(0));
  }

  private boolean isSinglePartition() {
    return requests.size() == 1 && requests.getFirst().counters.size() == 1;
  }

  private static DocumentSelection.Input createInput(LeafView view) {
    OpenLeaf leaf = view.getOpenLeaf();
    return new DocumentSelection.Input(leaf.getContent(), leaf.getColumns(), view.getMaxDocument());
  }
}
