package com.kavra.search.engine;

import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.document.DocumentParser;

/**
 * What the writes of one log entry may expand to. The leader stores it in the entry, so every
 * replica refuses and defers the same writes. See journal/write-budget.md.
 *
 * @param indexingBytes once the entry has processed this many bytes of sources and tokens, its
 *     other writes that need a source are deferred
 * @param documentMemoryBytes a document whose analysis needs more heap is refused. If 0, the write
 *     buffer is full, and every write that would add a document to it gets 429.
 * @param entryVersion selects the rules by which the entry's writes are parsed and counted
 */
public record WriteBudget(
    long indexingBytes,
    long documentMemoryBytes,
    HeapState heapState,
    FeatureVersion entryVersion) {
  /**
   * The heaps of the fullest replicas, as the leader knew them.
   *
   * @param reachedColumnLimitBytes if not 0, a node's columns have reached this limit, and every
   *     write that would add a document gets 429
   * @param isTombstoneLimitReached whether a delete of an id without a document or tombstone gets
   *     429
   * @param freeBytes a large document whose analysis needs more gets 429
   */
  public record HeapState(
      long reachedColumnLimitBytes, boolean isTombstoneLimitReached, long freeBytes) {
    /** The state of every entry before version 3. */
    public static final HeapState UNLIMITED = new HeapState(0, Long.MAX_VALUE);

    /** Creates a state in which every delete is applied. */
    public HeapState(long reachedColumnLimitBytes, long freeBytes) {
      this(reachedColumnLimitBytes, /* isTombstoneLimitReached= */ false, freeBytes);
    }
  }

  /** The budget of an entry of format version 1, any write of which may have been acknowledged. */
  public static final WriteBudget UNLIMITED =
      new WriteBudget(Long.MAX_VALUE, Long.MAX_VALUE, FeatureVersion.V1);

  /** The size of the largest document. A log entry has room for one, with its headers. */
  public static final int MAX_DOCUMENT_BYTES = DocumentParser.MAX_DOCUMENT_BYTES;

  /** About 8,000 documents of 1 KB. */
  private static final long MAX_INDEXING_BYTES = 16 << 20;

  public WriteBudget(long indexingBytes, long documentMemoryBytes, FeatureVersion entryVersion) {
    this(indexingBytes, documentMemoryBytes, HeapState.UNLIMITED, entryVersion);
  }

  /** Creates the budget of a new entry. */
  public WriteBudget(long indexingBytes, long documentMemoryBytes) {
    this(indexingBytes, documentMemoryBytes, FeatureVersion.LATEST);
  }

  /** Returns the budget for replicas whose maximum heap size is {@code heapBytes}. */
  public static WriteBudget createForHeap(long heapBytes) {
    return new WriteBudget(Math.min(MAX_INDEXING_BYTES, heapBytes / 32), heapBytes / 3);
  }

  public WriteBudget withFullBuffer() {
    return new WriteBudget(indexingBytes, 0, heapState, entryVersion);
  }

  public WriteBudget withHeapState(HeapState state) {
    return new WriteBudget(indexingBytes, documentMemoryBytes, state, entryVersion);
  }

  public WriteBudget withEntryVersion(FeatureVersion version) {
    return new WriteBudget(indexingBytes, documentMemoryBytes, heapState, version);
  }

  public boolean isBufferFull() {
    return documentMemoryBytes == 0;
  }

  public boolean isUnlimited() {
    return indexingBytes == UNLIMITED.indexingBytes;
  }
}
