package com.kavra.search.engine.storage.state;

import static com.kavra.search.engine.column.VersionedArray.LATEST;

import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.IdHashIndex;
import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.buffer.BufferChunk;
import com.kavra.search.engine.column.DocumentStatus;
import com.kavra.search.engine.column.LeafColumns;
import com.kavra.search.engine.leaf.DocumentKey;
import com.kavra.search.engine.leaf.LeafContent;
import com.kavra.search.engine.leaf.ReadBatch;
import com.kavra.search.engine.leaf.ReferenceCount;
import com.kavra.search.engine.parallel.StepRunner;
import com.kavra.search.model.PartitionId;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.apache.lucene.util.IORunnable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A buffer chunk or a segment, with its columns. Its files are deleted when the engine, the last
 * snapshot and the last background task have released it.
 *
 * <p>The content, the columns and the reference count are thread-safe to read. The rest belongs to
 * the writer thread.
 */
public final class OpenLeaf {
  private static final Logger LOGGER = LoggerFactory.getLogger(OpenLeaf.class);

  private final LeafContent content;
  private final LeafColumns columns;
  private final ColumnsCheckpointer columnsCheckpointer;

  private final ReferenceCount references;

  /** Counts this leaf and those that {@link #withColumns} shares its content with. */
  private final SharedContent sharedContent;

  private final Executor closeExecutor;
  private final CloseableScope cacheScope = new CloseableScope(this::tryRunRetained);

  /** Ends at the freeze, so that a backlog does not keep what was cached for its growing chunks. */
  private final CloseableScope growingCacheScope = new CloseableScope();

  /** A superset of the partitions that have a document or tombstone here. */
  private final IntSet partitionOrdinals;

  /** The same ordinals. Snapshots share its array, so it is only appended to or replaced. */
  private IntArrayList ordinalList;

  private @Nullable Set<PartitionId> cachedPartitions;

  private volatile EngineSnapshot.@Nullable RemovedLeaf removal;
  private volatile Runnable closeListener = () -> {};
  private long frozenNanos = System.nanoTime();
  private long verifiedNanos = System.nanoTime();
  private boolean isVerificationRequested;
  private long searchCount;

  /** Initially true, because the files of a loaded segment do not show why a document is dead. */
  private boolean mayHoldDroppedPartition = true;

  private long triedCooccurrenceBytes;
  private boolean isImported;

  /** Not null while a flush or merge copies this leaf. */
  private @Nullable ChangedDocuments changedDocuments;

  /**
   * What a leaf shares with its successors: the content, and the columns that none has replaced.
   */
  private static final class SharedContent {
    final ReferenceCount references;

    /** Set when the engine removes the last successor. */
    volatile EngineSnapshot.@Nullable RemovedLeaf removal;

    volatile Runnable releaseListener = () -> {};

    SharedContent(LeafContent content) {
      references =
          new ReferenceCount(
              () -> {
                releaseListener.run();
                deleteFiles(content::delete);
              });
    }
  }

  public OpenLeaf(
      LeafContent content, LeafColumns columns, IntSet partitionOrdinals, Executor closeExecutor) {
    this(content, new SharedContent(content), columns, partitionOrdinals, closeExecutor);
  }

  private OpenLeaf(
      LeafContent content,
      SharedContent sharedContent,
      LeafColumns columns,
      IntSet partitionOrdinals,
      Executor closeExecutor) {
    this.content = content;
    this.sharedContent = sharedContent;

    this.columns = columns;
    this.columnsCheckpointer = new ColumnsCheckpointer(content, columns);
    this.partitionOrdinals = new IntOpenHashSet(partitionOrdinals);
    this.ordinalList = new IntArrayList(partitionOrdinals);
    this.closeExecutor = closeExecutor;
    this.references = new ReferenceCount(() -> runInBackground(this::close));
  }

  /** Returns a leaf to replace this one, which must no longer grow. It has its own caches. */
  OpenLeaf withColumns(LeafColumns newColumns) {
    sharedContent.references.retain();
    OpenLeaf successor =
        new OpenLeaf(content, sharedContent, newColumns, partitionOrdinals, closeExecutor);
    successor.copyStateFrom(this);
    return successor;
  }

  /**
   * Prepares this unpublished leaf to replace {@code predecessor}, which has the same documents.
   */
  public void copyStateFrom(OpenLeaf predecessor) {
    predecessor.partitionOrdinals.forEach(this::addPartition);
    frozenNanos = predecessor.frozenNanos;
    verifiedNanos = predecessor.verifiedNanos;
    isVerificationRequested = predecessor.isVerificationRequested;
    mayHoldDroppedPartition = predecessor.mayHoldDroppedPartition;
    triedCooccurrenceBytes = predecessor.triedCooccurrenceBytes;
    isImported = predecessor.isImported;
  }

  public LeafContent getContent() {
    return content;
  }

  public ColumnsCheckpointer getColumnsCheckpointer() {
    return columnsCheckpointer;
  }

  public LeafColumns getColumns() {
    return columns;
  }

