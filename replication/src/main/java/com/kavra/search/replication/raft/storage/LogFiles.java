package com.kavra.search.replication.raft.storage;

import com.kavra.search.model.NodeId;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.replication.CorruptLogException;
import com.kavra.search.replication.files.DurableFiles;
import com.kavra.search.replication.files.UnreadableLogException;
import com.kavra.search.replication.log.LogCheckpoint;
import com.kavra.search.replication.log.LogEntry;
import com.kavra.search.replication.log.NodeIdCodecs;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * A log's directory: a vote file and one or more {@link LogSegment}s. Every change is ordered so
 * that a crash at any point leaves a state that {@link #recover} accepts, and that a missing file
 * does not.
 *
 * <p>Thread-safe. Every method blocks. A read waits for no append or fsync: a replica that lags
 * reads each entry from here, while its log keeps syncing new ones.
 */
final class LogFiles implements Closeable {
  static final String VOTE_FILE_NAME = "vote";
  private static final String DISCARDED_SUFFIX = ".discarded";
  private static final int VOTE_MAGIC = 0x544F564B; // "KVOT"
  private static final int PREALLOCATIONS_PER_SEGMENT = 16;

  private final Path directory;
  private final int segmentBytes;
  private final FileStore fileStore;
  private final List<LogSegment> segments = new CopyOnWriteArrayList<>();

  /** Held by reads, and by the changes that remove entries. Taken after this object's lock. */
  private final Object readLock = new Object();

  LogFiles(Path directory, int segmentBytes) throws IOException {
    DurableFiles.createDirectories(directory);
    this.directory = directory;
    this.segmentBytes = segmentBytes;
    this.fileStore = Files.getFileStore(directory);
  }

  /** Opens the stored log or creates an empty one, fills {@code metadata}, and returns the vote. */
  synchronized Vote recover(LogMetadata metadata, LogCheckpoint checkpoint, Vote initialVote)
      throws IOException {
    for (Path file : DurableFiles.listDirectory(directory)) {
      if (file.toString().endsWith(LogSegment.FILE_SUFFIX)) {
        recoverSegment(file, metadata, checkpoint);
      }
    }
    deleteDiscardedFiles();
    Path voteFile = directory.resolve(VOTE_FILE_NAME);
    if (!DurableFiles.exists(voteFile)) {
      if (metadata.getLastIndex() > 0 || checkpoint.index() > 0) {
        throw new CorruptLogException(voteFile + " is missing");
      }
      reset(LogCheckpoint.EMPTY);
      writeVote(initialVote);
      return initialVote;
    }
    if (segments.isEmpty()
        || segments.getLast().hasSuccessor()
        || metadata.getBaseIndex() > checkpoint.index()) {
      throw new CorruptLogException("a segment is missing from " + directory);
    }
    DurableFiles.syncDirectory(directory);
    byte[] bytes = UnreadableLogException.readFile(voteFile);
    BinaryReader reader = Checksums.openBlock(voteFile, VOTE_MAGIC, bytes, bytes.length);
    long term = reader.readLong();
    NodeId votedFor = reader.readNullable(NodeIdCodecs.NODE::read);
    boolean isAdmitted = reader.readBoolean();
    // Stored format versions 1 and 2 lack the last field.
    return new Vote(
        term,
        votedFor,
        isAdmitted,
        reader.getRemainingBytes() > 0 ? reader.readBoolean() : isAdmitted);
  }

  synchronized void writeVote(Vote vote) throws IOException {
    BinaryWriter block =
        Checksums.startBlock(VOTE_MAGIC)
            .writeLong(vote.term())
            .writeNullable(vote.votedFor(), NodeIdCodecs.NODE::write)
            .writeBoolean(vote.isAdmitted())
            .writeBoolean(vote.hasCaughtUp());
    DurableFiles.writeAtomically(directory.resolve(VOTE_FILE_NAME), Checksums.finishBlock(block));
  }

  /** Writes {@code entries}, which follow an entry of {@code previousTerm}, without an fsync. */
  synchronized void append(List<LogEntry> entries, long previousTerm) throws IOException {
    if (segments.getLast().getLength() >= segmentBytes) {
      startSegment(previousTerm);
    }
    segments.getLast().append(entries, segmentBytes / PREALLOCATIONS_PER_SEGMENT);
  }

  /** Ends the last segment, whose last entry has {@code previousTerm}, unless it is empty. */
  synchronized void startSegment(long previousTerm) throws IOException {
    LogSegment last = segments.getLast();
    if (last.getNextIndex() > last.getFirstIndex()) {
      last.sync();
      segments.add(LogSegment.create(directory, last.getNextIndex(), previousTerm));
      last.seal(/* withSuccessor= */ true);
    }
  }

  synchronized void sync() throws IOException {
    segments.getLast().sync();
  }

  /** Durably removes the entries from {@code index} on. */
  synchronized void truncateFrom(long index) throws IOException {
    synchronized (readLock) {
      while (segments.size() > 1 && segments.getLast().getFirstIndex() > index) {
        segments.get(segments.size() - 2).seal(/* withSuccessor= */ false);
        segments.removeLast().delete();
        DurableFiles.syncDirectory(directory);
      }
      segments.getLast().truncateFrom(index);
    }
  }

  /** Removes the segments that end before {@code index}, and returns whether there were any. */
  synchronized boolean discardBefore(long index) throws IOException {
    synchronized (readLock) {
      int oldCount = segments.size();
      while (segments.size() > 1 && segments.get(1).getFirstIndex() <= index) {
        segments.removeFirst().closeAndRename(DISCARDED_SUFFIX);
      }
      return segments.size() < oldCount;
    }
  }

  /**
   * Frees the space of what {@link #discardBefore} removed. That takes about 10 ms a file, so it
   * holds no lock that an append needs.
   */
  void deleteDiscardedFiles() throws IOException {
    for (Path file : DurableFiles.listDirectory(directory)) {
      if (file.toString().endsWith(DISCARDED_SUFFIX)) {
        Files.deleteIfExists(file);
      }
    }
  }

  /** Replaces the log with an empty one that follows {@code checkpoint}. */
  synchronized void reset(LogCheckpoint checkpoint) throws IOException {
    synchronized (readLock) {
      long firstIndex = checkpoint.index() + 1;
      if (!segments.isEmpty()) {
        truncateFrom(firstIndex);
        if (segments.getLast().getFirstIndex() == firstIndex) {
          segments.removeLast().close();
        }
      }
      segments.add(LogSegment.create(directory, firstIndex, checkpoint.term()));
      discardBefore(firstIndex);
      deleteDiscardedFiles();
    }
  }

  /**
   * Returns entries from {@code firstIndex}, or none if that one has been discarded. The entries up
   * to {@code lastIndex} must have been written.
   */
  List<LogEntry> read(long firstIndex, long lastIndex, int maxBytes) throws IOException {
    synchronized (readLock) {
      LogSegment segment = findSegment(firstIndex);
      return segment == null ? List.of() : segment.read(firstIndex, lastIndex, maxBytes);
    }
  }

  /** Returns the size of the records that {@link #read} would read. */
  int measureRead(long firstIndex, long lastIndex, int maxBytes) {
    synchronized (readLock) {
      LogSegment segment = findSegment(firstIndex);
      return segment == null ? 0 : segment.measureRead(firstIndex, lastIndex, maxBytes);
    }
  }

  synchronized long getSizeBytes() {
    return segments.stream().mapToLong(LogSegment::getLength).sum();
  }

  long getFreeBytes() throws IOException {
    return fileStore.getUsableSpace();
  }

  /** Lets the next recovery treat damage to the very last entries as corruption too. */
  synchronized void sealLastSegment() throws IOException {
    segments.getLast().seal(/* withSuccessor= */ false);
  }

  @Override
  public synchronized void close() throws IOException {
    synchronized (readLock) {
      while (!segments.isEmpty()) {
        segments.removeLast().close();
      }
    }
  }

  private @Nullable LogSegment findSegment(long index) {
    for (LogSegment segment : segments) {
      if (segment.getFirstIndex() <= index && index < segment.getNextIndex()) {
        return segment;
      }
    }
    return null;
  }

  private void recoverSegment(Path file, LogMetadata metadata, LogCheckpoint checkpoint)
      throws IOException {
    LogSegment segment = LogSegment.open(file);
    segments.add(segment);
    long previousIndex = segment.getFirstIndex() - 1;
    if (previousIndex != metadata.getLastIndex()
        || segment.getPreviousTerm() != metadata.getLastTerm()) {
      // Earlier segments are left over from a truncation or reset that a crash interrupted.
      if (previousIndex > checkpoint.index()) {
        throw new CorruptLogException("the segment before " + file + " is missing");
      }
      discardBefore(segment.getFirstIndex());
      metadata.reset(new LogCheckpoint(segment.getPreviousTerm(), previousIndex, List.of()));
    }
    segment.recoverRecords(metadata::addEntry);
  }
}
