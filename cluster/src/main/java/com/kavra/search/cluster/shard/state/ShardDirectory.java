package com.kavra.search.cluster.shard.state;

import com.kavra.search.replication.CorruptLogException;
import com.kavra.search.replication.files.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Executor;
import org.slf4j.LoggerFactory;

/**
 * The files of one replica:
 *
 * <pre>
 * log/              the replicated log
 * checkpoints/N/    complete checkpoints; recovery uses the highest N
 * engine/N/         the running engine's files, discarded at each start
 * imports/EXPORT/   partitions that are arriving, until a checkpoint covers them
 * exports/EXPORT/   partitions that are leaving, discarded at each start
 * replay-limit-N    the {@code ReplayLimit}
 * quarantined       present if the content differs from that of the majority
 * disputed          present while the replicas differ without a majority
 * copied            present from the copy of a peer's checkpoint until a comparison confirms it
 * </pre>
 *
 * A directory whose name ends in {@code .partial} is still being written. The methods that touch
 * the disk block, and throw {@link UncheckedIOException}.
 */
public record ShardDirectory(Path root) {

  private static final String PARTIAL_SUFFIX = ".partial";

  /** An empty file that records a fact about this replica. */
  enum Marker {
    QUARANTINED,
    DISPUTED,
    COPIED
  }

  public Path getLogDirectory() {
    return root.resolve("log");
  }

  public Path getExportsDirectory() {
    return root.resolve("exports");
  }

  public Path getCheckpointsDirectory() {
    return root.resolve("checkpoints");
  }

  Path getEnginesDirectory() {
    return root.resolve("engine");
  }

  Path getImportsDirectory() {
    return root.resolve("imports");
  }

  private Path getMarkerFile(Marker marker) {
    return root.resolve(marker.name().toLowerCase(Locale.ROOT));
  }

  boolean hasMarker(Marker marker) {
    return DurableFiles.existsUnchecked(getMarkerFile(marker));
  }

  /** Creates the marker durably, or deletes it. A crash can undo the deletion. */
  void setMarker(Marker marker, boolean isPresent) {
    try {
      if (isPresent && !hasMarker(marker)) {
        DurableFiles.writeAtomically(getMarkerFile(marker), new byte[0]);
      } else if (!isPresent && hasMarker(marker)) {
        Files.delete(getMarkerFile(marker));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns whether this replica has differed from others, or its markers are unreadable. */
  public boolean mayHoldUniqueData() {
    return !Files.notExists(getMarkerFile(Marker.QUARANTINED))
        || !Files.notExists(getMarkerFile(Marker.DISPUTED));
  }

  /** Makes every later {@link #prepareForOpen} fail. */
  public void markQuarantined() {
    setMarker(Marker.QUARANTINED, true);
  }

  /** Returns the failure for which the controller replaces a quarantined replica. */
  public CorruptLogException createQuarantineException() {
    return new CorruptLogException(
        "the replica is quarantined, because its documents differ from those of the majority; if every other copy is lost, delete %s to open it"
            .formatted(getMarkerFile(Marker.QUARANTINED)));
  }

  /** Creates the directories durably, and removes what does not survive a restart. */
  void prepareForOpen() {
    if (hasMarker(Marker.QUARANTINED)) {
      throw createQuarantineException();
    }
    DurableFiles.deleteRecursivelyUnchecked(getEnginesDirectory());
    DurableFiles.deleteRecursivelyUnchecked(getExportsDirectory());
    try {
      for (Path directory :
          List.of(
              getCheckpointsDirectory(),
              getEnginesDirectory(),
              getImportsDirectory(),
              getExportsDirectory())) {
        Files.createDirectories(directory);
      }
      DurableFiles.syncDirectory(root);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the name that {@code directory} has while it is written. */
  static Path toPartial(Path directory) {
    return directory.resolveSibling(directory.getFileName() + PARTIAL_SUFFIX);
  }

  static boolean isPartial(String name) {
    return name.endsWith(PARTIAL_SUFFIX);
  }

  static String removePartialSuffix(String name) {
    return isPartial(name) ? name.substring(0, name.length() - PARTIAL_SUFFIX.length()) : name;
  }

  /** Returns the names in {@code directory}, sorted. */
  public static List<String> listNames(Path directory) {
    try {
      return DurableFiles.listDirectory(directory).stream()
          .map(child -> String.valueOf(child.getFileName()))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Omits the files of other programs: checkpoints and exports are named by numbers. */
  static List<String> listNumberedNames(Path directory) {
    return listNames(directory).stream()
        .filter(name -> removePartialSuffix(name).matches("\\d+(-\\d+(_\\d+){3})?"))
        .toList();
  }

  static void renameDurably(Path source, Path target) {
    try {
      DurableFiles.renameDurably(source, target);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static void syncDirectory(Path directory) {
    try {
      DurableFiles.syncDirectory(directory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Deletes {@code directory} on {@code fileExecutor}. After a failure, the next start removes it.
   */
  public static void deleteInBackground(Path directory, Executor fileExecutor) {
    fileExecutor.execute(
        () -> {
          try {
            DurableFiles.deleteRecursively(directory);
          } catch (IOException e) {
            LoggerFactory.getLogger(ShardDirectory.class)
                .warn("Cannot delete {}: {}", directory, e.toString());
          }
        });
  }
}
