package com.kavra.search.replication.ratis;

import com.kavra.search.replication.CorruptLogException;
import com.kavra.search.replication.UnreadableLogException;
import com.kavra.search.replication.files.DurableFiles;
import com.kavra.search.replication.log.LogCheckpoint;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.jspecify.annotations.Nullable;

/** Adds the fsyncs that Ratis leaves out. Thread-safe. */
final class RatisDirectory {
  /** File times are coarse, so a change this recent may be followed by one with the same time. */
  private static final long TIMESTAMP_RESOLUTION_MILLIS = 20;

  private final Path root;
  private final Path currentDirectory;
  private long syncedModificationMillis;

  RatisDirectory(Path root, RaftGroupId groupId) {
    this.root = root;
    this.currentDirectory = root.resolve(groupId.getUuid().toString()).resolve("current");
  }

  boolean exists() {
    return Files.isDirectory(currentDirectory);
  }

  /**
   * Ratis counts the entries that it recovers as flushed, though a crash may have preceded that.
   */
  void syncTree() throws IOException {
    DurableFiles.createDirectories(root);
    List<Path> paths;
    try (Stream<Path> tree = Files.walk(root)) {
      paths = tree.toList();
    }
    for (Path path : paths) {
      try (FileChannel channel = FileChannel.open(path)) {
        channel.force(true);
      }
    }
  }

  /**
   * Drops a torn tail, and throws {@link CorruptLogException} unless the vote is intact and the log
   * holds every acknowledged entry after {@code checkpoint}, and those up to {@code minimumIndex}.
   */
  AcknowledgedIndex recoverLog(LogCheckpoint checkpoint, long minimumIndex) throws IOException {
    OptionalLong acknowledgedIndex = AcknowledgedIndex.readIndex(root);
    long lastIndex = checkpoint.index();
    List<RatisSegment> segments = RatisSegment.listSegments(root);
    int obsoleteCount = 0;
    long segmentEndIndex = 0;
    for (int i = 0; i < segments.size(); i++) {
      RatisSegment segment = segments.get(i);
      if (segment.previousIndex() > lastIndex) {
        throw new CorruptLogException("the entries before " + segment.file() + " are missing");
      }
      if (segment.previousIndex() > segmentEndIndex) {
        obsoleteCount = i;
      }
      segmentEndIndex = segment.recoverRecords(acknowledgedIndex);
      lastIndex = Math.max(lastIndex, segmentEndIndex);
    }
    if (!segments.isEmpty() && !segments.getLast().mayEndAt(segmentEndIndex)) {
      throw new CorruptLogException("the end of " + segments.getLast().file() + " is missing");
    }
    long requiredIndex = Math.max(minimumIndex, acknowledgedIndex.orElse(0));
    if (lastIndex < requiredIndex) {
      throw new CorruptLogException(
          "the log in %s ends at entry %d, before the acknowledged entry %d"
              .formatted(root, lastIndex, requiredIndex));
    }
    if (lastIndex > 0) {
      checkVoteFile();
    }
    AcknowledgedIndex result = new AcknowledgedIndex(root, lastIndex);
    CoveredEntries covered =
        CoveredEntries.read(segments.subList(obsoleteCount, segments.size()), checkpoint);
    if (covered.hasConflict()) {
      if (minimumIndex >= checkpoint.index()) {
        throw new CorruptLogException(
            "the committed entry %d in %s differs from the checkpoint"
                .formatted(checkpoint.index(), root));
      }
      result.truncateTo(checkpoint.index(), checkpoint.term());
    }
    boolean isLogObsolete = segmentEndIndex < checkpoint.index() || covered.hasConflict();
    new ConfigurationFile(currentDirectory.resolve("raft-meta.conf"))
        .repairFile(checkpoint, isLogObsolete ? null : covered.lastConfiguration());
    // Ratis refuses a gap even if the checkpoint covers it.
    for (RatisSegment segment :
        (isLogObsolete ? segments : segments.subList(0, obsoleteCount)).reversed()) {
      Files.delete(segment.file());
      DurableFiles.syncDirectory(currentDirectory);
    }
    return result;
  }

  /**
   * What the log holds up to a checkpoint.
   *
   * @param hasConflict whether the checkpoint is a peer's, and its last entry has another term here
   */
  private record CoveredEntries(@Nullable LogEntryProto lastConfiguration, boolean hasConflict) {
    static CoveredEntries read(List<RatisSegment> segments, LogCheckpoint checkpoint)
        throws IOException {
      LogEntryProto configuration = null;
      for (RatisSegment segment : segments) {
        if (segment.previousIndex() >= checkpoint.index()) {
          break;
        }
        for (LogEntryProto entry : segment.readRecords()) {
          if (entry.hasConfigurationEntry()) {
            configuration = entry;
          }
          if (entry.getIndex() + 1 == checkpoint.index()) {
            return new CoveredEntries(configuration, entry.getTerm() != checkpoint.term());
          }
        }
      }
      return new CoveredEntries(configuration, false);
    }
  }

  private void checkVoteFile() throws IOException {
    Path file = currentDirectory.resolve("raft-meta");
    List<String> lines =
        Files.exists(file)
            ? new String(UnreadableLogException.readFile(file), StandardCharsets.UTF_8)
                .lines()
                .toList()
            : List.of();
    if (lines.stream().filter(line -> line.matches("term=[0-9]+|votedFor=[0-9a-f]*")).count()
        != 2) {
      throw new CorruptLogException(file + " is missing or damaged");
    }
  }

  void syncParents() throws IOException {
    DurableFiles.syncDirectory(currentDirectory.resolve(".."));
    DurableFiles.syncDirectory(root);
  }

  /** Ratis does not sync the directory after it creates a segment or renames the vote file. */
  synchronized void syncCurrentDirectory() throws IOException {
    long modificationMillis = Files.getLastModifiedTime(currentDirectory).toMillis();
    if (modificationMillis != syncedModificationMillis) {
      boolean isSettled =
          System.currentTimeMillis() - modificationMillis > TIMESTAMP_RESOLUTION_MILLIS;
      DurableFiles.syncDirectory(currentDirectory);
      syncedModificationMillis = isSettled ? modificationMillis : 0;
    }
  }
}
