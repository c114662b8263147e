package com.kavra.search.engine.postings.set;

import static com.google.common.base.Preconditions.checkArgument;

import com.kavra.search.engine.batch.BatchConsumer;
import com.kavra.search.engine.batch.Compaction;
import com.kavra.search.engine.batch.Scratch;

/** A set with one bit for each document of the leaf, and the rank of each word. */
final class HeapBitmap extends DocumentSet {
  private final long[] words;
  private final int[] wordRanks;

  HeapBitmap(long[] words, int[] wordRanks, int size) {
    super(size);
    this.words = words;
    this.wordRanks = wordRanks;
  }

  static HeapBitmap fromWords(long[] words, int size) {
    int[] wordRanks = new int[words.length];
    for (int i = 1; i < words.length; i++) {
      wordRanks[i] = wordRanks[i - 1] + Long.bitCount(words[i - 1]);
    }
    return new HeapBitmap(words, wordRanks, size);
  }

  @Override
  public long getMemoryBytes() {
    return (long) words.length * Long.BYTES + (long) wordRanks.length * Integer.BYTES;
  }

  @Override
  public BlockSet getBlocks() {
    return BlockSet.ALL;
  }

  @Override
  public BlockSet getDenseBlocks() {
    return BlockSet.ALL;
  }

  @Override
  public float getSparseBlockSize() {
    return 0;
  }

  @Override
  public void flagMembers(int[] documents, int count, int[] flags, Scratch scratch) {
    for (int i = 0; i < count; i++) {
      flags[i] = getBit(documents[i]);
    }
  }

  @Override
  public int findRanks(
      int[] documents, int count, int[] batchIndexes, int[] ranks, Scratch scratch) {
    flagMembers(documents, count, ranks, scratch);
    int memberCount = Compaction.listFlagged(ranks, count, batchIndexes);
    for (int i = 0; i < memberCount; i++) {
      ranks[i] = computeRank(documents[batchIndexes[i]]);
    }
    return memberCount;
  }

  @Override
  public void scanBlocks(BlockSet blocks, Scratch scratch, BatchConsumer consumer) {
    checkArgument(blocks.isEmpty(), "blocks must be empty, since every block of a bitmap is dense");
  }

  @Override
  public void orWords(Window window, long[] target, Scratch scratch) {
    long[] ownWords = scratch.borrowLongs();
    window.copyWords(words, ownWords);
    for (int i = 0, wordCount = window.getWordCount(); i < wordCount; i++) {
      target[i] |= ownWords[i];
    }
    scratch.release(ownWords);
  }

  @Override
  public void fillWords(Window window, long[] target, Scratch scratch) {
    window.copyWords(words, target);
  }

  @Override
  public void copyMembers(int fromDocument, int[] target, int offset, int count) {
    int position = offset;
    int end = offset + count;
    long mask = -1L << fromDocument;
    for (int wordIndex = fromDocument >>> 6; position < end; wordIndex++) {
      for (long bits = words[wordIndex] & mask; bits != 0 && position < end; bits &= bits - 1) {
        target[position++] = wordIndex << 6 | Long.numberOfTrailingZeros(bits);
      }
      mask = -1L;
    }
  }

  @Override
  public int countBelow(int document) {
    return document == 0 ? 0 : computeRank(document - 1) + getBit(document - 1);
  }

  private int computeRank(int document) {
    return wordRanks[document >>> 6]
        + Long.bitCount(words[document >>> 6] & ((1L << document) - 1));
  }

  private int getBit(int document) {
    return (int) (words[document >>> 6] >>> document) & 1;
  }
}
