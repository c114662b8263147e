package com.kavra.search.cluster.snapshot.repository;

import com.kavra.search.cluster.metadata.CorruptStateException;
import java.io.IOException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the blobs that no snapshot uses. Blocks; used once.
 *
 * <p>It needs no lock, and may pause at any step. A running snapshot uses its own blobs, and those
 * that it has pinned while a finished snapshot still used them. A blob that is unused at one moment
 * therefore stays unused. References pass only from one snapshot to another, so a scan during which
 * no snapshot began, finished or was removed has missed none.
 */
final class BlobCollector {
  private static final Logger LOGGER = LoggerFactory.getLogger(BlobCollector.class);

  private final Repository repository;
  private final Set<String> usedPinNames = new HashSet<>();
  private final Set<String> runningSnapshotIds = new HashSet<>();

  /**
   * A snapshot with a damaged content file may use any blob that was written before it finished.
   */
  private long newestDamagedEpochMillis = -1;

  private record Listing(List<String> pendingIds, List<String> finishedIds) {}

  BlobCollector(Repository repository) {
    this.repository = repository;
  }

  void deleteUnusedBlobs() throws IOException {
    Path blobsDirectory = repository.getBlobsDirectory();
    Map<String, List<String>> keysByUploader = new LinkedHashMap<>();
    for (String uploaderId : repository.listNames(blobsDirectory)) {
      keysByUploader.put(
          uploaderId, repository.listNamesIfPresent(blobsDirectory.resolve(uploaderId)));
    }
    Listing listing;
    do {
      listing = listSnapshots();
      addReferences(listing);
    } while (!listing.equals(listSnapshots()));
    keysByUploader.keySet().removeAll(runningSnapshotIds);
    for (Map.Entry<String, List<String>> entry : keysByUploader.entrySet()) {
      deleteBlobsOfUploader(entry.getKey(), entry.getValue());
    }
  }

  private Listing listSnapshots() throws IOException {
    return new Listing(
        repository.listNames(repository.getPendingDirectory()),
        repository.listNames(repository.getSnapshotsDirectory()));
  }

  private void addReferences(Listing listing) throws IOException {
    runningSnapshotIds.addAll(listing.pendingIds());
    for (String snapshotId : listing.pendingIds()) {
      usedPinNames.addAll(
          repository.listNamesIfPresent(repository.getPendingDirectory().resolve(snapshotId)));
    }
    for (String snapshotId : listing.finishedIds()) {
      try {
        repository
            .readContent(snapshotId)
            .streamFiles()
            .forEach(
                file -> usedPinNames.add(Repository.getPinName(file.uploaderId(), file.key())));
      } catch (CorruptStateException e) {
        LOGGER.warn(
            "Keeping every blob older than snapshot [{}] until that is deleted: {}",
            snapshotId,
            e.getMessage());
        newestDamagedEpochMillis =
            Math.max(
                newestDamagedEpochMillis,
                repository.readModification(
                    repository.getSnapshotsDirectory().resolve(snapshotId)));
      }
    }
  }

  private void deleteBlobsOfUploader(String uploaderId, List<String> keys) throws IOException {
    for (String key : keys) {
      Path blob = repository.getBlobPath(uploaderId, key);
      if (!usedPinNames.contains(Repository.getPinName(uploaderId, key))
          && repository.readModification(blob) > newestDamagedEpochMillis) {
        Files.deleteIfExists(blob);
      }
    }
    try {
      Files.deleteIfExists(repository.getBlobsDirectory().resolve(uploaderId));
    } catch (DirectoryNotEmptyException _) {
      // A blob is in use, or an aborted upload is still ending. A later deletion removes it.
    }
  }
}
