package com.kavra.search.cluster.snapshot.repository;

import com.kavra.search.cluster.metadata.CorruptStateException;
import com.kavra.search.cluster.snapshot.store.BlobInfo;
import com.kavra.search.cluster.snapshot.store.UploadResource;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.HashSet;
import java.util.List;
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
  private final Set<String> usedPaths = new HashSet<>();
  private final Set<String> runningSnapshotIds = new HashSet<>();

  /**
   * A snapshot with a damaged content file may use any blob that was written before it finished.
   */
  private long newestDamagedEpochMillis = -1;

  /** The snapshots whose content and commit time were both unreadable. */
  private final Set<String> missingSnapshotIds = new HashSet<>();

  private record Listing(List<String> pendingIds, List<String> finishedIds) {}

  BlobCollector(Repository repository) {
    this.repository = repository;
  }

  void deleteUnusedBlobs() throws IOException {
    List<UploadResource> resources;
    try {
      resources = repository.store.listUploadResources(RepositoryPaths.BLOBS);
    } catch (AccessDeniedException e) {
      // Finished blobs are nearly all the space, and their deletion needs other permissions.
      deleteBlobsAndUploads(List.of());
      throw e;
    }
    deleteBlobsAndUploads(resources);
  }

  private void deleteBlobsAndUploads(List<UploadResource> resources) throws IOException {
    List<BlobInfo> blobs = repository.store.listBlobs(RepositoryPaths.BLOBS);
    Listing listing;
    do {
      listing = listSnapshots();
      addReferences(listing);
    } while (!listing.equals(listSnapshots()));
    for (String snapshotId : listing.finishedIds()) {
      if (missingSnapshotIds.contains(snapshotId)) {
        throw new IOException(
            "no unused file was deleted, because snapshot [%s] is listed but cannot be read"
                .formatted(snapshotId));
      }
    }
    for (BlobInfo blob : blobs) {
      if (!isUploaderRunning(blob.path())
          && !usedPaths.contains(blob.path())
          && blob.modifiedEpochMillis() > newestDamagedEpochMillis) {
        repository.store.deleteBlob(blob.path());
      }
    }
    for (UploadResource resource : resources) {
      if (!isUploaderRunning(resource.path())) {
        resource.releaseAction().close();
      }
    }
  }

  private boolean isUploaderRunning(String path) {
    return runningSnapshotIds.contains(RepositoryPaths.getSnapshotId(path));
  }

  /** A snapshot is finished before it stops being pending, so this order misses none. */
  private Listing listSnapshots() throws IOException {
    return new Listing(repository.catalog.listPendingIds(), repository.catalog.listFinishedIds());
  }

  private void addReferences(Listing listing) throws IOException {
    runningSnapshotIds.addAll(listing.pendingIds());
    for (String snapshotId : listing.pendingIds()) {
      repository
          .store
          .listBlobs(RepositoryPaths.joinPath(RepositoryPaths.PENDING, snapshotId))
          .forEach(pin -> usedPaths.add(RepositoryPaths.getPinnedBlobPath(pin.path())));
    }
    for (String snapshotId : listing.finishedIds()) {
      try {
        repository
            .readContent(snapshotId)
            .streamFiles()
            .map(RepositoryPaths::getBlobPath)
            .forEach(usedPaths::add);
      } catch (CorruptStateException e) {
        LOGGER.warn(
            "Keeping every blob older than snapshot [{}] until that is deleted: {}",
            snapshotId,
            e.getMessage());
        long commitEpochMillis = repository.catalog.readCommitEpochMillis(snapshotId);
        if (commitEpochMillis == 0) {
          missingSnapshotIds.add(snapshotId);
        }
        newestDamagedEpochMillis = Math.max(newestDamagedEpochMillis, commitEpochMillis);
      }
    }
  }
}
