package com.kavra.search.engine.storage.state;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.kavra.search.engine.leaf.FileWriteMonitor;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.scheduler.memory.HeapAccount;
import com.kavra.search.scheduler.memory.HeapAccounts;
import java.nio.file.Path;
import java.time.Duration;
import java.util.IdentityHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What the engines of a node do as their {@link HeapAccounts} fill. None of these numbers decides
 * the outcome of a write, except through a flag that a leader puts into a log entry. Thread-safe.
 */
public final class EngineMemory {
  /** What a node needs to start and to answer small searches. */
  private static final long BASE_HEAP_BYTES = 64 << 20;

  /** Leaves room for the writes that were in flight when a node reached the column limit. */
  private static final double MAX_IMPORT_COLUMN_RATIO = 1.2;

  /** Deletes of unknown ids continue past the column limit, and each adds a tombstone. */
  private static final double MAX_TOMBSTONE_COLUMN_RATIO = 1.25;

  private static final double COLUMN_OVERRUN_RATIO = 1.5;

  /** Leaves room for searches and deletes. */
  private static final double MAX_STORED_SHARE = 0.9;

  /** Also leaves room for the write buffer of a replay. */
  private static final double MAX_REPLAYED_SHARE = 0.75;

  private static final long BYTES_PER_MAPPED_FIELD = 350;
  private static final long HEAP_BYTES_PER_PREPARED_BYTE = 4;

  private final EngineSettings settings;
  private final HeapAccounts heap;
  private final long heapBytes;
  private final long usableBytes;

  /** Constant, so that other accounts never stop a replica from opening or applying. */
  private final long maxColumnLimitBytes;

  /**
   * What the engines and large writes may take together. The rest is for searches and the
   * collector.
   */
  private final long writableBytes;

  private final MergeBudget mergeBudget;
  private final AtomicInteger growingChunkCount = new AtomicInteger();
  private final AtomicLong bufferedColumnBytes = new AtomicLong();
  private final AtomicLong columnIndexBytes = new AtomicLong();
  private final AtomicLong wideningBytes = new AtomicLong();
  private final AtomicLong undoBytes = new AtomicLong();
  private final AtomicInteger metadataOwnerCount = new AtomicInteger();
  private final AtomicInteger failingEngineCount = new AtomicInteger();

  /** The columns of the directories that could not be opened. Their owners retry within seconds. */
  private final Cache<Path, Long> refusedBytesByDirectory =
      Caffeine.newBuilder().executor(Runnable::run).expireAfterWrite(Duration.ofMinutes(1)).build();

  /** Shards with equal mappings share one instance. */
  @GuardedBy("this")
  private final IdentityHashMap<Mapping, Integer> userCountsByMapping = new IdentityHashMap<>();

  public EngineMemory(EngineSettings settings, HeapAccounts heap) {
    this.settings = settings;
    this.heap = heap;
    heapBytes = heap.getHeapBytes();
    usableBytes = Math.max(heapBytes / 2, heapBytes - BASE_HEAP_BYTES);
    writableBytes = computeWritableBytes(heapBytes);
    maxColumnLimitBytes = heap.getMaxColumnLimitBytes();
    heap.setMaxBacklogBytes(settings.bufferLimitBytes());
    mergeBudget = new MergeBudget(heap.merges, () -> computeLimitBesideLargeWrites(heap.merges));
  }

  /** Returns the {@link #getFreeHeapBytes} of a node without data. */
  public static long computeWritableBytes(long heapBytes) {
    return Math.max(heapBytes / 5 * 2, heapBytes / 6 * 5 - HeapAccounts.WRITING_BASE_BYTES);
  }

  /** Returns an account that holds nothing. */
  public Account openAccount() {
    return new Account();
  }

  public MergeBudget getMergeBudget() {
    return mergeBudget;
  }

  /**
   * Returns the heap of the chunks that wait for a flush, of the excess of growing ones, and of
   * long undo logs.
   */
  public long getBacklogBytes() {
    return heap.backlog.getUsedBytes();
  }

  /**
   * Returns the heap of all buffer chunks and columns, which is more than the next checkpoints will
   * write.
   */
  public long getUnflushedBytes() {
    return Math.max(0, heap.backlog.getUsedBytes() - undoBytes.get())
        + heap.growingChunks.getUsedBytes()
        + getColumnBytes()
        - bufferedColumnBytes.get();
  }

  /**
   * Returns the size past which a shard must free sessions or moves, because of the node's other
   * ones.
   */
  public long getMetadataShareBytes() {
    long limitBytes = heap.sessions.getLimitBytes();
    return heap.sessions.getUsedBytes() <= limitBytes
        ? Long.MAX_VALUE
        : limitBytes / Math.max(1, metadataOwnerCount.get());
  }

