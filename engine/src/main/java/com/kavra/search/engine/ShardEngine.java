package com.kavra.search.engine;

import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.mapping.IndexSchema;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One replica's documents, versions, tombstones and {@code _seq_no} counters, by partition.
 *
 * <p>Confined to the shard's writer thread unless a method says otherwise, and no method blocks on
 * file I/O unless the write buffer is far past its limit. Outcomes depend only on the sequence of
 * calls, never on when flushes and merges ran, so replicas agree. Futures complete on a background
 * thread.
 */
public interface ShardEngine extends AutoCloseable {
  /**
   * The ids for one call of {@link #loadSources}: about the concurrent reads that saturate an SSD.
   */
  int SOURCE_BATCH_SIZE = 64;

  /** Uses {@code schema}, an extension of the current one, for later writes. */
  void setSchema(IndexSchema schema);

  /**
   * Returns the sequence through which {@code operations} are applied. The caller closes it.
   *
   * @param timestampMillis the log entry's time, which a tombstone keeps
   */
  WriteSequence startWrites(
      List<WriteOperation> operations, long timestampMillis, WriteBudget budget);

  /** Removes the tombstones of {@code partitions} that were written before {@code limitMillis}. */
  void expireTombstones(Predicate<PartitionId> partitions, long limitMillis);

  /**
   * Removes the tombstones whose {@code _seq_no} is below the limit of their partition, except
   * those of deletes with an external version from {@code retainedSinceMillis} on.
   */
  void expireTombstonesBelow(Map<PartitionId, Long> sequenceNumberLimits, long retainedSinceMillis);

  /**
   * Returns a snapshot of every write so far, with one reference that the caller releases.
   *
   * @throws java.io.UncheckedIOException if a file was found to be damaged while in use
   */
  EngineSnapshot createSnapshot();

  /**
   * Continues to verify the files, and starts the flushes and merges that time has made due. Called
   * about once a second.
   *
   * @param nowNanos the value of {@link System#nanoTime}
   * @throws java.io.UncheckedIOException if a file was found to be damaged
   */
  default void runPeriodicChecks(long nowNanos) {}

  PartitionStatistics getPartitionStatistics(PartitionId partition);

  /** Returns the resource use as of the last snapshot. Thread-safe. */
  EngineStatistics getStatistics();

  /**
   * Returns the heap of this engine that counts against the column limit, its buffer included.
   * Thread-safe.
   */
  default long getLimitedColumnBytes() {
    return getStatistics().columnBytes();
  }

  /**
   * Returns whether the write buffer is at its memory limit. Writes are still applied: it is for
   * the leader to refuse those that are not {@link WriteOperation#isColumnUpdate}. Thread-safe.
   */
  boolean isBufferFull();

  /** Returns whether the write buffer is full while flushes fail or hang. Thread-safe. */
  default boolean isFlushStalled() {
    return false;
  }

  /** Returns whether the write buffer is further past its limit than refusals let it grow. */
  default boolean isBufferOverrun() {
    return false;
  }

  /**
   * Returns the node's limit on the heap of columns if that is reached, or else 0. It is for the
   * leader to refuse new documents, with {@link WriteBudget.HeapState}.
   */
  default long getReachedColumnLimitBytes() {
    return 0;
  }

  /**
   * Returns whether the node's columns are so far past their limit that no tombstone of an unknown
   * id fits.
   */
  default boolean isTombstoneLimitReached() {
    return false;
  }

  /** Returns the size of the write buffers and columns of all of the node's engines. */
  default long getNodeUnflushedBytes() {
    return 0;
  }

  /**
   * Returns the free disk space that the node's engines are using to merge, to export, or to free
   * dropped partitions. Thread-safe.
   */
  default long getNodeReclaimingBytes() {
    return 0;
  }

  /** Asks all of the node's engines to free the disk space of dropped partitions. Thread-safe. */
  default void requestNodeDiskSpace() {}

  /**
   * Returns whether {@link EngineSnapshot#loadDocuments} is likely to read anything. Thread-safe.
   */
  default boolean hasUncachedSources() {
    return false;
  }

  /** Counts the heap of the shard's sessions and moves against the node's limit. */
  default void setMetadataBytes(long byteCount) {}

  /**
   * While the shard is suspended, its buffer does not count towards the limit that refuses the
   * writes of other indices.
   */
  default void setSuspended(boolean isSuspended) {}

  /**
   * Returns this shard's share of that limit, or {@code Long.MAX_VALUE} while the node is below it.
   */
  default long getMetadataShareBytes() {
    return Long.MAX_VALUE;
  }

  /** Returns the heap that the node's engines leave for requests and log entries. */
  default long getFreeHeapBytes() {
    return Long.MAX_VALUE;
  }

  /** Returns whether the columns are further past their limit than refusals let them grow. */
  default boolean isColumnLimitOverrun() {
    return false;
  }

  /**
   * Captures the current content, and writes it with {@code state} to {@code directory}, which is
   * created and must be empty. When the future completes, the directory holds only regular files,
   * which are durable and never change. The caller owns it: it may be renamed, copied or deleted.
   */
  CompletableFuture<Void> writeCheckpoint(Path directory, byte[] state);

