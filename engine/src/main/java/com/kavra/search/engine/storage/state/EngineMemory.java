package com.kavra.search.engine.storage.state;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.kavra.search.engine.leaf.FileWriteMonitor;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.scheduler.memory.HeapReservation;
import com.kavra.search.scheduler.memory.SharedHeap;
import java.nio.file.Path;
import java.time.Duration;
import java.util.IdentityHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The heap that the engines of a node hold, and its limits. Write buffers, segments and merges
 * share one pool, so the limits of the buffer and of merges fall as segments grow. None of these
 * numbers decides the outcome of a write, except through a flag that a leader puts into a log
 * entry. See journal/memory-limits.md. Thread-safe.
 */
public final class EngineMemory {
  /** What a node needs to start and to answer small searches. */
  private static final long BASE_HEAP_BYTES = 64 << 20;

  /** What it needs while it writes, with cached log entries and the scratch arrays of flushes. */
  private static final long WRITING_BASE_HEAP_BYTES = 96 << 20;

  /** Leaves room for the writes that were in flight when a node reached the column limit. */
  private static final double MAX_IMPORT_COLUMN_RATIO = 1.2;

  /** Deletes of unknown ids continue past the column limit, and each adds a tombstone. */
  private static final double MAX_TOMBSTONE_COLUMN_RATIO = 1.25;

  /** Updates in place are never refused, and one may take a column from 4 to 8 bytes a document. */
  private static final double MAX_WIDENED_COLUMN_RATIO = 1.3;

  private static final double COLUMN_OVERRUN_RATIO = 1.5;

  /** Leaves room for searches and deletes. */
  private static final double MAX_STORED_SHARE = 0.9;

  /** Also leaves room for the write buffer of a replay. */
  private static final double MAX_REPLAYED_SHARE = 0.75;

  private static final long BYTES_PER_MAPPED_FIELD = 350;
  private static final long HEAP_BYTES_PER_PREPARED_BYTE = 4;

  private final EngineSettings settings;
  private final long heapBytes;
  private final long usableBytes;
  private final long columnLimitBytes;

  /**
   * What the pool and large writes may take together. The rest is for searches and the collector.
   */
  private final long writableBytes;

  private final long poolBytes;
  private final MergeBudget mergeBudget;
  private final AtomicLong backlogBytes = new AtomicLong();
  private final AtomicLong growingBytes = new AtomicLong();
  private final AtomicInteger growingChunkCount = new AtomicInteger();
  private final AtomicLong segmentBytes = new AtomicLong();
  private final AtomicLong bufferedColumnBytes = new AtomicLong();
  private final AtomicLong removedLeafBytes = new AtomicLong();
  private final AtomicLong columnIndexBytes = new AtomicLong();
  private final AtomicLong wideningBytes = new AtomicLong();
  private final AtomicLong undoBytes = new AtomicLong();
  private final AtomicLong preparedBytes = new AtomicLong();
  private final AtomicLong metadataBytes = new AtomicLong();
  private final AtomicInteger metadataOwnerCount = new AtomicInteger();
  private final AtomicInteger failingEngineCount = new AtomicInteger();
  private volatile long definitionBytes;

  /** The columns of the directories that could not be opened. Their owners retry within seconds. */
  private final Cache<Path, Long> refusedBytesByDirectory =
      Caffeine.newBuilder().executor(Runnable::run).expireAfterWrite(Duration.ofMinutes(1)).build();

  /** Shards with equal mappings share one instance. */
  @GuardedBy("this")
  private final IdentityHashMap<Mapping, Integer> userCountsByMapping = new IdentityHashMap<>();

  public EngineMemory(EngineSettings settings, long heapBytes) {
    this.settings = settings;
    this.heapBytes = heapBytes;
    usableBytes = Math.max(heapBytes / 2, heapBytes - BASE_HEAP_BYTES);
    writableBytes = computeWritableBytes(heapBytes);
    // A third of the heap stays for requests, the search cache and one large document.
    long defaultPoolBytes = Math.max(heapBytes / 4, heapBytes / 3 * 2 - WRITING_BASE_HEAP_BYTES);
    poolBytes = defaultPoolBytes + Math.max(0, settings.bufferLimitBytes() - heapBytes / 3);
    columnLimitBytes = defaultPoolBytes / 4 * 3;
    mergeBudget = new MergeBudget(this::getMergeLimitBytes);
  }

  /** Returns the {@link #getFreeHeapBytes} of a node without data. */
  public static long computeWritableBytes(long heapBytes) {
    return Math.max(heapBytes / 5 * 2, heapBytes / 6 * 5 - WRITING_BASE_HEAP_BYTES);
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
    return backlogBytes.get();
  }