  /** Returns the document or tombstone with {@code key} in an accepted partition. Thread-safe. */
  public @Nullable CurrentDocument findCurrent(DocumentKey key, IntPredicate partitionFilter) {
    int document =
        content.findDocument(
            key,
            Integer.MAX_VALUE,
            candidate ->
                columns.getStatus(candidate, LATEST) != DocumentStatus.DEAD
                    && partitionFilter.test(content.getPartitionOrdinal(candidate)));
    return document == LeafContent.NOT_FOUND ? null : new CurrentDocument(this, document);
  }

  /** Adds the disk reads for the id of {@code document}, or for its source too. Thread-safe. */
  void addReads(ReadBatch batch, int document, boolean includesSource) {
    if (includesSource) {
      content.addSourceTo(batch, document);
    } else {
      content.addIdTo(batch, document);
    }
  }

  /**
   * Adds the disk reads for the documents that probably have {@code idHashes} as of {@code
   * version}, with the sources of those at an accepted index. Thread-safe.
   */
  public void addReads(
      ReadBatch batch, long[] idHashes, long version, IntPredicate includesSource) {
    if (!(content instanceof IdHashIndex hashIndex)) {
      return;
    }
    int[] documents = new int[idHashes.length];
    content.guessDocuments(idHashes, documents);
    for (int i = 0; i < documents.length; i++) {
      if (documents[i] == LeafContent.NOT_FOUND) {
        continue;
      }
      long idHash = idHashes[i];
      boolean readsSource = includesSource.test(i);
      // In a large segment an id has few fingerprint bits, so the guess may be another document.
      hashIndex.visitDocuments(
          idHash,
          idHash,
          document -> {
            if (content.getIdHash(document) == idHash
                && columns.getStatus(document, version) != DocumentStatus.DEAD) {
              addReads(batch, document, readsSource);
            }
          });
    }
  }

  public boolean isBuffered() {
    return content instanceof BufferChunk;
  }

  public long getMemoryBytes() {
    return content.getMemoryBytes()
        + columns.getMemoryBytes()
        + columnsCheckpointer.getMemoryBytes();
  }

  /** Returns the number of live documents and tombstones. */
  public int getCurrentCount() {
    return columns.getLiveCount() + columns.getTombstoneCount();
  }

  /** Returns an immutable superset of the partitions that have a document or tombstone here. */
  public Set<PartitionId> getPartitions() {
    if (cachedPartitions == null) {
      cachedPartitions = new LazyPartitionSet(ordinalList.elements(), ordinalList.size());
    }
    return cachedPartitions;
  }

  public boolean hasPartition(int partitionOrdinal) {
    return partitionOrdinals.contains(partitionOrdinal);
  }

  /** Returns whether the leaf has some partition, and only those of {@code ordinals}. */
  public boolean hasOnlyPartitions(IntSet ordinals) {
    return !partitionOrdinals.isEmpty() && ordinals.containsAll(partitionOrdinals);
  }

  public void addPartition(int partitionOrdinal) {
    if (partitionOrdinals.add(partitionOrdinal)) {
      ordinalList.add(partitionOrdinal);
      cachedPartitions = null;
    }
  }

  /** Marks every document and tombstone of some partitions as dead. */
  public void markPartitionsDead(IntSet ordinals) {
    if (ordinals.intStream().anyMatch(this::hasPartition)) {
      IntToLongFunction matcher = content.createPartitionMatcher(ordinals);
      for (int wordIndex = 0; wordIndex * Long.SIZE < content.getDocumentCount(); wordIndex++) {
        long documentBits = matcher.applyAsLong(wordIndex);
        columns.markDead(wordIndex, documentBits);
        recordChanges(wordIndex, documentBits);
      }
    }
  }

  /** Records that some partitions have no document or tombstone here. */
  public void forgetPartitions(IntSet ordinals) {
    if (ordinals.intStream().anyMatch(this::hasPartition)) {
      ordinals.forEach(partitionOrdinals::remove);
      ordinalList = new IntArrayList(partitionOrdinals);
      mayHoldDroppedPartition = true;
      cachedPartitions = null;
    }
  }

  /** Returns whether the files may contain documents or sources of a partition that has left. */
  public boolean mayHoldDroppedPartition() {
    return mayHoldDroppedPartition;
  }

  public void setMayHoldDroppedPartition(boolean mayHoldDroppedPartition) {
    this.mayHoldDroppedPartition = mayHoldDroppedPartition;
  }

  /** Returns whether a move has brought these documents since the engine was opened. */
  public boolean isImported() {
    return isImported;
  }

  public void markImported() {
    isImported = true;
  }

  /** Returns the limit under which a task last wrote or removed co-occurrence files, or 0. */
  public long getTriedCooccurrenceBytes() {
    return triedCooccurrenceBytes;
  }

  public void setTriedCooccurrenceBytes(long byteCount) {
    triedCooccurrenceBytes = byteCount;
  }

  /** Returns the searches of the engine since it has had this leaf, as of the last sample. */
  public long getSearchCount() {
    return searchCount;
  }