  /** Returns whether the last checkpoint keeps much disk space in segments that were replaced. */
  default boolean retainsObsoleteFiles() {
    return false;
  }

  /** Returns whether a checkpoint would store a write buffer that is due for a flush. */
  default boolean isCheckpointCostly() {
    return false;
  }

  /** Returns whether documents arrive fast while next to no searches run. */
  default boolean isBulkLoading() {
    return false;
  }

  /**
   * Like {@link #writeCheckpoint}, for each of some partitions. They share one pass over the data,
   * and those with the same directory share their files.
   */
  CompletableFuture<Void> exportPartitions(Map<PartitionId, Path> directories);

  /** Like {@link #exportPartitions}, but fails if the files would make the node refuse writes. */
  default CompletableFuture<Void> exportLeavingReserve(Map<PartitionId, Path> directories) {
    return exportPartitions(directories);
  }

  /**
   * Exports the current documents of some partitions with their counters at {@code
   * nextSequenceNumbers}, so that the changes from those numbers on can be applied to them again.
   */
  CompletableFuture<Void> exportForReplay(
      Map<PartitionId, Long> nextSequenceNumbers, Path directory);

  /**
   * Captures the current content, and computes its digest in the background. Cancelling the future
   * stops that. It fails if the values that are overwritten meanwhile take too much memory.
   */
  CompletableFuture<ContentDigest> computeDigest();

  /** Makes the next periodic checks verify every file, because one may be damaged. */
  default void requestVerification() {}

  /**
   * Verifies and loads an export or a checkpoint in the background, leaving {@code directory}
   * intact.
   */
  CompletableFuture<PreparedImport> prepareImport(Path directory);

  /**
   * Like {@link #prepareImport} for an import that no log needs yet, which fails unless it leaves
   * room for writes.
   */
  default CompletableFuture<PreparedImport> prepareNewImport(Path directory) {
    return prepareImport(directory);
  }

  /** Adds an import that this engine prepared, replacing any content of its partitions. */
  void attachPartition(PreparedImport preparedImport);

  /** Returns the late fields that an export of {@code partition} would have now. */
  UnindexedFieldState getExportedUnindexedFieldState(PartitionId partition);

  /**
   * Replaces the late fields of a partition that was just attached with those of another export.
   */
  void setExportedUnindexedFieldState(
      PartitionId partition, UnindexedFieldState unindexedFieldState);

  /**
   * Names the partitions that are moving away, in groups that leave together. The engine prepares
   * the statistics of the reads that will exclude them. It keeps {@code groups}, which is
   * immutable.
   */
  default void setOutgoingGroups(List<List<PartitionId>> groups) {}

  /** Says whether reads exclude partitions that await their cutover, for which merges then wait. */
  default void setHasHiddenPartitions(boolean hasHiddenPartitions) {}

  /** Returns whether a merge that slows searches for minutes runs or waits. */
  default LargeMergeState getLargeMergeState() {
    return LargeMergeState.NONE;
  }

  /** Decides whether such merges start while the engine serves searches. Initially they do. */
  default void setLargeMergesPermitted(boolean isPermitted) {}

  /** Removes the documents, tombstones and counters of {@code partitions}. */
  void dropPartitions(Set<PartitionId> partitions);

  default void dropPartition(PartitionId partition) {
    dropPartitions(Set.of(partition));
  }

  /** Removes the documents and tombstones with {@code ids}, without leaving tombstones. */
  void removeIds(PartitionId partition, List<String> ids);

  /** Returns a cursor over the current ids of {@code partition}. The caller closes it. */
  IdCursor openIdCursor(PartitionId partition);

  /** Like {@link #openIdCursor}, but may omit the ids of live documents. */
  default IdCursor openTombstoneCursor(PartitionId partition) {
    return openIdCursor(partition);
  }

  /** Returns the document or tombstone with {@code id}, or null if the partition has neither. */
  @Nullable DocumentState getDocumentState(PartitionId partition, String id);

  /** Returns whether {@code id} has a value in a field that was mapped after it was analysed. */
  boolean hasUnindexedField(PartitionId partition, String id);

  /**
   * Reads the sources of {@code ids} that are not in memory from the disk together, and waits for
   * them.
   */
  default void loadSources(List<String> ids) {}

  /**
   * Stores {@code state} as it is, and advances the partition's counter past its sequence number.
   *
   * @param entryVersion that of the log entry which holds {@code state}
   */
  void putDocumentState(PartitionId partition, DocumentState state, FeatureVersion entryVersion);

  /** Returns the {@code _seq_no} that the next change to {@code partition} gets. */
  long getNextSequenceNumber(PartitionId partition);

  /** Returns the current value of {@link EngineSnapshot#getTextChangeCount}. */
  long getTextChangeCount();

  /** Raises the next {@code _seq_no} of {@code partition} to at least {@code sequenceNumber}. */
  void advanceSequenceNumber(PartitionId partition, long sequenceNumber);

  /** Cancels background work. Files are closed when the last snapshot is released. */
  @Override
  void close();
}
