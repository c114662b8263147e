package com.kavra.search.cluster.snapshot.repository;

import com.kavra.search.cluster.metadata.CorruptStateException;
import com.kavra.search.cluster.metadata.StateFile;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.replication.files.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of a snapshot repository. Every method blocks.
 *
 * <pre>
 * kavra-blobs/ID/KEY     immutable file contents, written by the snapshot ID
 * kavra-pending/ID/      a running snapshot: a directory for each controller's attempt, and an
 *                        empty file for each blob that it shares
 * kavra-snapshots/ID/    summary and content: an attempt's directory, renamed as the last step
 * kavra-aborted/ID/      empty; the snapshot was discarded unfinished, and cannot begin again
 * </pre>
 *
 * <p>No step changes a file that a finished snapshot uses, so a crash leaves only garbage. Any two
 * operations may run concurrently, as those of a deposed controller or of a second cluster do: see
 * {@link BlobCollector}.
 *
 * @param stallDetector receives the progress of the one operation for which this was opened
 */
public record Repository(Path directory, StallDetector stallDetector) {
  private static final Logger LOGGER = LoggerFactory.getLogger(Repository.class);

  /** Creates the repository if needed, and a file by which nodes can check that they share it. */
  public void writeProbe(String token) throws IOException {
    for (Path child :
        List.of(
            getBlobsDirectory(),
            getPendingDirectory(),
            getSnapshotsDirectory(),
            getAbortedDirectory(),
            getTrashDirectory())) {
      DurableFiles.createDirectories(child);
    }
    Files.createFile(getProbePath(token));
  }

  /** Throws unless the repository exists, with the probe {@code token} if that is not null. */
  public void checkProbe(@Nullable String token) throws IOException {
    Files.size(token == null ? getSnapshotsDirectory() : getProbePath(token));
  }

  public void deleteProbe(String token) throws IOException {
    Files.deleteIfExists(getProbePath(token));
  }

  /**
   * Returns the finished snapshots, oldest first, including {@link SnapshotSummary#isDamaged} ones.
   */
  public List<SnapshotSummary> listSnapshots() throws IOException {
    List<SnapshotSummary> summaries = new ArrayList<>();
    for (String snapshotId : listNames(getSnapshotsDirectory())) {
      stallDetector.recordProgress();
      try {
        summaries.add(getSummaryFile(getSnapshotsDirectory().resolve(snapshotId)).read());
      } catch (CorruptStateException | UncheckedIOException e) {
        if (isFinished(snapshotId)) {
          LOGGER.warn("Snapshot [{}] is damaged: {}", snapshotId, e.getMessage());
          summaries.add(SnapshotSummary.createDamaged(snapshotId));
        }
      }
    }
    summaries.sort(Comparator.comparingLong(SnapshotSummary::startEpochMillis));
    return summaries;
  }

  /** Throws {@link CorruptStateException} if the snapshot is damaged or was deleted. */
  public SnapshotContent readContent(String snapshotId) {
    stallDetector.recordProgress();
    return getContentFile(getSnapshotsDirectory().resolve(snapshotId)).read();
  }

  /** Like {@link #isFinished}, and makes the commit of an attempt that was interrupted durable. */
  public boolean isDurablyFinished(String snapshotId) throws IOException {
    boolean isFinished = isFinished(snapshotId);
    if (isFinished) {
      DurableFiles.syncDirectory(getSnapshotsDirectory());
    }
    return isFinished;
  }