  /**
   * Returns the heap of all buffer chunks and columns, which is more than the next checkpoints will
   * write.
   */
  public long getUnflushedBytes() {
    return Math.max(0, backlogBytes.get() - undoBytes.get())
        + growingBytes.get()
        + getColumnBytes()
        - bufferedColumnBytes.get();
  }

  /**
   * Returns the size past which a shard must free sessions or moves, because of the node's other
   * ones.
   */
  public long getMetadataShareBytes() {
    long limitBytes =
        Math.clamp(poolBytes - segmentBytes.get() - heapBytes / 8, heapBytes / 16, heapBytes / 4);
    return metadataBytes.get() <= limitBytes
        ? Long.MAX_VALUE
        : limitBytes / Math.max(1, metadataOwnerCount.get());
  }

  /** Returns the current limit of {@link #getBacklogBytes}. */
  public long getBufferLimitBytes() {
    return computeBufferLimitBytes(poolBytes);
  }

  private long computeBufferLimitBytes(long currentPoolBytes) {
    long freeBytes = currentPoolBytes - getUsedBytes() + backlogBytes.get();
    return clampLimitBytes(
        freeBytes,
        backlogBytes.get(),
        settings.bufferLimitBytes() / 4,
        settings.bufferLimitBytes());
  }

  /** Returns the heap that the engines and the other holders leave for a log entry. */
  public long getFreeHeapBytes() {
    return Math.max(
        heapBytes / 16,
        Math.min(writableBytes - getUsedBytes(), HeapReservation.getBytesForLogEntry()));
  }

  /** Returns the heap of the pool and of the documents that are analysed ahead. */
  public long getTotalBytes() {
    return getUsedBytes() + HEAP_BYTES_PER_PREPARED_BYTE * preparedBytes.get();
  }

  public boolean isBufferFull() {
    return getBacklogBytes() >= getBufferLimitBytes();
  }

