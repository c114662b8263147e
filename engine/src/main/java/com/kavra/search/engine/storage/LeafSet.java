package com.kavra.search.engine.storage;

import static com.kavra.search.engine.column.VersionedArray.LATEST;

import com.kavra.search.engine.buffer.BufferChunk;
import com.kavra.search.engine.column.DocumentStatus;
import com.kavra.search.engine.column.LeafColumns;
import com.kavra.search.engine.leaf.DocumentKey;
import com.kavra.search.engine.leaf.LeafContent;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The leaves of an engine: segments from largest to smallest, then frozen buffer chunks, then the
 * growing chunk. An id and partition are current (live or a tombstone) in at most one of them (I8).
 * Confined to the writer thread.
 */
final class LeafSet {
  /** Adding up a chunk's memory visits every field, so it is done once per this many bytes. */
  private static final int MEMORY_CHECK_INTERVAL_BYTES = 16 << 10;

  private static final Comparator<OpenLeaf> ORDER =
      Comparator.comparingInt(
          leaf -> leaf.isBuffered() ? 0 : -leaf.getContent().getDocumentCount());

  private final EngineContext context;
  private final List<OpenLeaf> leaves = new ArrayList<>();
  private @Nullable OpenLeaf growingLeaf;
  private long uncheckedBytes;
  private long frozenDocumentCount;
  private long frozenBytes;

  LeafSet(EngineContext context) {
    this.context = context;
  }

  List<OpenLeaf> getLeaves() {
    return leaves;
  }

  boolean isGrowing(OpenLeaf leaf) {
    return leaf == growingLeaf;
  }

  /** Returns the heap bytes of the buffer chunks that wait for a flush. */
  long getFrozenBytes() {
    return frozenBytes;
  }

  /** Returns the document or tombstone with {@code key} in an accepted partition. */
  @Nullable CurrentDocument find(DocumentKey key, IntPredicate partitionFilter) {
    // Newest first: small tables stay in the cache, and the ids that change most are in them.
    for (int i = leaves.size() - 1; i >= 0; i--) {
      OpenLeaf leaf = leaves.get(i);
      LeafContent content = leaf.getContent();
      int document =
          content.findDocument(
              key,
              Integer.MAX_VALUE,
              candidate ->
                  leaf.getColumns().getStatus(candidate, LATEST) != DocumentStatus.DEAD
                      && partitionFilter.test(content.getPartitionOrdinal(candidate)));
      if (document != LeafContent.NOT_FOUND) {
        return new CurrentDocument(leaf, document);
      }
    }
    return null;
  }

  /** Returns the leaf that takes new documents. Its content is a {@link BufferChunk}. */
  OpenLeaf getGrowingLeaf() {
    if (growingLeaf == null) {
      growingLeaf =
          new OpenLeaf(
              new BufferChunk(context.workingDirectory(), context.settings().maxTailTokenCount()),
              new LeafColumns(context.undoLog()),
              IntSet.of(),
              context.backgroundExecutor());
      leaves.add(growingLeaf);
    }
    return growingLeaf;
  }

  /**
   * Freezes the growing chunk if the document just added has filled it, and returns whether it did.
   * A search pays for each chunk, and for each document of the growing one, which it cannot cache.
   * Limits that grow with the square root of the backlog minimize the sum.
   */
  boolean freezeIfFull(int addedBytes) {
    EngineSettings settings = context.settings();
    BufferChunk chunk = (BufferChunk) getGrowingLeaf().getContent();
    double scale =
        Math.max(1, Math.sqrt((double) frozenDocumentCount / 4 / settings.chunkDocumentCount()));
    boolean isFull =
        chunk.getDocumentCount()
            >= Math.min(scale * settings.chunkDocumentCount(), BufferChunk.MAX_DOCUMENT_COUNT);
    uncheckedBytes += addedBytes;
    if (uncheckedBytes >= MEMORY_CHECK_INTERVAL_BYTES) {
      uncheckedBytes = 0;
      isFull |=
          getGrowingLeaf().getMemoryBytes() >= (long) (scale * (double) settings.chunkBytes());
    }
    if (isFull) {
      context.analysisQueue().finishTasks();
      chunk.freeze();
      getGrowingLeaf().markFrozen();
      growingLeaf = null;
      updateBacklog();
    }
    return isFull;
  }

  /** Adds a leaf that no longer grows, and takes over the caller's reference. */
  void add(OpenLeaf leaf) {
    leaves.addFirst(leaf);
    leaves.sort(ORDER);
    updateBacklog();
  }

  /** Removes and releases a leaf. */
  void remove(OpenLeaf leaf) {
    context.analysisQueue().finishTasks();
    leaves.remove(leaf);
    if (leaf == growingLeaf) {
      growingLeaf = null;
    }
    leaf.release();
    updateBacklog();
  }

  private void updateBacklog() {
    frozenDocumentCount = 0;
    frozenBytes = 0;
    for (OpenLeaf leaf : leaves) {
      if (leaf.isBuffered() && leaf != growingLeaf) {
        frozenDocumentCount += leaf.getContent().getDocumentCount();
        frozenBytes += leaf.getMemoryBytes();
      }
    }
  }
}
