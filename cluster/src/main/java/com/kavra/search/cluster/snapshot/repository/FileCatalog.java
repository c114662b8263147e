package com.kavra.search.cluster.snapshot.repository;

import static com.kavra.search.cluster.snapshot.repository.RepositoryPaths.ABORTED;
import static com.kavra.search.cluster.snapshot.repository.RepositoryPaths.BLOBS;
import static com.kavra.search.cluster.snapshot.repository.RepositoryPaths.PENDING;
import static com.kavra.search.cluster.snapshot.repository.RepositoryPaths.SNAPSHOTS;
import static com.kavra.search.cluster.snapshot.repository.RepositoryPaths.joinPath;

import com.kavra.search.cluster.metadata.CorruptStateException;
import com.kavra.search.cluster.metadata.StateFile;
import com.kavra.search.cluster.snapshot.store.FileBlobStore;
import com.kavra.search.replication.files.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Changes the state of a snapshot by renaming a directory. Each attempt has its own, which becomes
 * the finished snapshot. Only the first commit succeeds, because a rename replaces no directory
 * that has files.
 */
record FileCatalog(FileBlobStore store) implements SnapshotCatalog {
  private static final String TRASH = "kavra-trash";

  @Override
  public void createRepository() throws IOException {
    for (String directory : List.of(BLOBS, PENDING, SNAPSHOTS, ABORTED, TRASH)) {
      DurableFiles.createDirectories(resolvePath(directory));
    }
  }

  @Override
  public String getRootMarkerPath() {
    return SNAPSHOTS;
  }

  @Override
  public List<String> listPendingIds() throws IOException {
    return store.listNames(PENDING);
  }

  @Override
  public PendingSnapshot readPendingSnapshot(String snapshotId, long clusterId) throws IOException {
    String directory = joinPath(PENDING, snapshotId);
    String attemptPrefix = RepositoryPaths.getAttemptPrefix(snapshotId, clusterId);
    return new PendingSnapshot(
        snapshotId,
        store.listNamesIfPresent(directory).stream()
            .anyMatch(name -> joinPath(directory, name).startsWith(attemptPrefix)),
        readModification(directory));
  }

  @Override
  public List<String> listFinishedIds() throws IOException {
    return store.listNames(SNAPSHOTS);
  }

  @Override
  public boolean isFinished(String snapshotId) throws IOException {
    return store.hasBlob(joinPath(SNAPSHOTS, snapshotId));
  }

  @Override
  public void syncCommits() throws IOException {
    DurableFiles.syncDirectory(resolvePath(SNAPSHOTS));
  }

  @Override
  public long readCommitEpochMillis(String snapshotId) throws IOException {
    return readModification(joinPath(SNAPSHOTS, snapshotId));
  }

  /** An unreadable file counts as damaged, so that it does not hide the other snapshots. */
  @Override
  public SnapshotSummary readSummary(String snapshotId) {
    try {
      return getSummaryFile(joinPath(SNAPSHOTS, snapshotId)).read();
    } catch (UncheckedIOException e) {
      throw new CorruptStateException(String.valueOf(e.getMessage()));
    }
  }

  @Override
  public SnapshotContent readContent(String snapshotId) {
    return getContentFile(joinPath(SNAPSHOTS, snapshotId)).read();
  }

  @Override
  public @Nullable SnapshotAttempt beginAttempt(String snapshotId, long clusterId)
      throws IOException {
    String directory = RepositoryPaths.getAttemptPrefix(snapshotId, clusterId) + UUID.randomUUID();
    DurableFiles.createDirectories(resolvePath(directory));
    if (store.hasBlob(joinPath(ABORTED, snapshotId))) {
      return null;
    }
    DurableFiles.createDirectories(resolvePath(joinPath(BLOBS, snapshotId)));
    return (summary, content) -> {
      getContentFile(directory).replace(content, content.computeFeatureVersion());
      getSummaryFile(directory).replace(summary);
      Files.move(
          resolvePath(directory),
          resolvePath(joinPath(SNAPSHOTS, snapshotId)),
          StandardCopyOption.ATOMIC_MOVE);
      syncCommits();
      discardEntry(PENDING, snapshotId);
    };
  }

  /** Turns the pending directory into the marker by one rename, which needs no free space. */
  @Override
  public void abortSnapshot(String snapshotId) throws IOException {
    DurableFiles.createDirectories(resolvePath(ABORTED));
    String marker = joinPath(ABORTED, snapshotId);
    if (store.hasBlob(marker)) {
      discardEntry(PENDING, snapshotId);
    } else {
      moveEntryIfPresent(PENDING, snapshotId, marker);
      DurableFiles.syncDirectory(resolvePath(ABORTED));
    }
    deleteChildren(marker);
  }

  @Override
  public void deleteSnapshots(List<String> snapshotIds) throws IOException {
    for (String snapshotId : snapshotIds) {
      discardEntry(SNAPSHOTS, snapshotId);
    }
    deleteChildren(TRASH);
  }

  /** Returns the modification time of {@code path} in epoch milliseconds, or 0 if it is absent. */
  private long readModification(String path) throws IOException {
    try {
      return Files.getLastModifiedTime(resolvePath(path)).toMillis();
    } catch (NoSuchFileException _) {
      return 0;
    }
  }

  /** Removes an entry of {@code parent} in one durable step. */
  private void discardEntry(String parent, String name) throws IOException {
    Files.createDirectories(resolvePath(TRASH));
    String target = joinPath(TRASH, UUID.randomUUID().toString());
    moveEntryIfPresent(parent, name, target);
    deleteTree(target);
  }

  private void moveEntryIfPresent(String parent, String name, String target) throws IOException {
    store.progressListener().run();
    Path source = resolvePath(joinPath(parent, name));
    try {
      Files.move(source, resolvePath(target), StandardCopyOption.ATOMIC_MOVE);
    } catch (NoSuchFileException e) {
      if (!Files.notExists(source)) {
        throw e;
      }
    }
    DurableFiles.syncDirectory(resolvePath(parent));
  }

  private void deleteTree(String path) throws IOException {
    if (Files.isDirectory(resolvePath(path), LinkOption.NOFOLLOW_LINKS)) {
      deleteChildren(path);
    }
    store.deleteBlob(path);
  }

  private void deleteChildren(String directory) throws IOException {
    for (String name : store.listNamesIfPresent(directory)) {
      deleteTree(joinPath(directory, name));
    }
  }

  private Path resolvePath(String path) {
    return store.root().resolve(path);
  }

  private StateFile<SnapshotSummary> getSummaryFile(String directory) {
    return new StateFile<>(resolvePath(directory).resolve("summary"), SnapshotSummary.CODEC);
  }

  private StateFile<SnapshotContent> getContentFile(String directory) {
    return new StateFile<>(resolvePath(directory).resolve("content"), SnapshotContent.CODEC);
  }
}