  /** Returns the current limit of {@link #getBacklogBytes}. */
  public long getBufferLimitBytes() {
    return heap.backlog.getLimitBytes();
  }

  /** Returns the heap that the engines and the other holders leave for a log entry. */
  public long getFreeHeapBytes() {
    return Math.max(
        heapBytes / 16,
        Math.min(writableBytes - heap.engines.getUsedBytes(), heap.getBytesForLogEntry()));
  }

  public boolean isBufferFull() {
    return heap.backlog.isAtLimit();
  }

  /** Returns whether the backlog is a chunk past its limit, or in the way of large writes. */
  public boolean isFlushRequired() {
    long excessBytes = getBacklogBytes() - settings.chunkBytes();
    return excessBytes > heap.backlog.getGuaranteedBytes()
        && excessBytes > computeLimitBesideLargeWrites(heap.backlog);
  }

  /** Returns whether the backlog is two chunks past its limit. */
  public boolean isBufferOverrun() {
    return getBacklogBytes() - 2 * settings.chunkBytes() > getBufferLimitBytes();
  }

  /**
   * Returns whether the buffer is full while flushes fail, a file write hangs, or snapshots stay
   * open too long.
   */
  public boolean isFlushStalled() {
    return isBufferFull()
        && (failingEngineCount.get() > 0
            || FileWriteMonitor.isWriteHung()
            || undoBytes.get() > heapBytes / 6);
  }

  /** Returns the heap that the other accounts leave for the flushed chunks of old snapshots. */
  long getFlushedChunkLimitBytes() {
    return Math.min(heapBytes / 4, heap.removedLeaves.getLimitBytes());
  }

  /** Counts leaves that no engine has any more, but a snapshot or a background task still does. */
  void addRemovedLeafBytes(long byteCount) {
    heap.removedLeaves.addBytes(byteCount);
  }

  /** Counts the indexing bytes of documents that are analysed ahead of their writers. */
  public void addPreparedBytes(long byteCount) {
    heap.preparedDocuments.addBytes(HEAP_BYTES_PER_PREPARED_BYTE * byteCount);
  }

  public boolean hasRoomForPreparedDocuments() {
    return heap.preparedDocuments.getUsedBytes() < heap.preparedDocuments.getMaxBytes();
  }

  /** Returns the size at which a growing chunk is frozen, because of the node's other ones. */
  long getGrowingShareBytes() {
    if (heap.growingChunks.getUsedBytes() <= heap.growingChunks.getGuaranteedBytes()) {
      return Long.MAX_VALUE;
    }
    long limitBytes = computeLimitBesideLargeWrites(heap.growingChunks);
    return heap.growingChunks.getUsedBytes() <= limitBytes
        ? Long.MAX_VALUE
        : limitBytes / Math.max(1, growingChunkCount.get());
  }

  /** Returns the heap of all columns and segments at which leaders refuse to add documents. */
  public long getColumnLimitBytes() {
    return heap.getColumnLimitBytes();
  }

  /** Returns whether columns and segments have reached {@code ratio} times their limit. */
  public boolean hasReachedColumnLimit(double ratio) {
    return (double) getLimitedColumnBytes() >= ratio * (double) getColumnLimitBytes();
  }

  /** Returns the heap that counts against the column limit. */
  public long getLimitedColumnBytes() {
    long widenedBytes = getColumnBytes() + wideningBytes.get();
    return Math.max(getColumnBytes(), widenedBytes * 100 / HeapAccounts.MAX_WIDENED_COLUMN_PERCENT);
  }

  public boolean isTombstoneLimitReached() {
    return hasReachedColumnLimit(MAX_TOMBSTONE_COLUMN_RATIO);
  }

  /** Returns whether the columns are further past their limit than refusals let them grow. */
  public boolean isColumnLimitOverrun() {
    return !hasRoomForColumns(0, COLUMN_OVERRUN_RATIO * (double) maxColumnLimitBytes);
  }

  /**
   * Returns whether a replica that adds documents must first finish its merges. No refusal slows a
   * replay, and a segment of a few documents takes far more heap than their values.
   */
  public boolean isMergeRequired() {
    return !hasRoomForColumns(0, MAX_IMPORT_COLUMN_RATIO * (double) maxColumnLimitBytes);
  }

  /** Returns whether the indexes that searches have built fit beside the columns. */
  boolean hasRoomForColumnIndexes() {
    return getColumnBytes() + columnIndexBytes.get() <= getColumnLimitBytes();
  }

