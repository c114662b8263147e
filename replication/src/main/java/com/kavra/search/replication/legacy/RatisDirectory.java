package com.kavra.search.replication.legacy;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.kavra.search.model.NodeId;
import com.kavra.search.model.codec.Crc32c;
import com.kavra.search.replication.CorruptLogException;
import com.kavra.search.replication.LogPosition;
import com.kavra.search.replication.files.DurableFiles;
import com.kavra.search.replication.files.UnreadableLogException;
import com.kavra.search.replication.log.LogCheckpoint;
import com.kavra.search.replication.log.LogEntry;
import com.kavra.search.replication.raft.storage.LogImport;
import com.kavra.search.replication.raft.storage.StorageSettings;
import com.kavra.search.replication.raft.storage.Vote;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A log's directory, which may hold the files of a Ratis log. They stay unchanged until the
 * converted log beside them is durable. Every method blocks.
 *
 * <pre>
 * UUID/current/log_*      segments
 * UUID/current/raft-meta  the term and the vote
 * acknowledged-index      since 0.3.0: the last acknowledged entry, and a CRC-32C
 * joining                 since 0.3.0: exists until a joiner has caught up
 * </pre>
 */
record RatisDirectory(Path root) {
  private static final String ACKNOWLEDGED_INDEX_FILE_NAME = "acknowledged-index";
  private static final String JOINING_FILE_NAME = "joining";
  private static final Pattern RATIS_FILE_NAME =
      Pattern.compile(
          "[0-9a-f-]{36}|(%s|%s)(\\.tmp)?"
              .formatted(ACKNOWLEDGED_INDEX_FILE_NAME, JOINING_FILE_NAME));

  /** Returns whether the Ratis files are the log. */
  boolean needsMigration() throws IOException {
    return !LogImport.isComplete(root) && !listRatisFiles().isEmpty();
  }

  /** Ratis does not store the term before its first entry, so this gives that entry's own. */
  LogPosition readBasePosition() throws IOException {
    List<RatisSegment> segments = RatisSegment.listSegments(root);
    if (segments.isEmpty()) {
      return LogPosition.START;
    }
    List<LogEntry> entries = segments.getFirst().readEntries();
    return new LogPosition(
        entries.isEmpty() ? 0 : entries.getFirst().term(), segments.getFirst().previousIndex());
  }

  void forEachEntry(Consumer<LogEntry> consumer) throws IOException {
    for (RatisSegment segment : RatisSegment.listSegments(root)) {
      segment.readEntries().forEach(consumer);
    }
  }

  /**
   * Converts and deletes the Ratis log, if there is one. Throws {@link CorruptLogException} unless
   * its vote is intact, and it holds every acknowledged entry after {@code checkpoint} and those up
   * to {@code minimumIndex}.
   */
  void migrateLog(
      boolean isFounder, LogCheckpoint checkpoint, long minimumIndex, StorageSettings settings)
      throws IOException {
    if (needsMigration()) {
      List<RatisSegment> segments = selectSegments(checkpoint, minimumIndex);
      boolean isEmpty =
          checkpoint.index() == 0
              && (segments.isEmpty() || segments.getFirst().readEntries().isEmpty());
      Vote vote = readVote(isFounder, isEmpty);
      LogPosition base = selectBase(segments, checkpoint);
      try (LogImport log = new LogImport(root, base, settings)) {
        for (RatisSegment segment : segments) {
          log.appendEntries(
              segment.readEntries().stream()
                  .filter(entry -> entry.index() > base.index())
                  .toList());
        }
        log.completeLog(vote);
      }
    }
    List<Path> ratisFiles = listRatisFiles();
    if (!ratisFiles.isEmpty()) {
      // An earlier process may have ended between the rename of the vote file and its fsync.
      DurableFiles.syncDirectory(root);
      for (Path file : ratisFiles) {
        DurableFiles.deleteRecursively(file);
      }
      DurableFiles.syncDirectory(root);
    }
  }