  public void addSearches(long count) {
    searchCount += count;
  }

  public long getFrozenNanos() {
    return frozenNanos;
  }

  /** Records that this buffer chunk now waits for a flush. */
  void markFrozen() {
    frozenNanos = System.nanoTime();
    runInBackground(growingCacheScope::closeScope);
  }

  /** Records a verification and returns true, if the last one was {@code intervalNanos} ago. */
  public boolean startVerificationIfDue(long nowNanos, long intervalNanos) {
    boolean isDue = isVerificationRequested || nowNanos - verifiedNanos >= intervalNanos;
    isVerificationRequested = false;
    verifiedNanos = isDue ? nowNanos : verifiedNanos;
    return isDue;
  }

  public void requestVerification() {
    isVerificationRequested = true;
  }

  /**
   * Does what the first searches of an unpublished leaf would wait for: maps its pages, and builds
   * the column indexes that searches use on {@code searchedColumns}.
   */
  public void prepareForSearches(List<LeafColumns> searchedColumns, StepRunner runner) {
    content.prefaultPages();
    columns.buildIndexesOf(searchedColumns, content.getDocumentCount(), runner);
  }

  /**
   * Returns the actions that build, for a successor, what searches have built here. Thread-safe.
   */
  public List<Consumer<Leaf>> listCacheWarmers() {
    return cacheScope.listWarmers();
  }

  public void markDead(int document) {
    columns.setStatus(document, DocumentStatus.DEAD);
    recordChange(document);
  }

  /**
   * Must follow every change to a document's columns, so that a running merge and the next
   * checkpoint keep it (I8).
   */
  public void recordChange(int document) {
    recordChanges(document >>> 6, 1L << document);
  }

  private void recordChanges(int wordIndex, long documentBits) {
    columnsCheckpointer.recordChanges(wordIndex, documentBits);
    if (changedDocuments != null) {
      changedDocuments.addAll(wordIndex, documentBits);
    }
  }

  public boolean isMerging() {
    return changedDocuments != null;
  }

  /** Starts to record changes for a flush or merge. The leaf must no longer grow. */
  public ChangedDocuments startMerge() {
    changedDocuments = new ChangedDocuments(content.getDocumentCount());
    return changedDocuments;
  }

  public void finishMerge() {
    changedDocuments = null;
  }

  /** Returns whether the engine no longer has this leaf. Thread-safe. */
  public boolean isRemoved() {
    return removal != null;
  }

  /** Returns what the leaf keeps and the engine no longer has. Thread-safe. */
  Stream<EngineSnapshot.RemovedLeaf> streamRemovals() {
    return Stream.of(removal, sharedContent.removal).filter(Objects::nonNull).distinct();
  }

  /**
   * Counts the leaf in {@code memory} until it and its predecessors are closed. The caller must
   * hold a reference.
   */
  void markRemoved(EngineMemory memory) {
    long memoryBytes = getMemoryBytes();
    memory.addRemovedLeafBytes(memoryBytes);
    sharedContent.releaseListener = () -> memory.addRemovedLeafBytes(-memoryBytes);
    removal =
        new EngineSnapshot.RemovedLeaf(
            sharedContent, memoryBytes, content.getDiskBytes(), isBuffered());
    sharedContent.removal = removal;
  }

  /** Like {@link #markRemoved}, for the {@code columnBytes} that its successor does not share. */
  void markReplaced(EngineMemory memory, long columnBytes) {
    long memoryBytes = columnBytes + columnsCheckpointer.getMemoryBytes();
    memory.addRemovedLeafBytes(memoryBytes);
    closeListener = () -> memory.addRemovedLeafBytes(-memoryBytes);
    removal = new EngineSnapshot.RemovedLeaf(this, memoryBytes, /* diskBytes= */ 0);
  }

  public void retain() {
    references.retain();
  }

  public void release() {
    references.release();
  }

  /** Returns the scope of a snapshot in which the leaf is or is not growing. Thread-safe. */
  CloseableScope getCacheScope(boolean isGrowing) {
    return isGrowing ? growingCacheScope : cacheScope;
  }

  private boolean tryRunRetained(Runnable task) {
    if (isRemoved() || !references.tryRetain()) {
      return false;
    }
    try {
      task.run();
    } finally {
      release();
    }
    return true;
  }

  /** Emptying caches and deleting large files take too long for a search worker or the writer. */
  private void runInBackground(Runnable task) {
    try {
      closeExecutor.execute(task);
    } catch (RejectedExecutionException _) {
      task.run();
    }
  }

  private void close() {
    closeListener.run();
    growingCacheScope.closeScope();
    cacheScope.closeScope();
    sharedContent.references.release();
    deleteFiles(columnsCheckpointer::deleteBase);
  }

  private static void deleteFiles(IORunnable deletion) {
    try {
      deletion.run();
    } catch (IOException e) {
      LOGGER.warn("Could not delete the files of an unused leaf; the next start removes them", e);
    }
  }
}
