package com.kavra.search.replication.raft.storage;

import com.google.common.math.LongMath;
import com.kavra.search.model.NodeId;
import com.kavra.search.replication.CorruptLogException;
import com.kavra.search.replication.LogPosition;
import com.kavra.search.replication.files.DurableFiles;
import com.kavra.search.replication.log.LogCheckpoint;
import com.kavra.search.replication.log.LogEntry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A member's entries and vote. A change takes effect in memory at once, and reaches the disk in
 * order on the disk executor, where everything queued meanwhile shares one fsync.
 *
 * <p>Guarded by this object's own lock, which the caller holds and which also guards the rest of
 * the member. No method blocks, except {@link #open} and {@link #readFromDisk}.
 */
public final class LogStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogStore.class);
  private static final long MAX_UNSYNCED_BYTES = 64L << 20;
  private static final long MAX_UNAPPLIED_BYTES = 16L << 30;
  private static final long MAX_DEFERRED_BYTES = 1L << 20;
  private static final long MAX_ORDINARY_ENTRY_BYTES = 2L << 20;

  /** Told about the disk's progress, with the lock held. */
  public interface Listener {
    /** {@link #getDurableIndex} or {@link #isVoteDurable} may have changed. */
    void onSynced();

    /**
     * A write or fsync failed. Nothing more is written: the page cache can no longer be trusted.
     */
    void onStorageFailure(Throwable cause);
  }

  private interface DiskOperation {
    void run() throws IOException;
  }

  private final LogFiles files;
  private final SyncRecord syncRecord;
  private final LogMetadata metadata;
  private final EntryCache cache;
  private final LogMemory memory;
  private final StorageSettings settings;
  private final Executor diskExecutor;
  private final CompletableFuture<Void> closeCompletion = new CompletableFuture<>();

  private @Nullable Listener listener;
  private List<DiskOperation> queuedOperations = new ArrayList<>();
  private Vote vote;
  private Vote durableVote;
  private long durableIndex;

  /** What {@link #durableIndex} becomes when the running batch ends. Truncation lowers it. */
  private long syncingIndex;

  private long deferredBytes;
  private boolean isBatchDue;
  private boolean isWriting;
  private long finishedBatchCount;
  private boolean isClosed;

  /** The last measurement, less the entries that were appended since. */
  private long freeDiskBytes = Long.MAX_VALUE;

  private volatile long unflushedBytes;
  private long remainingCatchUpBytes;
  private long measuredLogBytes;
  private boolean isCheckingFreeSpace;

  /** The value of {@link LogMemory#getAppendedBytes} at which the disk is full. */
  private long maxAppendedBytes = Long.MAX_VALUE;

  /** The size of the entries that {@link #admitEntries} has refused since the last append, or 0. */
  private long refusedBytes;

  private LogStore(
      LogFiles files,
      SyncRecord syncRecord,
      LogMetadata metadata,
      Vote vote,
      StorageSettings settings,
      LogMemory memory,
      Executor diskExecutor) {
    this.files = files;
    this.syncRecord = syncRecord;
    this.metadata = metadata;
    this.memory = memory;
    this.cache = new EntryCache(settings.cacheBytes(), memory, metadata.getLastIndex() + 1);
    this.settings = settings;
    this.diskExecutor = diskExecutor;
    this.vote = vote;
    this.durableVote = vote;
    this.durableIndex = metadata.getLastIndex();
  }

  /**
   * Recovers or creates a log that continues from {@code checkpoint}. Blocks.
   *
   * @param recordFile the log's {@link SyncRecord}, or null to keep none
   * @param isNewGroup see {@link SyncRecord#open}
   */
  public static LogStore open(
      Path directory,
      @Nullable Path recordFile,
      boolean isNewGroup,
      List<NodeId> foundingVoters,
      LogCheckpoint checkpoint,
      long minimumIndex,
      StorageSettings settings,
      LogMemory memory,
      Executor diskExecutor)
      throws IOException {
    LogFiles files = new LogFiles(directory, settings.segmentBytes());
    try {
      LogMetadata metadata = new LogMetadata();
      Vote vote = files.recover(metadata, checkpoint, new Vote(0, null, !foundingVoters.isEmpty()));
      long storedIndex = metadata.getLastIndex();
      if (metadata.getTerm(checkpoint.index()) != checkpoint.term()) {
        files.reset(checkpoint);
        metadata.reset(checkpoint);
      }
      if (metadata.getLastIndex() < minimumIndex) {
        throw new CorruptLogException(
            "the log in %s ends at entry %d, but this node had stored entry %d"
                .formatted(directory, metadata.getLastIndex(), minimumIndex));
      }
      metadata.recordCommittedVoters(
          checkpoint.index(), checkpoint.index() == 0 ? foundingVoters : checkpoint.voters());
      if (vote.term() < metadata.getLastTerm()) {
        vote = vote.withTerm(metadata.getLastTerm(), null);
        files.writeVote(vote);
      }
      SyncRecord syncRecord = SyncRecord.open(recordFile, vote, metadata, storedIndex, isNewGroup);
      return new LogStore(files, syncRecord, metadata, vote, settings, memory, diskExecutor);
    } catch (IOException | RuntimeException e) {
      files.close();
      throw e;
    }
  }

  /** Returns the position before the first stored entry, without opening the log. Blocks. */
  public static LogPosition readBasePosition(Path directory) throws IOException {
    for (Path file : DurableFiles.listDirectory(directory)) {
      if (file.toString().endsWith(LogSegment.FILE_SUFFIX)) {
        try (LogSegment first = LogSegment.open(file)) {
          return new LogPosition(first.getPreviousTerm(), first.getFirstIndex() - 1);
        }
      }
    }
    return new LogPosition(0, 0);
  }

  /** Returns the last entry that {@code filter} accepts, of a log that is not open. Blocks. */
  public static void forEachEntry(Path directory, Consumer<LogEntry> consumer) throws IOException {
    for (Path file : DurableFiles.listDirectory(directory)) {
      if (file.toString().endsWith(LogSegment.FILE_SUFFIX)) {
        try (LogSegment segment = LogSegment.open(file)) {
          segment.recoverRecords(consumer);
        }
      }
    }
  }

  /** Called once, before any change. */
  public void setListener(Listener storageListener) {
    listener = storageListener;
  }

  public LogMetadata getMetadata() {
    return metadata;
  }

  public Vote getVote() {
    return vote;
  }

  public boolean isVoteDurable() {
    return vote.equals(durableVote);
  }

  public long getDurableIndex() {
    return durableIndex;
  }

  /** See {@link SyncRecord#isLogCurrent}. */
  public boolean isProvenCurrent() {
    return syncRecord.isLogCurrent();
  }

  /** Records that the durable entries include all that the group had committed at the opening. */
  public void confirmCurrent() {
    syncRecord.confirmLog();
    updateSyncRecord();
  }

  /** Returns whether the disk is so far behind that no more entries should be accepted (I12). */
  public boolean isBacklogged() {
    return cache.getSizeBytes()
            > Math.min(MAX_UNSYNCED_BYTES + settings.cacheBytes(), memory.getUnsyncedShareBytes())
        && durableIndex < metadata.getLastIndex();
  }

  /**
   * Returns whether a follower may append {@code entries} now. A log without a backlog always takes
   * ordinary ones, but many logs could each take a large one at once.
   */
  public boolean hasMemoryFor(List<LogEntry> entries) {
    return !isBacklogged()
        && (!memory.isFull()
            || entries.stream()
                .allMatch(entry -> entry.getSizeBytes() <= MAX_ORDINARY_ENTRY_BYTES));
  }

  /** Returns a number that identifies the batch that is being written, or -1 if there is none. */
  public long getRunningBatchNumber() {
    return isWriting ? finishedBatchCount : -1;
  }

  /** Returns the result of the last {@link #checkFreeSpace}. */
  public DiskSpace getDiskSpace() {
    if (wouldFillDisk(refusedBytes)) {
      return DiskSpace.FULL;
    }
    if (!isDiskAlmostFull()) {
      return DiskSpace.SUFFICIENT;
    }
    return freeDiskBytes < settings.minFreeDiskBytes() / 4 ? DiskSpace.EXHAUSTED : DiskSpace.LOW;
  }

  /**
   * Returns whether a follower has the disk space for {@code entries}. If not, it reports {@link
   * DiskSpace#FULL} until they fit.
   */
  public boolean admitEntries(List<LogEntry> entries) {
    long sizeBytes = entries.stream().mapToLong(LogEntry::getSizeBytes).sum();
    if (wouldFillDisk(sizeBytes)) {
      refusedBytes = sizeBytes;
      return false;
    }
    return true;
  }

  /** A backlog leaves space for preallocation, votes and the small entries of other logs. */
  private boolean wouldFillDisk(long sizeBytes) {
    return sizeBytes > 0
        && maxAppendedBytes - memory.getAppendedBytes() - sizeBytes
            < Math.min(settings.minFreeDiskBytes() / 8, 8 * sizeBytes);
  }

  /** Returns whether an entry leaves the space that votes and preallocation need. */
  public boolean hasSpaceFor(int entryBytes) {
    return freeDiskBytes - entryBytes >= settings.minFreeDiskBytes() / 32;
  }

  /**
   * Returns whether the disk lacks the reserve, or flushes and checkpoints would leave under half
   * of it.
   */
  public boolean isDiskAlmostFull() {
    return freeDiskBytes < settings.minFreeDiskBytes()
        || freeDiskBytes - unflushedBytes < settings.minFreeDiskBytes() / 2;
  }

  /** Returns whether flushes and checkpoints would leave under a quarter of the reserve. */
  public boolean isCheckpointSpaceScarce() {
    return freeDiskBytes - unflushedBytes < settings.minFreeDiskBytes() / 4;
  }

  /** Sets what the node's state machines have yet to write to this disk. Needs no lock. */
  public void setUnflushedBytes(long byteCount) {
    unflushedBytes = byteCount;
  }

  /** Returns whether the log may keep entries for a follower. */
  public boolean hasCatchUpSpace() {
    return remainingCatchUpBytes > 0;
  }

  /** Returns whether the free space, after the next checkpoints, could hold the log once more. */
  public boolean hasSpaceForUnappliedEntries() {
    return measuredLogBytes
        < Math.min(
            MAX_UNAPPLIED_BYTES, freeDiskBytes - unflushedBytes - 16 * settings.minFreeDiskBytes());
  }

  public void setVote(Vote newVote) {
    vote = newVote;
    enqueueOperation(() -> files.writeVote(newVote));
  }

  /** Adds entries that follow the last one. */
  public void append(List<LogEntry> entries) {
    appendDeferred(entries);
    startWriting();
  }

  /**
   * Like {@link #append}, but small entries wait for the fsync of a later change or of {@link
   * #startWriting}.
   */
  public void appendDeferred(List<LogEntry> entries) {
    long previousTerm = metadata.getLastTerm();
    for (LogEntry entry : entries) {
      metadata.addEntry(entry);
      cache.addEntry(entry);
      deferredBytes += entry.getSizeBytes();
      remainingCatchUpBytes -= entry.getSizeBytes();
      freeDiskBytes -= entry.getSizeBytes();
      memory.addAppendedBytes(entry.getSizeBytes());
    }
    refusedBytes = 0;
    if (!isClosed) {
      queuedOperations.add(() -> files.append(entries, previousTerm));
    }
    if (deferredBytes >= MAX_DEFERRED_BYTES) {
      startWriting();
    }
  }

  /** Makes every change so far durable soon. */
  public void startWriting() {
    deferredBytes = 0;
    isBatchDue = !queuedOperations.isEmpty();
    if (isBatchDue && !isWriting) {
      isWriting = true;
      diskExecutor.execute(this::writeBatch);
    }
  }

  /** Puts the entries after the last one in a new file. */
  public void startSegment() {
    long previousTerm = metadata.getLastTerm();
    enqueueOperation(() -> files.startSegment(previousTerm));
    // The previous file may hold only discarded entries.
    discardFilesBefore(metadata.getBaseIndex() + 1);
  }

  /** Removes the uncommitted entries from {@code index} on. */
  public void truncateFrom(long index) {
    metadata.truncateFrom(index);
    cache.truncateFrom(index);
    durableIndex = Math.min(durableIndex, index - 1);
    syncingIndex = Math.min(syncingIndex, index - 1);
    updateSyncRecord();
    enqueueOperation(() -> files.truncateFrom(index));
  }

  /** Discards the entries before {@code index}, which a durable checkpoint covers. */
  public void discardBefore(long index) {
    if (index - 1 > metadata.getBaseIndex()) {
      metadata.discardBefore(index);
      discardFilesBefore(index);
    }
  }

  private void discardFilesBefore(long index) {
    enqueueOperation(
        () -> {
          if (files.discardBefore(index)) {
            diskExecutor.execute(this::deleteDiscardedFiles);
          }
        });
  }

  /** Discards every entry, and continues after the durable {@code checkpoint}. */
  public void reset(LogCheckpoint checkpoint) {
    metadata.reset(checkpoint);
    cache.clear(checkpoint.index() + 1);
    durableIndex = checkpoint.index();
    syncingIndex = Math.min(syncingIndex, checkpoint.index());
    enqueueOperation(() -> files.reset(checkpoint));
  }

  /** Entries before this index must be read with {@link #readFromDisk}. */
  public long getFirstCachedIndex() {
    return cache.getFirstIndex();
  }

  public List<LogEntry> readFromCache(long firstIndex, long lastIndex, int maxBytes) {
    return cache.read(firstIndex, lastIndex, maxBytes);
  }

  /**
   * Blocks, so it is called without the lock. Returns none if the first entry has been discarded.
   * The caller must know that the range cannot be truncated meanwhile.
   */
  public List<LogEntry> readFromDisk(long firstIndex, long lastIndex, int maxBytes) {
    try {
      return files.read(firstIndex, lastIndex, maxBytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Passes the result of {@link #readFromDisk} to {@code consumer}, within the node's limit on such
   * reads.
   */
  public void readWithinMemoryLimit(
      long firstIndex, long lastIndex, int maxBytes, Consumer<List<LogEntry>> consumer) {
    memory.runWithReadPermit(
        measureDiskRead(firstIndex, lastIndex, maxBytes),
        () -> consumer.accept(readFromDisk(firstIndex, lastIndex, maxBytes)));
  }

  /** Returns the size of the result of {@link #readFromDisk}, and blocks like it. */
  public int measureDiskRead(long firstIndex, long lastIndex, int maxBytes) {
    return files.measureRead(firstIndex, lastIndex, maxBytes);
  }

  /** Updates {@link #isDiskAlmostFull} soon. */
  public void checkFreeSpace() {
    if (isCheckingFreeSpace) {
      return;
    }
    isCheckingFreeSpace = true;
    long appendedBytes = memory.getAppendedBytes();
    enqueueOperation(
        () -> {
          long freeBytes = files.getFreeBytes();
          long logBytes = files.getSizeBytes();
          synchronized (this) {
            freeDiskBytes = freeBytes;
            maxAppendedBytes = LongMath.saturatedAdd(appendedBytes, freeBytes);
            remainingCatchUpBytes = Math.min(settings.maxCatchUpBytes(), freeBytes / 2) - logBytes;
            measuredLogBytes = logBytes;
            isCheckingFreeSpace = false;
          }
        });
  }

  /** Starts a write and an fsync that change nothing, unless a batch is running. */
  public void probeDisk() {
    if (!isWriting) {
      enqueueOperation(files::sealLastSegment);
    }
  }

  /** Writes what is queued and closes the files. The listener is not called again. */
  public CompletableFuture<Void> close() {
    if (!isClosed) {
      enqueueOperation(files::sealLastSegment);
      isClosed = true;
    }
    return closeCompletion;
  }

  private void enqueueOperation(DiskOperation operation) {
    if (isClosed) {
      return;
    }
    queuedOperations.add(operation);
    startWriting();
  }

  private void updateSyncRecord() {
    syncRecord.update(durableVote, metadata, durableIndex);
  }

  private void writeBatch() {
    List<DiskOperation> operations;
    Vote batchVote;
    synchronized (this) {
      operations = queuedOperations;
      queuedOperations = new ArrayList<>();
      isBatchDue = false;
      syncingIndex = metadata.getLastIndex();
      batchVote = vote;
      updateSyncRecord();
    }
    try {
      for (DiskOperation operation : operations) {
        operation.run();
      }
      files.sync();
    } catch (IOException | RuntimeException e) {
      recordFailure(e);
    }
    if (finishBatch(batchVote)) {
      closeFiles();
    }
  }

  private void deleteDiscardedFiles() {
    try {
      files.deleteDiscardedFiles();
    } catch (IOException e) {
      LOGGER.warn("Could not delete discarded log files; the next truncation tries again", e);
    }
  }

  private synchronized void recordFailure(Throwable cause) {
    boolean wasClosed = isClosed;
    isClosed = true;
    queuedOperations.clear();
    isBatchDue = false;
    if (!wasClosed) {
      Objects.requireNonNull(listener).onStorageFailure(cause);
    }
  }

  /** Returns whether the files are to be closed now. */
  private synchronized boolean finishBatch(Vote batchVote) {
    finishedBatchCount++;
    if (!isClosed) {
      durableIndex = Math.max(durableIndex, syncingIndex);
      durableVote = batchVote;
      updateSyncRecord();
      cache.evict(durableIndex);
      Objects.requireNonNull(listener).onSynced();
    } else {
      cache.release();
    }
    if (!isBatchDue) {
      isWriting = false;
      return isClosed;
    }
    diskExecutor.execute(this::writeBatch);
    return false;
  }

  private void closeFiles() {
    try {
      syncRecord.close();
      files.close();
      closeCompletion.complete(null);
    } catch (IOException e) {
      closeCompletion.completeExceptionally(e);
    }
  }
}
