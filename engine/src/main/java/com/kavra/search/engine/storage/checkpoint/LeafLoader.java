package com.kavra.search.engine.storage.checkpoint;

import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.buffer.BufferChunk;
import com.kavra.search.engine.column.LeafColumns;
import com.kavra.search.engine.column.VersionedArray;
import com.kavra.search.engine.leaf.LeafContent;
import com.kavra.search.engine.leaf.LeafContent.LeafFiles;
import com.kavra.search.engine.leaf.WorkingDirectory;
import com.kavra.search.engine.legacy.SegmentUpgrader;
import com.kavra.search.engine.parallel.StepRunner;
import com.kavra.search.engine.permutation.DocumentOrder;
import com.kavra.search.engine.segment.DocumentSelection;
import com.kavra.search.engine.segment.OptionalIndexes;
import com.kavra.search.engine.segment.Segment;
import com.kavra.search.engine.segment.SegmentWriter;
import com.kavra.search.engine.segment.SelectedSegment;
import com.kavra.search.engine.source.SourceDictionary;
import com.kavra.search.engine.storage.state.ColumnsFile;
import com.kavra.search.engine.storage.state.EngineContext;
import com.kavra.search.engine.storage.state.EngineMemory;
import com.kavra.search.engine.storage.state.OpenLeaf;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.store.Directory;
import org.apache.lucene.util.IORunnable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens the leaves of one checkpoint or export, and writes the buffer chunks that may not stay on
 * the heap to segments. Confined to one background thread.
 */
