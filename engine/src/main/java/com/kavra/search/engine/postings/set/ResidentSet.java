package com.kavra.search.engine.postings.set;

import com.kavra.search.engine.batch.BatchConsumer;
import com.kavra.search.engine.batch.Scratch;

/**
 * A stored set with a copy on the heap as a bitmap, whose reads need no checksums and no decoding.
 */
final class ResidentSet extends DocumentSet {
  private final DocumentSet stored;

  /** Has no ranks. */
  private final DocumentSet bitmap;

  ResidentSet(DocumentSet stored, long[] words) {
    super(stored.getSize());
    this.stored = stored;
    this.bitmap = new HeapBitmap(words, new int[0], stored.getSize());
  }

  @Override
  public long getMemoryBytes() {
    return stored.getMemoryBytes() + bitmap.getMemoryBytes();
  }

  @Override
  public BlockSet getBlocks() {
    return stored.getBlocks();
  }

  @Override
  public BlockSet getDenseBlocks() {
    return stored.getDenseBlocks();
  }

  @Override
  public float getSparseBlockSize() {
    return stored.getSparseBlockSize();
  }

  @Override
  public void flagMembers(int[] documents, int count, int[] flags, Scratch scratch) {
    bitmap.flagMembers(documents, count, flags, scratch);
  }

  @Override
  public int findRanks(
      int[] documents, int count, int[] batchIndexes, int[] ranks, Scratch scratch) {
    return stored.findRanks(documents, count, batchIndexes, ranks, scratch);
  }

  @Override
  public void scanBlocks(BlockSet blocks, Scratch scratch, BatchConsumer consumer) {
    stored.scanBlocks(blocks, scratch, consumer);
  }

  @Override
  public void orWords(Window window, long[] words, Scratch scratch) {
    bitmap.orWords(window, words, scratch);
  }

  @Override
  public void fillWords(Window window, long[] words, Scratch scratch) {
    bitmap.fillWords(window, words, scratch);
  }

  @Override
  public void copyMembers(int fromDocument, int[] target, int offset, int count) {
    stored.copyMembers(fromDocument, target, offset, count);
  }
}
