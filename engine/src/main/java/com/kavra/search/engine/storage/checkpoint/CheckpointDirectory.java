package com.kavra.search.engine.storage.checkpoint;

import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.column.LeafColumns;
import com.kavra.search.engine.leaf.LeafContent;
import com.kavra.search.engine.leaf.WorkingDirectory;
import com.kavra.search.engine.storage.state.ColumnsFile;
import com.kavra.search.engine.storage.state.LeafSnapshot;
import com.kavra.search.engine.storage.state.LeafView;
import com.kavra.search.engine.storage.state.PartitionCounters;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.mapping.LongWidening;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.RateLimitedIndexOutput;
import org.apache.lucene.store.RateLimiter;

/**
 * A checkpoint or an export while it is written. The columns and the contents of its leaves are
 * added separately, in the same order. Not thread-safe.
 */
final class CheckpointDirectory {
  /**
   * A full shard has a gigabyte of columns. At the disk's own speed, they would delay the log's
   * syncs.
   */
  private static final double COLUMNS_MEBIBYTES_PER_SECOND = 96;

  private final WorkingDirectory workingDirectory;
  private final Path path;
  private final List<Manifest.LeafEntry> entries = new ArrayList<>();
  private final RateLimiter rateLimiter =
      new RateLimiter.SimpleRateLimiter(COLUMNS_MEBIBYTES_PER_SECOND);
  private int columnsCount;

  CheckpointDirectory(WorkingDirectory workingDirectory, Path path) {
    this.workingDirectory = workingDirectory;
    this.path = path;
  }

  void addColumns(LeafView view, long version) throws IOException {
    ColumnsFile file = view.getOpenLeaf().getColumnsFile();
    String baseName = Integer.toString(columnsCount);
    if (file.tryLink(version, Files.createDirectories(path), baseName)) {
      columnsCount++;
      return;
    }
    addColumns(view.getOpenLeaf().getColumns(), view.getMaxDocument(), version);
    if (!view.getOpenLeaf().isBuffered()) {
      file.keepFile(workingDirectory, version, path, baseName);
    }
  }

  void addColumns(LeafColumns columns, int documentCount, long version) throws IOException {
    try (Directory directory = WorkingDirectory.openDirectory(path)) {
      ColumnsFile.FORMAT.write(
          directory,
          ColumnsFile.getFileName(Integer.toString(columnsCount++)),
          output ->
              columns.writeTo(
                  new RateLimitedIndexOutput(rateLimiter, output), documentCount, version));
    }
  }

  void linkContent(LeafView view) throws IOException {
    linkContent(view.getOpenLeaf().getContent(), view.getMaxDocument(), view.getPartitions());
  }

  void linkContent(LeafContent content, int documentCount, Set<PartitionId> partitions)
      throws IOException {
    entries.add(
        new Manifest.LeafEntry(
            content.linkFiles(documentCount, path, Integer.toString(entries.size())),
            partitions.stream().mapToInt(PartitionId::toOrdinal).toArray()));
  }

  /** Writes the manifest and syncs the directory. Each file was synced when it was written. */
  void commit(List<PartitionCounters> partitions, LeafSnapshot snapshot, byte[] state)
      throws IOException {
    try (Directory directory = WorkingDirectory.openDirectory(path);
        Directory parent =
            WorkingDirectory.openDirectory(requireNonNull(path.toAbsolutePath().getParent()))) {
      new Manifest(
              entries,
              partitions,
              snapshot.getTextChangeCount(),
              LongWidening.listWidenedOrdinals(snapshot.getMapping()),
              state)
          .write(directory);
      directory.syncMetaData();
      parent.syncMetaData();
    }
  }
}
