package com.kavra.search.engine.storage.state;

import com.kavra.search.engine.buffer.BufferChunk;
import com.kavra.search.engine.buffer.ChunkCapacity;
import com.kavra.search.engine.column.LeafColumns;
import com.kavra.search.engine.leaf.DocumentKey;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The leaves of an engine: segments from largest to smallest, then frozen buffer chunks, then the
 * growing chunk. An id and partition are current (live or a tombstone) in at most one of them (I8).
 * Confined to the writer thread.
 */
public final class LeafSet {
  /** Adding up a chunk's memory visits every field, so it is done once per this many bytes. */
  private static final int MEMORY_CHECK_INTERVAL_BYTES = 16 << 10;

  /** The least that a document counts toward that interval, since it may add a dense column. */
  private static final int MIN_DOCUMENT_BYTES = 1 << 10;

  /** What a field takes for each document of a chunk, while its array doubles. */
  private static final int DENSE_FIELD_BYTES = 2 * Long.BYTES;

  /** The multiple of its limits that a chunk may reach while documents arrive fast. */
  private static final int BUSY_CHUNK_SCALE = 4;

  /** The multiple that it may reach behind a backlog of that size. */
  private static final int MAX_CHUNK_SCALE = 12;

  private static final Comparator<OpenLeaf> ORDER =
      Comparator.comparingInt(
          leaf -> leaf.isBuffered() ? 0 : -leaf.getContent().getDocumentCount());

  private final EngineContext context;
  private final LongSupplier nodeBacklogBytes;
  private final List<OpenLeaf> leaves = new ArrayList<>();

  private @Nullable OpenLeaf growingLeaf;
  private ChunkCapacity nextCapacity = ChunkCapacity.MINIMUM;
  private long uncheckedBytes;
  private long growingBytes;
  private long frozenBytes;
  private long growingSinceNanos;

  /** {@code nodeBacklogBytes} sums {@link #getBacklogBytes} over the engines of the node. */
  public LeafSet(EngineContext context, LongSupplier nodeBacklogBytes) {
    this.context = context;
    this.nodeBacklogBytes = nodeBacklogBytes;
  }

  public List<OpenLeaf> getLeaves() {
    return leaves;
  }

  public boolean isGrowing(OpenLeaf leaf) {
    return leaf == growingLeaf;
  }

  /**
   * Returns the document or tombstone with {@code key} in an accepted partition, among the leaves
   * from {@code firstLeafIndex} on.
   */
  public @Nullable CurrentDocument find(
      DocumentKey key, IntPredicate partitionFilter, int firstLeafIndex) {
    CurrentDocument found = null;
    // Newest first: small tables stay in the cache, and the ids that change most are in them.
    for (int i = leaves.size() - 1; i >= firstLeafIndex && found == null; i--) {
      found = leaves.get(i).findCurrent(key, partitionFilter);
    }
    return found;
  }

  /** Returns the leaf that takes new documents. Its content is a {@link BufferChunk}. */
  public OpenLeaf getGrowingLeaf() {
    if (growingLeaf == null) {
      growingLeaf =
          new OpenLeaf(
              new BufferChunk(
                  context.workingDirectory(), context.settings().maxTailTokenCount(), nextCapacity),
              new LeafColumns(context.undoLog()),
              IntSet.of(),
              context.backgroundExecutor());
      leaves.add(growingLeaf);
      growingBytes = 0;
      growingSinceNanos = System.nanoTime();
    }
    return growingLeaf;
  }

  /**
   * Freezes the growing chunk if a document just added has filled it, and returns whether it did.
   */
  public boolean recordAddedDocument(long addedBytes) {
    uncheckedBytes += Math.max(MIN_DOCUMENT_BYTES, addedBytes);
    if (growingLeaf != null && uncheckedBytes >= MEMORY_CHECK_INTERVAL_BYTES) {
      uncheckedBytes = 0;
      growingBytes = growingLeaf.getMemoryBytes();
    }
    return freezeIfFull();
  }

