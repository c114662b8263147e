package com.kavra.search.cluster.snapshot.repository;

import com.kavra.search.cluster.metadata.CorruptStateException;
import com.kavra.search.cluster.metadata.StateFile;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.replication.files.DurableFiles;
import java.io.IOException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The files of a snapshot repository. Every method blocks.
 *
 * <pre>
 * kavra-blobs/ID/KEY     immutable file contents, written by the snapshot ID
 * kavra-pending/ID/      a snapshot that is being written
 * kavra-snapshots/ID/    its summary and content, renamed from there as the last step
 * </pre>
 *
 * <p>No step changes a file that a finished snapshot uses, so a crash leaves only garbage. A
 * deposed controller that keeps working is harmless too: see {@link #deleteUnusedFiles}.
 */
public record Repository(Path directory) {

  /** Creates the repository if needed, and a file by which nodes can check that they share it. */
  public void writeProbe(String token) throws IOException {
    for (Path child :
        List.of(getBlobsDirectory(), getPendingDirectory(), getSnapshotsDirectory())) {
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

  /** Returns the finished snapshots, oldest first. One whose summary is damaged is left out. */
  public List<SnapshotSummary> listSnapshots() throws IOException {
    List<SnapshotSummary> summaries = new ArrayList<>();
    for (Path snapshot : DurableFiles.listDirectory(getSnapshotsDirectory())) {
      try {
        summaries.add(getSummaryFile(snapshot).read());
      } catch (CorruptStateException e) {
        if (Files.exists(snapshot)) {
          LoggerFactory.getLogger(Repository.class).warn("Ignoring a snapshot: {}", e.getMessage());
        }
      }
    }
    summaries.sort(Comparator.comparingLong(SnapshotSummary::startEpochMillis));
    return summaries;
  }

  /** Throws {@link CorruptStateException} if the snapshot is damaged or was deleted. */
  public SnapshotContent readContent(String snapshotId) {
    return getContentFile(getSnapshotsDirectory().resolve(snapshotId)).read();
  }

  /** Starts or resumes a snapshot, before it reads any other. Returns false if it is finished. */
  public boolean beginSnapshot(String snapshotId, String name) throws IOException {
    for (SnapshotSummary existing : listSnapshots()) {
      if (existing.id().equals(snapshotId)) {
        return false;
      }
      if (existing.name().equals(name)) {
        throw createNameInUseException(name);
      }
    }
    Files.createDirectories(getPendingDirectory().resolve(snapshotId));
    DurableFiles.createDirectories(getBlobsDirectory().resolve(snapshotId));
    return true;
  }

  /** Makes a snapshot visible, durably, after checking that every blob has arrived. */
  public void commitSnapshot(SnapshotSummary summary, SnapshotContent content) throws IOException {
    for (StoredFile file : content.streamFiles().toList()) {
      if (!hasBlob(file)) {
        throw new NoSuchFileException(getBlobPath(file.uploaderId(), file.key()).toString());
      }
    }
    Path pending = getPendingDirectory().resolve(summary.id());
    getContentFile(pending).replace(content);
    getSummaryFile(pending).replace(summary);
    DurableFiles.renameDurably(pending, getSnapshotsDirectory().resolve(summary.id()));
  }

  /** Deletes those of {@code snapshotIds} that exist, and every file that no snapshot uses. */
  public void deleteSnapshots(List<String> snapshotIds) throws IOException {
    discardEntries(getPendingDirectory(), _ -> true);
    discardEntries(getSnapshotsDirectory(), snapshotIds::contains);
    deleteUnusedFiles();
  }

  public static KavraException createNameInUseException(String name) {
    return ErrorType.INVALID_SNAPSHOT_NAME.createException(
        "Invalid snapshot name [%s], snapshot with the same name already exists", name);
  }

  Path getBlobPath(String uploaderId, String key) {
    return getBlobsDirectory().resolve(uploaderId).resolve(key);
  }

  boolean hasBlob(StoredFile file) throws IOException {
    Path blob = getBlobPath(file.uploaderId(), file.key());
    return Files.exists(blob) && Files.size(blob) == file.sizeBytes();
  }

  /**
   * The order makes this safe however long it pauses. A snapshot that began before the pending
   * directories were discarded has finished, and is read here, or can never finish. A later one
   * uses only its own blobs, which were not listed, and those of finished snapshots.
   */
  private void deleteUnusedFiles() throws IOException {
    Map<Path, List<Path>> blobsByUploader = new LinkedHashMap<>();
    for (Path uploader : DurableFiles.listDirectory(getBlobsDirectory())) {
      blobsByUploader.put(uploader, DurableFiles.listDirectory(uploader));
    }
    discardEntries(getPendingDirectory(), _ -> true);
    Set<Path> usedBlobs = new HashSet<>();
    for (Path snapshot : DurableFiles.listDirectory(getSnapshotsDirectory())) {
      getContentFile(snapshot)
          .read()
          .streamFiles()
          .forEach(file -> usedBlobs.add(getBlobPath(file.uploaderId(), file.key())));
    }
    for (Map.Entry<Path, List<Path>> entry : blobsByUploader.entrySet()) {
      List<Path> unusedBlobs =
          entry.getValue().stream().filter(blob -> !usedBlobs.contains(blob)).toList();
      for (Path blob : unusedBlobs) {
        Files.deleteIfExists(blob);
      }
      if (unusedBlobs.size() == entry.getValue().size()) {
        try {
          Files.deleteIfExists(entry.getKey());
        } catch (DirectoryNotEmptyException _) {
          // An aborted upload is still ending. The next deletion removes what it leaves.
        }
      }
    }
  }

  /** Removes the accepted entries of {@code parent}, each in one durable step. */
  private void discardEntries(Path parent, Predicate<String> nameFilter) throws IOException {
    Path trash = directory.resolve("kavra-trash");
    DurableFiles.deleteRecursively(trash);
    Files.createDirectories(trash);
    for (Path entry : DurableFiles.listDirectory(parent)) {
      if (nameFilter.test(String.valueOf(entry.getFileName()))) {
        Files.move(entry, trash.resolve(entry.getFileName()), StandardCopyOption.ATOMIC_MOVE);
      }
    }
    DurableFiles.syncDirectory(parent);
    DurableFiles.deleteRecursively(trash);
  }

  private Path getBlobsDirectory() {
    return directory.resolve("kavra-blobs");
  }

  private Path getPendingDirectory() {
    return directory.resolve("kavra-pending");
  }

  private Path getSnapshotsDirectory() {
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
}