  /**
   * Returns the most heap that the rewrite of one segment may take, if no other large merge runs.
   */
  public long getMaxRewriteBytes() {
    return (long) (MAX_STORED_SHARE * (double) usableBytes)
        - getColumnBytes()
        - heap.backlog.getUsedBytes()
        - heap.removedLeaves.getUsedBytes()
        - heap.growingChunks.getUsedBytes()
        - heap.definitions.getUsedBytes();
  }

  /**
   * Returns an account that holds {@code byteCount} for the columns of a new import, or throws a
   * 413.
   */
  public synchronized Account reserveImportedColumns(long byteCount) {
    if (!hasRoomForColumns(byteCount, MAX_IMPORT_COLUMN_RATIO * (double) getColumnLimitBytes())) {
      throw createHeapError(getColumnBytes() + byteCount);
    }
    return reserveColumns(byteCount);
  }

  /**
   * Like {@link #reserveImportedColumns} with a higher limit, for a {@code directory} that a
   * replica needs.
   */
  public synchronized Account reserveStoredColumns(Path directory, long byteCount) {
    if (!hasRoomForColumns(byteCount, MAX_STORED_SHARE * (double) usableBytes)) {
      refusedBytesByDirectory.put(directory, byteCount);
      throw createHeapError(
          getColumnBytes()
              + refusedBytesByDirectory.asMap().values().stream().mapToLong(Long::longValue).sum());
    }
    refusedBytesByDirectory.invalidate(directory);
    return reserveColumns(byteCount);
  }

  /**
   * Like {@link #reserveStoredColumns}, for a peer's checkpoint that replaces {@code
   * replacedBytes}. The result stays well under the limit of {@link #checkRoomForReplay}, so that
   * the node can restart.
   */
  public synchronized Account reserveCopiedColumns(
      Path directory, long byteCount, long replacedBytes) {
    double maxBytes =
        (COLUMN_OVERRUN_RATIO * (double) maxColumnLimitBytes
                + MAX_REPLAYED_SHARE * (double) usableBytes)
            / 2;
    if (byteCount > replacedBytes && !hasRoomForColumns(byteCount - replacedBytes, maxBytes)) {
      throw createHeapError(getColumnBytes() + byteCount - replacedBytes);
    }
    return reserveStoredColumns(directory, byteCount);
  }

  /**
   * Throws if a replica that adds more documents would exhaust the heap. Only a replay gets that
   * far.
   */
  public void checkRoomForReplay() {
    if (!hasRoomForColumns(0, MAX_REPLAYED_SHARE * (double) usableBytes)) {
      throw new IllegalStateException(
          "cannot apply the rest of the log: " + createHeapError(getColumnBytes()).getMessage());
    }
  }

  private synchronized void addMappingUsers(Mapping mapping, int addedCount) {
    int oldCount = userCountsByMapping.getOrDefault(mapping, 0);
    int newCount = oldCount + addedCount;
    userCountsByMapping.compute(mapping, (_, _) -> newCount == 0 ? null : newCount);
    heap.columns.addBytes(
        (Integer.signum(newCount) - Integer.signum(oldCount))
            * BYTES_PER_MAPPED_FIELD
            * mapping.getFields().size());
  }

  private Account reserveColumns(long byteCount) {
    Account account = new Account();
    account.setColumnBytes(byteCount, 0);
    return account;
  }

  private boolean hasRoomForColumns(long byteCount, double maxBytes) {
    return (double) (getColumnBytes() + byteCount) <= maxBytes;
  }

  private KavraException createHeapError(long columnBytes) {
    return ErrorType.TOO_LARGE.createException(
        "the numeric, date and boolean columns of this node's replicas need %d MiB, which exceeds their limit of %d MiB on a heap of %d MiB; the node needs a heap of at least %d MiB",
        toMebibytes(columnBytes),
        toMebibytes(getColumnLimitBytes()),
        toMebibytes(heapBytes),
        toMebibytes(estimateRequiredHeapBytes(columnBytes)));
  }

  /** A limit that ZGC or other stored data has lowered grows at least in proportion to the heap. */
  private long estimateRequiredHeapBytes(long columnBytes) {
    long limitBytes = getColumnLimitBytes();
    return limitBytes < maxColumnLimitBytes
        ? (long) Math.ceil((double) heapBytes * (double) columnBytes / (double) limitBytes)
        : 2 * columnBytes + HeapAccounts.WRITING_BASE_BYTES / 2 * 3;
  }

  private static long toMebibytes(long byteCount) {
    return Math.ceilDiv(byteCount, 1 << 20);
  }