  /**
   * Freezes the growing chunk if it is full, and returns whether it did. While documents arrive
   * fast, or another chunk waits for its flush, the limits are higher: larger chunks are cheaper to
   * flush and merge for each document, and a search pays for every chunk of a backlog.
   */
  public boolean freezeIfFull() {
    if (growingLeaf == null) {
      return false;
    }
    BufferChunk chunk = (BufferChunk) growingLeaf.getContent();
    if (!isFull(chunk, 1) || !isFull(chunk, computeChunkScale())) {
      return false;
    }
    freezeChunk(growingLeaf);
    return true;
  }

  /**
   * Freezes the growing chunk if a document with {@code fieldCount} fields could overfill it, and
   * returns whether it did. Each field has an entry for every document of a chunk.
   */
  public boolean freezeBeforeDocument(int fieldCount) {
    if (growingLeaf == null
        || (long) fieldCount * growingLeaf.getContent().getDocumentCount() * DENSE_FIELD_BYTES
            <= BUSY_CHUNK_SCALE * context.settings().chunkBytes()) {
      return false;
    }
    freezeChunk(growingLeaf);
    return true;
  }

  private void freezeChunk(OpenLeaf leaf) {
    context.tokenPipeline().finishTasks();
    BufferChunk chunk = (BufferChunk) leaf.getContent();
    chunk.freeze();
    nextCapacity = chunk.measureCapacity();
    leaf.markFrozen();
    growingLeaf = null;
    updateFrozenBytes();
  }

  private boolean isFull(BufferChunk chunk, int scale) {
    EngineSettings settings = context.settings();
    int documentLimit =
        Math.min(scale * settings.chunkDocumentCount(), BufferChunk.MAX_DOCUMENT_COUNT);
    return chunk.getDocumentCount() >= documentLimit
        || growingBytes >= scale * settings.chunkBytes()
        || chunk.hasLongPostingsList();
  }

  private int computeChunkScale() {
    if (hasFrozenChunk()) {
      return Math.clamp(
          frozenBytes / context.settings().chunkBytes(), BUSY_CHUNK_SCALE, MAX_CHUNK_SCALE);
    }
    return isChunkYoung() && !isNodeBacklogOver(0.25) ? BUSY_CHUNK_SCALE : 1;
  }

  /**
   * Returns whether the node's engines use over {@code share} of their buffer limit. Thread-safe.
   */
  public boolean isNodeBacklogOver(double share) {
    return (double) nodeBacklogBytes.getAsLong()
        > share * (double) context.settings().bufferLimitBytes();
  }

  private boolean isChunkYoung() {
    return System.nanoTime() - growingSinceNanos < context.settings().minChunkAge().toNanos();
  }

  public boolean hasFrozenChunk() {
    return frozenBytes > 0;
  }

  /**
   * Returns the heap bytes that flushes are certain to free. A growing chunk's normal size is not
   * among them, because the shard may get no further write.
   */
  public long getBacklogBytes() {
    return growingLeaf == null
        ? frozenBytes
        : frozenBytes + Math.max(0, growingBytes - context.settings().chunkBytes());
  }

  /** Adds a leaf that no longer grows, and takes over the caller's reference. */
  public void add(OpenLeaf leaf) {
    leaves.addFirst(leaf);
    leaves.sort(ORDER);
    updateFrozenBytes();
  }

  /** Removes and releases a leaf. */
  public void remove(OpenLeaf leaf) {
    context.tokenPipeline().finishTasks();
    leaves.remove(leaf);

    if (leaf == growingLeaf) {
      growingLeaf = null;
    }
    leaf.markRemoved();
    leaf.release();
    updateFrozenBytes();
  }

  private void updateFrozenBytes() {
    frozenBytes = 0;
    for (OpenLeaf leaf : leaves) {
      frozenBytes += leaf.isBuffered() && leaf != growingLeaf ? leaf.getMemoryBytes() : 0;
    }
  }
}