final class LeafLoader {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeafLoader.class);

  /** A node holds one chunk at a time outside its buffer limit. */
  private static final Object EXCESS_CHUNK_LOCK = new Object();

  /** Stands for a chunk's heap until it is loaded. */
  private static final int HEAP_BYTES_PER_FILE_BYTE = 2;

  /** Estimates the documents of a leaf before it is opened. */
  private static final int TYPICAL_COLUMN_BYTES_PER_DOCUMENT = 16;

  private final EngineContext context;
  private final WorkingDirectory workingDirectory;
  private final Path path;
  private final Directory directory;
  private final EngineMemory.Account reservation;
  private final boolean mayKeepChunks;
  private long chunkBytes;
  private @Nullable SourceDictionary sharedDictionary;

  /** Creates a loader of {@code directory}, which is at {@code path}. */
  LeafLoader(
      EngineContext context,
      Path path,
      Directory directory,
      EngineMemory.Account reservation,
      boolean mayKeepChunks) {
    this.context = context;
    this.workingDirectory = context.workingDirectory();
    this.path = path;
    this.directory = directory;
    this.reservation = reservation;
    this.mayKeepChunks = mayKeepChunks;
  }

  /**
   * Returns the leaf with one reference, or none for a flushed chunk whose documents are all dead.
   */
  Optional<OpenLeaf> loadLeaf(Manifest.LeafEntry entry) throws IOException {
    Optional<OpenLeaf> leaf =
        entry.files().extensions().contains(BufferChunk.EXTENSION)
            ? loadChunk(entry)
            : Optional.of(openLeaf(entry, context.closeExecutor()));
    LeafContent content = leaf.map(OpenLeaf::getContent).orElse(null);
    if (content instanceof BufferChunk) {
      chunkBytes += leaf.orElseThrow().getMemoryBytes();
      reservation.setBacklogBytes(chunkBytes);
    } else if (sharedDictionary == null && content instanceof Segment segment) {
      sharedDictionary = segment.getDictionary();
    }
    return leaf;
  }

  private Optional<OpenLeaf> loadChunk(Manifest.LeafEntry entry) throws IOException {
    long fileBytes = directory.fileLength(entry.files().getFileName(BufferChunk.EXTENSION));
    if (mayKeepChunks && !context.memory().isBufferFull()) {
      reservation.setBacklogBytes(chunkBytes + HEAP_BYTES_PER_FILE_BYTE * fileBytes);
      return Optional.of(openLeaf(entry, context.closeExecutor()));
    }
    synchronized (EXCESS_CHUNK_LOCK) {
      // Closed on this thread, since a queued task would keep it on the heap.
      OpenLeaf chunk = openLeaf(entry, Runnable::run);
      try {
        return flushChunk(chunk);
      } catch (IOException e) {
        if (!mayKeepChunks) {
          throw e;
        }
        // The caller would take the failure, on a full disk for example, for damage.
        LOGGER.warn("Could not write a segment; a chunk of {} stays on the heap", path, e);
        chunk.retain();
        return Optional.of(chunk);
      } finally {
        chunk.release();
      }
    }
  }

  private Optional<OpenLeaf> flushChunk(OpenLeaf chunk) throws IOException {
    DocumentSelection selection =
        new DocumentSelection(
            List.of(
                new DocumentSelection.Input(
                    chunk.getContent(), chunk.getColumns(), chunk.getContent().getDocumentCount())),
            VersionedArray.LATEST,
            /* outputCount= */ 1,
            (_, _) -> 0,
            DocumentOrder.CONCATENATED);
    SelectedSegment selected = selection.getSegments().getFirst();
    if (selected.getDocumentCount() == 0) {
      return Optional.empty();
    }
    StepRunner runner = StepRunner.createSerial(context::checkNotClosed);
    LeafColumns columns = selected.copyColumns(context.undoLog(), VersionedArray.LATEST, runner);
    Segment segment =
        SegmentWriter.write(
                workingDirectory,
                workingDirectory.getDirectory(),
                selection,
                context.getFeatureVersion(),
                sharedDictionary,
                context.settings().getSourceFileLimits(),
                OptionalIndexes.NONE,
                runner)
            .getFirst();
    return Optional.of(
        new OpenLeaf(segment, columns, selected.getPartitionOrdinals(), context.closeExecutor()));
  }

  private OpenLeaf openLeaf(Manifest.LeafEntry entry, Executor closeExecutor) throws IOException {
    long columnsBytes = ColumnsFile.readFullFileBytes(path, entry.files().baseName());
    int helperCount =
        context.settings().getHelperCount(columnsBytes / TYPICAL_COLUMN_BYTES_PER_DOCUMENT);
    AtomicReference<ColumnsFile.LoadedColumns> columns = new AtomicReference<>();
    AtomicReference<LeafContent> content = new AtomicReference<>();
    try {
      createRunner(helperCount)
          .runAllReads(
              List.of(
                  () ->
                      columns.set(
                          ColumnsFile.readColumns(
                              directory, entry.files().baseName(), context.undoLog())),
                  () -> content.set(openContent(entry.files(), createRunner(helperCount)))));
      ColumnsFile.LoadedColumns loaded = requireNonNull(columns.get());
      if (content.get() instanceof Segment segment) {
        loaded.columns().attachStoredColumns(segment.findColumnsFile());
      }
      OpenLeaf leaf =
          new OpenLeaf(
              requireNonNull(content.get()),
              loaded.columns(),
              new IntOpenHashSet(entry.partitionOrdinals()),
              closeExecutor);
      leaf.getColumnsCheckpointer().adoptBase(workingDirectory, path, loaded);
      return leaf;
    } catch (IOException | RuntimeException e) {
      LeafContent opened = content.get();
      if (opened != null) {
        opened.delete();
      }
      throw e;
    }
  }

  private LeafContent openContent(LeafFiles storedFiles, StepRunner runner) throws IOException {
    LeafFiles files = workingDirectory.linkFrom(path, storedFiles);
    try {
      if (files.extensions().contains(BufferChunk.EXTENSION)) {
        return BufferChunk.load(workingDirectory, files);
      }
      LeafFiles intactFiles = verifyFiles(files, runner);
      SegmentUpgrader.upgradeFiles(workingDirectory, intactFiles);
      return Segment.open(workingDirectory, intactFiles);
    } catch (IOException | RuntimeException e) {
      workingDirectory.delete(files);
      throw e;
    }
  }

  private StepRunner createRunner(int helperCount) {
    return new StepRunner(
        context.backgroundExecutor(), helperCount, Long.MAX_VALUE, () -> context::checkNotClosed);
  }

  /** Returns {@code files} without the damaged optional indexes, which a task then writes again. */
  private LeafFiles verifyFiles(LeafFiles files, StepRunner runner) throws IOException {
    Set<String> damagedExtensions = ConcurrentHashMap.newKeySet();
    runner.runAllReads(
        files.extensions().stream()
            .<IORunnable>map(
                extension ->
                    () -> {
                      String fileName = files.getFileName(extension);
                      try {
                        workingDirectory.verifyChecksum(fileName, !Segment.isSourceFile(fileName));
                      } catch (CorruptIndexException e) {
                        if (!OptionalIndexes.isIndexExtension(extension)) {
                          throw e;
                        }
                        LOGGER.warn(
                            "Dropped the damaged optional index [{}] of a segment of {}",
                            extension,
                            path,
                            e);
                        damagedExtensions.add(extension);
                        workingDirectory.getDamageRecorder().recordDroppedFile();
                      }
                    })
            .toList());
    Map<Boolean, List<String>> extensionsByIsDropped =
        files.extensions().stream()
            .collect(
                Collectors.partitioningBy(
                    extension ->
                        damagedExtensions.stream()
                            .anyMatch(damaged -> OptionalIndexes.dependsOn(extension, damaged))));
    workingDirectory.delete(
        new LeafFiles(files.baseName(), requireNonNull(extensionsByIsDropped.get(true))));
    return new LeafFiles(files.baseName(), requireNonNull(extensionsByIsDropped.get(false)));
  }
}