  /** Large writes that exceed the heap beside the engines take from them, so that writers flush. */
  private long computeLimitBesideLargeWrites(HeapAccount account) {
    long spareBytes = Math.max(heapBytes / 16, writableBytes - heap.engines.getMaxBytes());
    return account.computeLimitBytes(Math.max(0, heap.getReservedBytes() - spareBytes));
  }

  private long getColumnBytes() {
    return heap.columns.getUsedBytes() + bufferedColumnBytes.get() - columnIndexBytes.get();
  }

  /** One owner's part of the node's totals. Not thread-safe. */
  public final class Account implements AutoCloseable {
    private long ownBacklogBytes;
    private long ownGrowingBytes;
    private long ownUndoBytes;
    private long ownColumnIndexBytes;
    private long ownWideningBytes;
    private long ownSegmentBytes;
    private long ownBufferedColumnBytes;
    private long ownMetadataBytes;
    private long ownPledgedBytes;
    private boolean isFlushFailing;
    private @Nullable Mapping ownMapping;

    private Account() {}

    public void setBacklogBytes(long byteCount) {
      ownBacklogBytes = replacePart(heap.backlog::addBytes, ownBacklogBytes, byteCount);
    }

    /** Sets the overwritten values that open snapshots keep, which are this account's backlog. */
    public void setUndoBytes(long byteCount) {
      ownUndoBytes = replacePart(undoBytes::addAndGet, ownUndoBytes, byteCount);
      setBacklogBytes(byteCount);
    }

    /** Sets the part of a growing chunk that is not backlog, or 0 if there is no such chunk. */
    void setGrowingBytes(long byteCount) {
      if (Long.signum(byteCount) != Long.signum(ownGrowingBytes)) {
        growingChunkCount.addAndGet(byteCount > 0 ? 1 : -1);
      }
      ownGrowingBytes = replacePart(heap.growingChunks::addBytes, ownGrowingBytes, byteCount);
    }

    /** Sets the heap of segments with their columns, and that of the columns of buffer chunks. */
    public void setColumnBytes(long segmentByteCount, long bufferedByteCount) {
      ownSegmentBytes = replacePart(heap.columns::addBytes, ownSegmentBytes, segmentByteCount);
      ownBufferedColumnBytes =
          replacePart(bufferedColumnBytes::addAndGet, ownBufferedColumnBytes, bufferedByteCount);
      updatePledge();
    }

    /** Counts {@code mapping} with the node's segments, unless another account does. */
    public void setMapping(@Nullable Mapping mapping) {
      if (mapping == ownMapping) {
        return;
      }
      if (mapping != null) {
        addMappingUsers(mapping, 1);
      }
      if (ownMapping != null) {
        addMappingUsers(ownMapping, -1);
      }
      ownMapping = mapping;
    }

    /** Sets the part of the columns' heap that their indexes take, which can be dropped. */
    public void setColumnIndexBytes(long byteCount) {
      ownColumnIndexBytes =
          replacePart(columnIndexBytes::addAndGet, ownColumnIndexBytes, byteCount);
      updatePledge();
    }

    /** Sets the heap that updates in place could add to the columns. */
    public void setWideningBytes(long byteCount) {
      ownWideningBytes = replacePart(wideningBytes::addAndGet, ownWideningBytes, byteCount);
      updatePledge();
    }

    /** Sets the heap of a shard's sessions and moves. */
    public void setMetadataBytes(long byteCount) {
      metadataOwnerCount.addAndGet(Long.signum(byteCount) - Long.signum(ownMetadataBytes));
      ownMetadataBytes = replacePart(heap.sessions::addBytes, ownMetadataBytes, byteCount);
    }

    public void setFlushFailing(boolean isFailing) {
      if (isFailing != isFlushFailing) {
        failingEngineCount.addAndGet(isFailing ? 1 : -1);
        isFlushFailing = isFailing;
      }
    }

    @Override
    public void close() {
      setUndoBytes(0);
      setGrowingBytes(0);
      setColumnBytes(0, 0);
      setColumnIndexBytes(0);
      setWideningBytes(0);
      setMetadataBytes(0);
      setFlushFailing(false);
      setMapping(null);
    }

    private void updatePledge() {
      ownPledgedBytes =
          replacePart(
              heap.columns::addPledgedBytes,
              ownPledgedBytes,
              ownBufferedColumnBytes + ownWideningBytes - ownColumnIndexBytes);
    }

    private static long replacePart(LongConsumer total, long oldBytes, long newBytes) {
      if (newBytes != oldBytes) {
        total.accept(newBytes - oldBytes);
      }
      return newBytes;
    }
  }
}