  /** Returns whether the snapshot is committed and not deleted. An I/O error is no absence. */
  boolean isFinished(String snapshotId) throws IOException {
    try {
      Files.size(getSnapshotsDirectory().resolve(snapshotId));
      return true;
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  /** Starts or resumes a snapshot, and returns the directory of this attempt. */
  public Path beginSnapshot(String snapshotId, String name, long clusterId) throws IOException {
    checkNameUnused(name);
    Path attemptDirectory =
        getPendingDirectory()
            .resolve(snapshotId)
            .resolve(getAttemptPrefix(clusterId) + UUID.randomUUID());
    DurableFiles.createDirectories(attemptDirectory);
    if (Files.exists(getAbortedDirectory().resolve(snapshotId))) {
      throw new IOException("a deletion has discarded the unfinished snapshot " + snapshotId);
    }
    DurableFiles.createDirectories(getBlobsDirectory().resolve(snapshotId));
    return attemptDirectory;
  }

  /**
   * Makes a snapshot visible, durably, after checking that every blob has arrived. Of several
   * attempts only the first succeeds, because a rename replaces no directory that has files.
   */
  public void commitSnapshot(
      Path attemptDirectory, SnapshotSummary summary, SnapshotContent content) throws IOException {
    for (StoredFile file : content.streamFiles().toList()) {
      stallDetector.recordProgress();
      Path blob = getBlobPath(file.uploaderId(), file.key());
      if (Files.size(blob) != file.sizeBytes()) {
        throw new IOException("%s does not have %d bytes".formatted(blob, file.sizeBytes()));
      }
    }
    getContentFile(attemptDirectory).replace(content, content.computeFeatureVersion());
    getSummaryFile(attemptDirectory).replace(summary);
    checkNameUnused(summary.name());
    Files.move(
        attemptDirectory,
        getSnapshotsDirectory().resolve(summary.id()),
        StandardCopyOption.ATOMIC_MOVE);
    DurableFiles.syncDirectory(getSnapshotsDirectory());
    discardEntry(getPendingDirectory(), summary.id());
  }

  /** Returns the snapshots that are running, or were left unfinished. */
  public List<PendingSnapshot> listPendingSnapshots(long clusterId) throws IOException {
    List<PendingSnapshot> snapshots = new ArrayList<>();
    for (String snapshotId : listNames(getPendingDirectory())) {
      Path pending = getPendingDirectory().resolve(snapshotId);
      snapshots.add(
          new PendingSnapshot(
              snapshotId,
              listNamesIfPresent(pending).stream()
                  .anyMatch(name -> name.startsWith(getAttemptPrefix(clusterId))),
              Math.max(
                  readNewestModification(pending),
                  readNewestModification(getBlobsDirectory().resolve(snapshotId)))));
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
    for (String snapshotId : listNames(getPendingDirectory())) {
      if (snapshotIds.contains(snapshotId) || abandonedIds.contains(snapshotId)) {
        abortSnapshot(snapshotId);
      }
    }
    for (String snapshotId : snapshotIds) {
      discardEntry(getSnapshotsDirectory(), snapshotId);
    }
    for (String name : listNamesIfPresent(getTrashDirectory())) {
      deleteTree(getTrashDirectory().resolve(name));
    }
    new BlobCollector(this).deleteUnusedBlobs();
  }

  public static KavraException createNameInUseException(String name) {
    return ErrorType.INVALID_SNAPSHOT_NAME.createException(
        "Invalid snapshot name [%s], snapshot with the same name already exists", name);
  }

  Path getBlobPath(String uploaderId, String key) {
    return getBlobsDirectory().resolve(uploaderId).resolve(key);
  }

  /** Returns the name of the file by which a running snapshot keeps a shared blob from deletion. */
  static String getPinName(String uploaderId, String key) {
    return uploaderId + "@" + key;
  }

  List<String> listNames(Path parent) throws IOException {
    stallDetector.recordProgress();
    return DurableFiles.listDirectory(parent).stream()
        .map(path -> String.valueOf(path.getFileName()))
        .toList();
  }

  /** Like {@link #listNames}, for a directory that a concurrent operation may have removed. */
  List<String> listNamesIfPresent(Path parent) throws IOException {
    try {
      return listNames(parent);
    } catch (NoSuchFileException _) {
      return List.of();
    }
  }

  /** Returns the modification time of {@code path} in epoch milliseconds, or 0 if it is absent. */
  long readModification(Path path) throws IOException {
    stallDetector.recordProgress();
    try {
      return Files.getLastModifiedTime(path).toMillis();
    } catch (NoSuchFileException _) {
      return 0;
    }
  }

  private long readNewestModification(Path parent) throws IOException {
    long epochMillis = readModification(parent);
    for (String name : listNamesIfPresent(parent)) {
      epochMillis = Math.max(epochMillis, readModification(parent.resolve(name)));
    }
    return epochMillis;
  }

  /** Throws a 400 if a finished snapshot has {@code name}. */
  public void checkNameUnused(String name) throws IOException {
    if (listSnapshots().stream().anyMatch(existing -> existing.name().equals(name))) {
      throw createNameInUseException(name);
    }
  }

  /** Turns the pending directory into the marker by one rename, which needs no free space. */
  private void abortSnapshot(String snapshotId) throws IOException {
    DurableFiles.createDirectories(getAbortedDirectory());
    Path marker = getAbortedDirectory().resolve(snapshotId);
    if (Files.exists(marker)) {
      discardEntry(getPendingDirectory(), snapshotId);
    } else {
      moveEntryIfPresent(getPendingDirectory(), snapshotId, marker);
      DurableFiles.syncDirectory(getAbortedDirectory());
    }
    for (String name : listNamesIfPresent(marker)) {
      deleteTree(marker.resolve(name));
    }
  }

  /** Removes an entry of {@code parent} in one durable step. */
  private void discardEntry(Path parent, String name) throws IOException {
    Path target =
        Files.createDirectories(getTrashDirectory()).resolve(UUID.randomUUID().toString());
    moveEntryIfPresent(parent, name, target);
    deleteTree(target);
  }

  private void moveEntryIfPresent(Path parent, String name, Path target) throws IOException {
    stallDetector.recordProgress();
    try {
      Files.move(parent.resolve(name), target, StandardCopyOption.ATOMIC_MOVE);
    } catch (NoSuchFileException e) {
      if (!Files.notExists(parent.resolve(name))) {
        throw e;
      }
    }
    DurableFiles.syncDirectory(parent);
  }

  private void deleteTree(Path path) throws IOException {
    if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
      for (String name : listNamesIfPresent(path)) {
        deleteTree(path.resolve(name));
      }
    }
    stallDetector.recordProgress();
    Files.deleteIfExists(path);
  }

  private Path getTrashDirectory() {
    return directory.resolve("kavra-trash");
  }

  private Path getAbortedDirectory() {
    return directory.resolve("kavra-aborted");
  }

  Path getBlobsDirectory() {
    return directory.resolve("kavra-blobs");
  }

  Path getPendingDirectory() {
    return directory.resolve("kavra-pending");
  }

  Path getSnapshotsDirectory() {
    return directory.resolve("kavra-snapshots");
  }

  private Path getProbePath(String token) {
    return directory.resolve("kavra-probe-" + token);
  }

  private static StateFile<SnapshotSummary> getSummaryFile(Path snapshot) {
    return new StateFile<>(snapshot.resolve("summary"), SnapshotSummary.CODEC);
  }

  private static StateFile<SnapshotContent> getContentFile(Path snapshot) {
    return new StateFile<>(snapshot.resolve("content"), SnapshotContent.CODEC);
  }

  private static String getAttemptPrefix(long clusterId) {
    return "attempt-" + clusterId + "-";
  }
}
