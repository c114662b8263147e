package com.kavra.search.cluster.snapshot.repository;

import static com.kavra.search.cluster.snapshot.repository.RepositoryPaths.BLOBS;
import static com.kavra.search.cluster.snapshot.repository.RepositoryPaths.joinPath;

import com.kavra.search.cluster.metadata.CorruptStateException;
import com.kavra.search.cluster.snapshot.store.BlobStore;
import com.kavra.search.cluster.snapshot.store.FileBlobStore;
import com.kavra.search.cluster.snapshot.store.S3BlobStore;
import com.kavra.search.cluster.snapshot.store.S3Clients;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.cluster.RepositoryInfo;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A snapshot repository, in the layout of {@link RepositoryPaths}. Every method blocks.
 *
 * <p>No step changes a blob that a finished snapshot uses, so a crash leaves only garbage. Any two
 * operations may run concurrently, as those of a deposed controller or of a second cluster do: see
 * {@link SnapshotCatalog} and {@link BlobCollector}.
 */
public final class Repository {
  private static final Logger LOGGER = LoggerFactory.getLogger(Repository.class);
  private static final String PROBE_PREFIX = "kavra-probe-";

  final BlobStore store;
  final SnapshotCatalog catalog;

  /** Receives the progress of the one operation for which this was opened. */
  private final StallDetector stallDetector;

  private Repository(BlobStore store, SnapshotCatalog catalog, StallDetector stallDetector) {
    this.store = store;
    this.catalog = catalog;
    this.stallDetector = stallDetector;
  }

  public static Repository openDirectory(Path directory, StallDetector stallDetector) {
    FileBlobStore store = new FileBlobStore(directory, stallDetector::recordProgress);
    return new Repository(store, new FileCatalog(store), stallDetector);
  }

  public static Repository openBucket(
      S3Clients clients, RepositoryInfo info, StallDetector stallDetector) {
    S3BlobStore store = clients.openStore(info, stallDetector::recordProgress);
    stallDetector.allowRetry(store);
    return new Repository(store, new S3Catalog(store), stallDetector);
  }

  /** Creates the repository unless it exists. */
  public void createRepository() throws IOException {
    catalog.createRepository();
  }

  /** Writes a blob by which nodes can check that they share the repository, which must exist. */
  public void writeProbe(String token) throws IOException {
    checkProbe(null);
    store.writeMarker(PROBE_PREFIX + token);
  }

  /** Throws unless the repository exists, with the probe {@code token} if that is not null. */
  public void checkProbe(@Nullable String token) throws IOException {
    String path = token == null ? catalog.getRootMarkerPath() : PROBE_PREFIX + token;
    if (!store.hasBlob(path)) {
      throw new NoSuchFileException(store.formatLocation(path));
    }
  }

  public void deleteProbe(String token) throws IOException {
    store.deleteBlob(PROBE_PREFIX + token);
  }

  /**
   * Returns the finished snapshots, oldest first, including {@link SnapshotSummary#isDamaged} ones.
   */
  public List<SnapshotSummary> listSnapshots() throws IOException {
    List<SnapshotSummary> summaries = new ArrayList<>();
    for (String snapshotId : catalog.listFinishedIds()) {
      stallDetector.recordProgress();
      try {
        summaries.add(catalog.readSummary(snapshotId));
      } catch (CorruptStateException e) {
        if (catalog.isFinished(snapshotId)) {
          LOGGER.warn("Snapshot [{}] is damaged: {}", snapshotId, e.getMessage());
          summaries.add(SnapshotSummary.createDamaged(snapshotId));
        }
      }
    }
    summaries.sort(Comparator.comparingLong(SnapshotSummary::startEpochMillis));
    return summaries;
  }

  /** Throws {@link CorruptStateException} if the snapshot is damaged or was deleted. */
  public SnapshotContent readContent(String snapshotId) throws IOException {
    stallDetector.recordProgress();
    return catalog.readContent(snapshotId);
  }

  /** Returns whether the snapshot has finished, and makes an interrupted commit durable. */
  public boolean isDurablyFinished(String snapshotId) throws IOException {
    boolean isFinished = catalog.isFinished(snapshotId);
    if (isFinished) {
      catalog.syncCommits();
    }
    return isFinished;
  }

  /** Starts or resumes a snapshot. */
  public SnapshotAttempt beginSnapshot(String snapshotId, String name, long clusterId)
      throws IOException {
    checkNameUnused(name);
    SnapshotAttempt attempt = catalog.beginAttempt(snapshotId, clusterId);
    if (attempt == null) {
      throw new IOException("a deletion has discarded the unfinished snapshot " + snapshotId);
    }
    return attempt;
  }

  /** Makes a snapshot visible, durably, after checking that every blob has arrived. */
  public void commitSnapshot(
      SnapshotAttempt attempt, SnapshotSummary summary, SnapshotContent content)
      throws IOException {
    Map<String, Long> sizesByPath = new HashMap<>();
    for (String uploaderId :
        content.streamFiles().map(StoredFile::uploaderId).distinct().toList()) {
      store
          .listBlobs(joinPath(BLOBS, uploaderId))
          .forEach(blob -> sizesByPath.put(blob.path(), blob.sizeBytes()));
    }
    for (StoredFile file : content.streamFiles().toList()) {
      String path = RepositoryPaths.getBlobPath(file);
      if (sizesByPath.getOrDefault(path, -1L) != file.sizeBytes()) {
        throw new IOException(
            "%s is missing or does not have %d bytes"
                .formatted(store.formatLocation(path), file.sizeBytes()));
      }
    }
    checkNameUnused(summary.name());
    attempt.commitSnapshot(summary, content);
  }

  /** Returns the snapshots that are running, or were left unfinished. */
  public List<PendingSnapshot> listPendingSnapshots(long clusterId) throws IOException {
    List<PendingSnapshot> snapshots = new ArrayList<>();
    for (String snapshotId : catalog.listPendingIds()) {
      snapshots.add(
          catalog
              .readPendingSnapshot(snapshotId, clusterId)
              .withModifications(store.listBlobs(joinPath(BLOBS, snapshotId))));
    }
    return snapshots;
  }

  /**
   * Deletes snapshots, and then every blob that no finished or running snapshot uses.
   *
   * @param snapshotIds deleted whether or not they have finished
   * @param abandonedIds deleted only if they have not finished
   */
  public void deleteSnapshots(List<String> snapshotIds, List<String> abandonedIds)
      throws IOException {
    for (String snapshotId : catalog.listPendingIds()) {
      if (snapshotIds.contains(snapshotId) || abandonedIds.contains(snapshotId)) {
        catalog.abortSnapshot(snapshotId);
      }
    }
    catalog.deleteSnapshots(snapshotIds);
    new BlobCollector(this).deleteUnusedBlobs();
  }

  /** Throws a 400 if a finished snapshot has {@code name}. */
  public void checkNameUnused(String name) throws IOException {
    if (listSnapshots().stream().anyMatch(existing -> existing.name().equals(name))) {
      throw createNameInUseException(name);
    }
  }

  public static KavraException createNameInUseException(String name) {
    return ErrorType.INVALID_SNAPSHOT_NAME.createException(
        "Invalid snapshot name [%s], snapshot with the same name already exists", name);
  }

  /** Returns whether the snapshot has finished, and otherwise ensures that it never will. */
  public boolean abortUnlessFinished(String snapshotId) throws IOException {
    if (catalog.listPendingIds().contains(snapshotId)) {
      catalog.abortSnapshot(snapshotId);
    }
    return isDurablyFinished(snapshotId);
  }
}