  /** Returns whether the backlog is a chunk past its limit, or in the way of large writes. */
  public boolean isFlushRequired() {
    return getBacklogBytes() - settings.chunkBytes() > computeBufferLimitBytes(computePoolBytes());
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

  /** Counts leaves that no engine has any more, but a snapshot or a background task still does. */
  void addRemovedLeafBytes(long byteCount) {
    removedLeafBytes.addAndGet(byteCount);
  }

  /** Counts the indexing bytes of documents that are analysed ahead of their writers. */
  public void addPreparedBytes(long byteCount) {
    preparedBytes.addAndGet(byteCount);
  }

  public boolean hasRoomForPreparedDocuments() {
    return preparedBytes.get() < heapBytes / 128;
  }

  /** Returns the size at which a growing chunk is frozen, because of the node's other ones. */
  long getGrowingShareBytes() {
    long limitBytes =
        clampLimitBytes(
            computePoolBytes() - getUsedBytes() + growingBytes.get(),
            growingBytes.get(),
            heapBytes / 24,
            heapBytes / 8);
    return growingBytes.get() <= limitBytes
        ? Long.MAX_VALUE
        : limitBytes / Math.max(1, growingChunkCount.get());
  }

  /** Returns the heap of all columns and segments at which leaders refuse to add documents. */
  public long getColumnLimitBytes() {
    return columnLimitBytes;
  }

  /** Returns whether columns and segments have reached {@code ratio} times their limit. */
  public boolean hasReachedColumnLimit(double ratio) {
    return (double) getLimitedColumnBytes() >= ratio * (double) columnLimitBytes;
  }

  /** Returns the heap that counts against the column limit. */
  public long getLimitedColumnBytes() {
    double widenedBytes = (double) (getColumnBytes() + wideningBytes.get());
    return Math.max(getColumnBytes(), (long) (widenedBytes / MAX_WIDENED_COLUMN_RATIO));
  }

  public boolean isTombstoneLimitReached() {
    return hasReachedColumnLimit(MAX_TOMBSTONE_COLUMN_RATIO);
  }

  /** Returns whether the columns are further past their limit than refusals let them grow. */
  public boolean isColumnLimitOverrun() {
    return !hasRoomForColumns(0, COLUMN_OVERRUN_RATIO * (double) columnLimitBytes);
  }

  /** Returns whether the indexes that searches have built fit beside the columns. */
  boolean hasRoomForColumnIndexes() {
    return getColumnBytes() + columnIndexBytes.get() <= columnLimitBytes;
  }

  /**
   * Returns the most heap that the rewrite of one segment may take, if no other large merge runs.
   */
  public long getMaxRewriteBytes() {
    return (long) (MAX_STORED_SHARE * (double) usableBytes)
        - getColumnBytes()
        - backlogBytes.get()
        - removedLeafBytes.get()
        - growingBytes.get()
        - definitionBytes;
  }

  /** Sets the heap of the cluster's index definitions, which no rewrite may count on. */
  public void setDefinitionBytes(long byteCount) {
    definitionBytes = byteCount;
  }

  /**
   * Returns an account that holds {@code byteCount} for the columns of a new import, or throws a
   * 413.
   */
  public synchronized Account reserveImportedColumns(long byteCount) {
    if (!hasRoomForColumns(byteCount, MAX_IMPORT_COLUMN_RATIO * (double) columnLimitBytes)) {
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
        (COLUMN_OVERRUN_RATIO * (double) columnLimitBytes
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
    segmentBytes.addAndGet(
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
        toMebibytes(2 * columnBytes + WRITING_BASE_HEAP_BYTES / 2 * 3));
  }

  private static long toMebibytes(long byteCount) {
    return Math.ceilDiv(byteCount, 1 << 20);
  }

  /** Large writes that exceed the heap beside the pool shrink it, so that writers flush. */
  private long computePoolBytes() {
    long spareBytes = Math.max(heapBytes / 16, writableBytes - poolBytes);
    return poolBytes - Math.max(0, HeapReservation.getReservedBytes() - spareBytes);
  }

  /** A minimum exceeds the pool, so it holds only while the {@link SharedHeap} has room. */
  private static long clampLimitBytes(long freeBytes, long ownBytes, long minBytes, long maxBytes) {
    return freeBytes >= minBytes
        ? Math.min(freeBytes, maxBytes)
        : Math.max(freeBytes, SharedHeap.PROCESS.computeLimitBytes(minBytes, ownBytes));
  }

  private long getUsedBytes() {
    return segmentBytes.get()
        + growingBytes.get()
        + backlogBytes.get()
        + removedLeafBytes.get()
        + metadataBytes.get()
        + mergeBudget.getReservedHeapBytes();
  }

  private long getColumnBytes() {
    return segmentBytes.get() + bufferedColumnBytes.get() - columnIndexBytes.get();
  }

  private long getMergeLimitBytes() {
    return clampLimitBytes(
        computePoolBytes() - getUsedBytes() + mergeBudget.getReservedHeapBytes(),
        mergeBudget.getReservedHeapBytes(),
        heapBytes / 16,
        heapBytes / 3);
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
    private boolean isFlushFailing;
    private @Nullable Mapping ownMapping;

    private Account() {}

    public void setBacklogBytes(long byteCount) {
      ownBacklogBytes = replacePart(backlogBytes, ownBacklogBytes, byteCount);
    }

    /** Sets the overwritten values that open snapshots keep, which are this account's backlog. */
    public void setUndoBytes(long byteCount) {
      ownUndoBytes = replacePart(undoBytes, ownUndoBytes, byteCount);
      setBacklogBytes(byteCount);
    }

    /** Sets the part of a growing chunk that is not backlog, or 0 if there is no such chunk. */
    void setGrowingBytes(long byteCount) {
      if (Long.signum(byteCount) != Long.signum(ownGrowingBytes)) {
        growingChunkCount.addAndGet(byteCount > 0 ? 1 : -1);
      }
      ownGrowingBytes = replacePart(growingBytes, ownGrowingBytes, byteCount);
    }

    /** Sets the heap of segments with their columns, and that of the columns of buffer chunks. */
    public void setColumnBytes(long segmentByteCount, long bufferedByteCount) {
      ownSegmentBytes = replacePart(segmentBytes, ownSegmentBytes, segmentByteCount);
      ownBufferedColumnBytes =
          replacePart(bufferedColumnBytes, ownBufferedColumnBytes, bufferedByteCount);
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
      ownColumnIndexBytes = replacePart(columnIndexBytes, ownColumnIndexBytes, byteCount);
    }

    /** Sets the heap that updates in place could add to the columns. */
    public void setWideningBytes(long byteCount) {
      ownWideningBytes = replacePart(wideningBytes, ownWideningBytes, byteCount);
    }

    /** Sets the heap of a shard's sessions and moves. */
    public void setMetadataBytes(long byteCount) {
      metadataOwnerCount.addAndGet(Long.signum(byteCount) - Long.signum(ownMetadataBytes));
      ownMetadataBytes = replacePart(metadataBytes, ownMetadataBytes, byteCount);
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

    private static long replacePart(AtomicLong total, long oldBytes, long newBytes) {
      if (newBytes != oldBytes) {
        total.addAndGet(newBytes - oldBytes);
      }
      return newBytes;
    }
  }
}
