package com.kavra.search.engine.storage.state;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.kavra.search.engine.buffer.BufferChunk;
import com.kavra.search.engine.column.ColumnDelta;
import com.kavra.search.engine.column.LeafColumns;
import com.kavra.search.engine.io.FileFormat;
import com.kavra.search.engine.leaf.LeafContent;
import com.kavra.search.engine.leaf.WorkingDirectory;
import com.kavra.search.model.FeatureVersion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.IOConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Adds one leaf's columns to checkpoints. For a segment it keeps a hard link to the last {@link
 * ColumnsFile} with all documents, the <em>base</em>, and records which documents have changed
 * since. Thread-safe.
 */
public final class ColumnsCheckpointer {
  /** Creates a durable file in the checkpoint. */
  public interface FileCreator {
    void createFile(String fileName, FileFormat format, IOConsumer<IndexOutput> body)
        throws IOException;
  }

  /** A delta has at most one document in this many, which bounds its disk space and load time. */
  private static final int INVERSE_MAX_DELTA_SHARE = 4;

  private final LeafColumns columns;

  /** A superset of the documents that changed after the base. Null for a buffer chunk. */
  private final @Nullable ChangedDocuments changedDocuments;

  @GuardedBy("this")
  private @Nullable Path base;

  /** The undo log position before which changes were removed from {@link #changedDocuments}. */
  @GuardedBy("this")
  private long baseVersion;

  /**
   * The documents in all deltas of the base. Once they have cost as much as a base, it is replaced.
   */
  @GuardedBy("this")
  private long deltaDocumentCount;

  ColumnsCheckpointer(LeafContent content, LeafColumns columns) {
    this.columns = columns;
    this.changedDocuments =
        content instanceof BufferChunk ? null : new ChangedDocuments(content.getDocumentCount());
  }

  /**
   * Must follow each change to those of the 64 documents from {@code 64 * wordIndex} that have a
   * bit.
   */
  void recordChanges(int wordIndex, long documentBits) {
    if (changedDocuments != null) {
      changedDocuments.addAll(wordIndex, documentBits);
    }
  }

  /** Takes the base of an unpublished leaf from {@code checkpoint}, from which it was loaded. */
  public synchronized void adoptBase(
      WorkingDirectory workingDirectory, Path checkpoint, ColumnsFile.LoadedColumns loaded)
      throws IOException {
    if (changedDocuments != null) {
      loaded.changedDocuments().stream().forEach(changedDocuments::add);
      linkBase(workingDirectory, checkpoint.resolve(loaded.baseFileName()));
    }
  }

  /**
   * A checkpoint that is being written.
   *
   * @param featureVersion selects the formats
   */
  public record Target(
      WorkingDirectory workingDirectory,
      Path directory,
      FeatureVersion featureVersion,
      FileCreator fileCreator) {}

  /**
   * Stores the first {@code documentCount} documents as of {@code version}, the position of an open
   * snapshot, under {@code leafName}.
   */
  public synchronized void storeColumns(
      Target target, String leafName, int documentCount, long version) throws IOException {
    String fileName = ColumnsFile.getFileName(leafName);
    IOConsumer<IndexOutput> allDocuments =
        output -> columns.writeTo(output, documentCount, version);
    if (changedDocuments == null || version < baseVersion) {
      target.fileCreator.createFile(fileName, ColumnsFile.FULL_FORMAT, allDocuments);
    } else if (!tryReuseBase(
        target, leafName, changedDocuments.copyDocuments(), documentCount, version)) {
      deleteBase();
      baseVersion = version;
      changedDocuments.drain(
          document -> {
            if (columns.mayHaveChangedSince(document, version)) {
              changedDocuments.add(document);
            }
          });
      target.fileCreator.createFile(fileName, ColumnsFile.FULL_FORMAT, allDocuments);
      linkBase(target.workingDirectory, target.directory.resolve(fileName));
    }
  }

  /** Throws if the base fails its checksum. */
  public synchronized void verifyChecksum(WorkingDirectory workingDirectory) throws IOException {
    if (base != null) {
      workingDirectory.verifyChecksum(String.valueOf(base.getFileName()), /* isPreloaded= */ false);
    }
  }

  synchronized void deleteBase() throws IOException {
    Path file = base;
    base = null;
    if (file != null) {
      Files.deleteIfExists(file);
    }
  }

  long getMemoryBytes() {
    return changedDocuments == null ? 0 : changedDocuments.getMemoryBytes();
  }

  @GuardedBy("this")
  private boolean tryReuseBase(
      Target target, String leafName, BitSet changed, int documentCount, long version)
      throws IOException {
    if (base == null) {
      return false;
    }
    int changedCount = changed.cardinality();
    if (changedCount == 0) {
      Files.createLink(target.directory.resolve(ColumnsFile.getFileName(leafName)), base);
      return true;
    }
    if (!target.featureVersion.isAtLeast(FeatureVersion.V4)
        || changedCount > documentCount / INVERSE_MAX_DELTA_SHARE
        || deltaDocumentCount + changedCount > documentCount) {
      return false;
    }
    deltaDocumentCount += changedCount;
    Files.createLink(target.directory.resolve(ColumnsFile.getBaseFileName(leafName)), base);
    target.fileCreator.createFile(
        ColumnsFile.getFileName(leafName),
        ColumnsFile.DELTA_FORMAT,
        output -> ColumnDelta.writeDocuments(output, columns, changed, version));
    return true;
  }

  @GuardedBy("this")
  private void linkBase(WorkingDirectory workingDirectory, Path file) throws IOException {
    base =
        Files.createLink(
            workingDirectory
                .getDirectory()
                .getDirectory()
                .resolve(ColumnsFile.getFileName(workingDirectory.createBaseName())),
            file);
    deltaDocumentCount = 0;
  }
}
