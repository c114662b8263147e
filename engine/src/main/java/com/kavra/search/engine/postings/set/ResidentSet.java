package com.kavra.search.engine.postings.set;

import com.kavra.search.engine.batch.BatchConsumer;
import com.kavra.search.engine.batch.Compaction;
import com.kavra.search.engine.batch.Scratch;

/**
 * A stored set with a copy on the heap as a bitmap, whose reads need no checksums and no decoding.
 */
final class ResidentSet extends DocumentSet {
  /** A rank is stored for every few words, which mostly share a cache line. */
  private static final int WORDS_PER_RANK = 4;

  private final DocumentSet stored;
  private final long[] words;
  private final int[] groupRanks;

  /** Has no ranks. */
  private final DocumentSet bitmap;

  ResidentSet(DocumentSet stored, long[] words) {
    super(stored.getSize());
    this.stored = stored;
    this.words = words;
    this.groupRanks = new int[Math.ceilDiv(words.length, WORDS_PER_RANK)];
    for (int group = 1; group < groupRanks.length; group++) {
      groupRanks[group] = countUpTo(group * WORDS_PER_RANK * Long.SIZE - 1);
    }
    this.bitmap = new HeapBitmap(words, new int[0], stored.getSize());
  }

  @Override
  public long getMemoryBytes() {
    return stored.getMemoryBytes()
        + bitmap.getMemoryBytes()
        + (long) groupRanks.length * Integer.BYTES;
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
    flagMembers(documents, count, ranks, scratch);
    int memberCount = Compaction.listFlagged(ranks, count, batchIndexes);
    for (int i = 0; i < memberCount; i++) {
      ranks[i] = countUpTo(documents[batchIndexes[i]]) - 1;
    }
    return memberCount;
  }

  @Override
  public int countBelow(int document) {
    return document == 0 ? 0 : countUpTo(document - 1);
  }

  /** Returns the number of members up to and including {@code document}. */
  private int countUpTo(int document) {
    int wordIndex = document >>> 6;
    int count =
        groupRanks[wordIndex / WORDS_PER_RANK] + Long.bitCount(words[wordIndex] << ~document);
    // Masks in place of a loop whose length could not be predicted.
    for (int i = 0; i < WORDS_PER_RANK - 1; i++) {
      int index = Math.min(wordIndex, (wordIndex & -WORDS_PER_RANK) + i);
      count += Long.bitCount(words[index]) & (index - wordIndex) >> 31;
    }
    return count;
  }

  @Override
  public void scanBlocks(BlockSet blocks, Scratch scratch, BatchConsumer consumer) {
    stored.scanBlocks(blocks, scratch, consumer);
  }

  @Override
  public void orWords(Window window, long[] target, Scratch scratch) {
    bitmap.orWords(window, target, scratch);
  }

  @Override
  public void fillWords(Window window, long[] target, Scratch scratch) {
    bitmap.fillWords(window, target, scratch);
  }

  @Override
  public void copyMembers(int fromDocument, int[] target, int offset, int count) {
    stored.copyMembers(fromDocument, target, offset, count);
  }
}
