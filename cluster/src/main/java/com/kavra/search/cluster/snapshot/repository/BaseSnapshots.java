package com.kavra.search.cluster.snapshot.repository;

import com.kavra.search.cluster.metadata.CorruptStateException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of the earlier snapshots with which one job shares blobs. The uploads of a job use one
 * instance, because a snapshot's content has the definitions of all its indices. Thread-safe.
 */
public final class BaseSnapshots {
  private static final Logger LOGGER = LoggerFactory.getLogger(BaseSnapshots.class);

  private final Map<String, Map<String, StoredFile>> filesBySnapshotId = new HashMap<>();

  /** Returns the files of a snapshot by key, or none if it cannot be read. Blocks. */
  synchronized Map<String, StoredFile> loadFiles(Repository repository, SnapshotSummary summary) {
    return filesBySnapshotId.computeIfAbsent(summary.id(), _ -> readFiles(repository, summary));
  }

  private static Map<String, StoredFile> readFiles(Repository repository, SnapshotSummary summary) {
    Map<String, StoredFile> filesByKey = new HashMap<>();
    try {
      repository
          .readContent(summary.id())
          .streamFiles()
          .forEach(file -> filesByKey.putIfAbsent(file.key(), file));
    } catch (CorruptStateException | IOException | UncheckedIOException e) {
      LOGGER.warn("Sharing no file with snapshot [{}]: {}", summary.name(), e.getMessage());
    }
    return filesByKey;
  }
}
