package com.kavra.search.cluster.snapshot.repository;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.io.ByteSource;
import com.google.common.io.MoreFiles;
import com.kavra.search.cluster.metadata.CorruptStateException;
import com.kavra.search.engine.EngineFactory;
import com.kavra.search.replication.files.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import org.slf4j.LoggerFactory;

/**
 * Stores the files of one checkpoint that the repository does not hold yet. Thread-safe; blocks.
 */
public final class CheckpointUpload {
  /**
   * More than one, because a replica that was down for one snapshot has files in an earlier one.
   */
  private static final int BASE_SNAPSHOT_COUNT = 3;

  private final Repository repository;
  private final String snapshotId;
  private final Path checkpoint;
  private final EngineFactory engineFactory;
  private final FileCopier copier;
  private final Map<String, String> fileIds;
  private final Map<String, StoredFile> storedFilesByKey = new HashMap<>();

  /** Reads the newest snapshots that hold {@code indexName}. */
  public CheckpointUpload(
      Repository repository,
      String snapshotId,
      String indexName,
      Path checkpoint,
      EngineFactory engineFactory,
      FileCopier copier)
      throws IOException {
    this.repository = repository;
    this.snapshotId = snapshotId;
    this.checkpoint = checkpoint;
    this.engineFactory = engineFactory;
    this.copier = copier;
    fileIds = engineFactory.readCheckpointFileIds(checkpoint);
    repository.listSnapshots().reversed().stream()
        .filter(summary -> summary.indexNames().contains(indexName))
        .limit(BASE_SNAPSHOT_COUNT)
        .forEach(this::addBaseSnapshot);
  }

  /** Returns the blob of a file, writing it unless this or an earlier snapshot has. */
  public StoredFile storeFile(String fileName) throws IOException {
    copier.checkNotCancelled();
    Path source = checkpoint.resolve(fileName);
    String key = computeKey(fileName);
    StoredFile shared = storedFilesByKey.get(key);
    if (shared != null && repository.hasBlob(shared)) {
      return shared.withName(fileName);
    }
    engineFactory.verifyCheckpointFile(checkpoint, fileName);
    Path blob = repository.getBlobPath(snapshotId, key);
    int checksum =
        Files.exists(blob)
            ? MoreFiles.asByteSource(source).hash(Hashing.crc32c()).asInt()
            : writeBlob(source, blob);
    return new StoredFile(fileName, snapshotId, key, Files.size(source), checksum);
  }

  private void addBaseSnapshot(SnapshotSummary summary) {
    try {
      repository
          .readContent(summary.id())
          .streamFiles()
          .forEach(file -> storedFilesByKey.putIfAbsent(file.key(), file));
    } catch (CorruptStateException e) {
      LoggerFactory.getLogger(CheckpointUpload.class)
          .warn("Sharing no file with snapshot [{}]: {}", summary.name(), e.getMessage());
    }
  }

  private String computeKey(String fileName) throws IOException {
    String fileId = fileIds.get(fileName);
    ByteSource identity =
        fileId == null
            ? MoreFiles.asByteSource(checkpoint.resolve(fileName))
            : ByteSource.wrap(fileId.getBytes(UTF_8));
    return identity.hash(Hashing.sha256()).toString();
  }

  private int writeBlob(Path source, Path blob) throws IOException {
    Path partial = blob.resolveSibling(UUID.randomUUID() + ".partial");
    try {
      int checksum = copier.copyFile(source, partial);
      DurableFiles.renameDurably(partial, blob);
      return checksum;
    } finally {
      Files.deleteIfExists(partial);
    }
  }
}
