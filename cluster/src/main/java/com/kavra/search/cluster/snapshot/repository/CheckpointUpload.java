package com.kavra.search.cluster.snapshot.repository;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.io.ByteSource;
import com.google.common.io.MoreFiles;
import com.kavra.search.engine.EngineFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the files of one checkpoint that the repository does not hold yet. Thread-safe; blocks.
 */
public final class CheckpointUpload {
  private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointUpload.class);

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

  /** Newest first. */
  private final Map<String, Map<String, StoredFile>> filesByBaseId = new LinkedHashMap<>();

  private record SharedFile(String baseSnapshotId, StoredFile file) {}

  /** Reads the newest snapshots that hold {@code indexName}. */
  public CheckpointUpload(
      Repository repository,
      String snapshotId,
      String indexName,
      Path checkpoint,
      EngineFactory engineFactory,
      FileCopier copier,
      BaseSnapshots baseSnapshots)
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
        .forEach(
            summary ->
                filesByBaseId.put(summary.id(), baseSnapshots.loadFiles(repository, summary)));
  }

  /**
   * Returns the blob of a file, writing it unless this or an earlier snapshot has an intact one.
   */
  public StoredFile storeFile(String fileName, StallDetector stallDetector) throws IOException {
    copier.checkNotCancelled();
    Path source = checkpoint.resolve(fileName);
    long sizeBytes = Files.size(source);
    stallDetector.allowRetry(repository.store);
    stallDetector.startStep(sizeBytes);
    String key = computeKey(fileName);
    SharedFile shared = findSharedFile(key);
    if (shared != null && tryPinBlob(shared) && isBlobIntact(shared.file(), stallDetector)) {
      return shared.file().withName(fileName);
    }
    stallDetector.startStep(sizeBytes);
    engineFactory.verifyCheckpointFile(checkpoint, fileName);
    String blobPath = RepositoryPaths.joinPath(RepositoryPaths.BLOBS, snapshotId, key);
    if (repository.store.hasBlob(blobPath)) {
      stallDetector.startStep(sizeBytes);
      int checksum = MoreFiles.asByteSource(source).hash(Hashing.crc32c()).asInt();
      StoredFile earlierCopy = new StoredFile(fileName, snapshotId, key, sizeBytes, checksum);
      if (isBlobIntact(earlierCopy, stallDetector)) {
        return earlierCopy;
      }
    }
    int checksum = copier.uploadFile(source, repository.store, blobPath, stallDetector);
    return new StoredFile(fileName, snapshotId, key, sizeBytes, checksum);
  }

  /** A deletion that removes the base snapshot after this check finds the pin. */
  private boolean tryPinBlob(SharedFile shared) throws IOException {
    repository.store.writeMarker(RepositoryPaths.getPinPath(snapshotId, shared.file()));
    return repository.catalog.isFinished(shared.baseSnapshotId());
  }

  private boolean isBlobIntact(StoredFile file, StallDetector stallDetector) {
    try {
      copier.verifyBlob(repository, file, stallDetector);
      return true;
    } catch (IOException e) {
      LOGGER.warn(
          "Copying a file again; the snapshots that use its damaged blob cannot be restored: {}",
          e.toString());
      return false;
    }
  }

  private @Nullable SharedFile findSharedFile(String key) {
    for (Map.Entry<String, Map<String, StoredFile>> base : filesByBaseId.entrySet()) {
      StoredFile file = base.getValue().get(key);
      if (file != null) {
        return new SharedFile(base.getKey(), file);
      }
    }
    return null;
  }

  private String computeKey(String fileName) throws IOException {
    String fileId = fileIds.get(fileName);
    ByteSource identity =
        fileId == null
            ? MoreFiles.asByteSource(checkpoint.resolve(fileName))
            : ByteSource.wrap(fileId.getBytes(UTF_8));
    return identity.hash(Hashing.sha256()).toString();
  }
}