  /** Returns the consecutive segments that continue {@code checkpoint}, or none. */
  private List<RatisSegment> selectSegments(LogCheckpoint checkpoint, long minimumIndex)
      throws IOException {
    OptionalLong acknowledgedIndex = readAcknowledgedIndex();
    List<RatisSegment> segments = new ArrayList<>();
    long endIndex = 0;
    for (RatisSegment segment : RatisSegment.listSegments(root)) {
      if (segment.previousIndex() != endIndex) {
        if (segment.previousIndex() > checkpoint.index()) {
          throw new CorruptLogException(
              "%s does not follow entry %d or the checkpoint".formatted(segment.file(), endIndex));
        }
        segments.clear();
      }
      segments.add(segment);
      endIndex = segment.verifyRecords(acknowledgedIndex);
    }
    if (!segments.isEmpty() && !segments.getLast().mayEndAt(endIndex)) {
      throw new CorruptLogException("the end of " + segments.getLast().file() + " is missing");
    }
    long requiredIndex = Math.max(minimumIndex, acknowledgedIndex.orElse(0));
    if (Math.max(endIndex, checkpoint.index()) < requiredIndex) {
      throw new CorruptLogException(
          "the log in %s ends at entry %d, before the acknowledged entry %d"
              .formatted(root, endIndex, requiredIndex));
    }
    if (endIndex < checkpoint.index()) {
      return List.of();
    }
    if (!hasConflict(segments, checkpoint)) {
      return segments;
    }
    if (minimumIndex >= checkpoint.index()) {
      throw new CorruptLogException(
          "the committed entry %d in %s differs from the checkpoint"
              .formatted(checkpoint.index(), root));
    }
    return List.of();
  }

  /** Returns whether {@code checkpoint} is a peer's, and its last entry has another term here. */
  private static boolean hasConflict(List<RatisSegment> segments, LogCheckpoint checkpoint)
      throws IOException {
    for (RatisSegment segment : segments.reversed()) {
      long offset = checkpoint.index() - segment.previousIndex() - 1;
      if (offset >= 0) {
        return segment.readEntries().get((int) offset).term() != checkpoint.term();
      }
    }
    return false;
  }

  /** Returns the earliest position whose term is known, and which the entries follow. */
  private static LogPosition selectBase(List<RatisSegment> segments, LogCheckpoint checkpoint)
      throws IOException {
    if (segments.isEmpty() || segments.getFirst().previousIndex() == checkpoint.index()) {
      return new LogPosition(checkpoint.term(), checkpoint.index());
    }
    LogEntry first = segments.getFirst().readEntries().getFirst();
    return first.index() == 1 ? LogPosition.START : new LogPosition(first.term(), first.index());
  }

  private Vote readVote(boolean isFounder, boolean isLogEmpty) throws IOException {
    boolean isAdmitted =
        (isFounder || !isLogEmpty) && !DurableFiles.exists(root.resolve(JOINING_FILE_NAME));
    for (Path directory : listRatisFiles()) {
      Path file = directory.resolve("current/raft-meta");
      if (DurableFiles.exists(file)) {
        String content = new String(UnreadableLogException.readFile(file), UTF_8);
        Matcher term = Pattern.compile("(?m)^term=([0-9]+)$").matcher(content);
        Matcher votedFor = Pattern.compile("(?m)^votedFor=([0-9a-f]{16})?$").matcher(content);
        if (term.find() && votedFor.find()) {
          String node = votedFor.group(1);
          return new Vote(
              Long.parseLong(term.group(1)), node == null ? null : NodeId.parse(node), isAdmitted);
        }
      }
    }
    if (!isLogEmpty) {
      throw new CorruptLogException("the vote file in " + root + " is missing or damaged");
    }
    return new Vote(0, null, isAdmitted);
  }

  private OptionalLong readAcknowledgedIndex() throws IOException {
    Path file = root.resolve(ACKNOWLEDGED_INDEX_FILE_NAME);
    if (!DurableFiles.exists(file)) {
      return OptionalLong.empty();
    }
    ByteBuffer content = ByteBuffer.wrap(UnreadableLogException.readFile(file));
    if (content.limit() != Long.BYTES + Integer.BYTES
        || content.getInt(Long.BYTES) != Crc32c.computeChecksum(content.array(), 0, Long.BYTES)) {
      throw new CorruptLogException("checksum mismatch in " + file);
    }
    return OptionalLong.of(content.getLong(0));
  }

  private List<Path> listRatisFiles() throws IOException {
    return DurableFiles.exists(root)
        ? DurableFiles.listDirectory(root).stream()
            .filter(file -> RATIS_FILE_NAME.matcher(String.valueOf(file.getFileName())).matches())
            .toList()
        : List.of();
  }
}
