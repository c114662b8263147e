package com.kavra.search.engine.postings;

import com.kavra.search.engine.batch.Compaction;
import com.kavra.search.engine.batch.Scratch;

/** A set with one bit for each document of the leaf. */
public abstract sealed class DocumentBitmap extends DocumentSet permits HeapBitmap, StoredBitmap {
  DocumentBitmap(int size) {
    super(size);
  }

  /** Returns the length of a bitmap of {@code documentCount} documents. */
  public static int countWords(int documentCount) {
    return (documentCount + Long.SIZE - 1) >>> 6;
  }

  /** Sets the bits of the elements of {@code documents} from {@code start} to {@code end - 1}. */
  static void setBits(int[] documents, int start, int end, long[] words) {
    for (int i = start; i < end; i++) {
      words[documents[i] >>> 6] |= 1L << documents[i];
    }
  }

  /** Copies {@code count} words from {@code firstWord}. Bits past the leaf's end are arbitrary. */
  public abstract void copyWords(int firstWord, long[] target, int count);

  /** Adds 1 to {@code marks[i]} for each {@code documents[i]} that is a member. */
  public final void markMembers(int[] documents, int count, int[] marks) {
    for (int i = 0; i < count; i++) {
      marks[i] += getBit(documents[i]);
    }
  }

  @Override
  public final int retainMembers(int[] documents, int count, Scratch scratch) {
    int[] flags = scratch.borrowInts();
    flagMembers(documents, count, flags);
    int keptCount = Compaction.retainFlagged(documents, flags, count);
    scratch.release(flags);
    return keptCount;
  }

  @Override
  public final int findMembers(int[] documents, int count, int[] batchIndexes, Scratch scratch) {
    int[] flags = scratch.borrowInts();
    flagMembers(documents, count, flags);
    int memberCount = Compaction.listFlagged(flags, count, batchIndexes);
    scratch.release(flags);
    return memberCount;
  }

  @Override
  public final int findRanks(
      int[] documents, int count, int[] batchIndexes, int[] ranks, Scratch scratch) {
    int memberCount = findMembers(documents, count, batchIndexes, scratch);
    for (int i = 0; i < memberCount; i++) {
      ranks[i] = computeRank(documents[batchIndexes[i]]);
    }
    return memberCount;
  }

  @Override
  public final int countBelow(int document) {
    return document == 0 ? 0 : computeRank(document - 1) + getBit(document - 1);
  }

  @Override
  public final void copyMembers(int fromDocument, int[] target, int offset, int count) {
    int position = offset;
    int end = offset + count;
    long mask = -1L << fromDocument;
    for (int wordIndex = fromDocument >>> 6; position < end; wordIndex++) {
      for (long bits = getWord(wordIndex) & mask; bits != 0 && position < end; bits &= bits - 1) {
        target[position++] = wordIndex << 6 | Long.numberOfTrailingZeros(bits);
      }
      mask = -1L;
    }
  }

  abstract long getWord(int wordIndex);

  /** Returns the number of members in the words below {@code wordIndex}. */
  abstract int countBelowWord(int wordIndex);

  private void flagMembers(int[] documents, int count, int[] flags) {
    for (int i = 0; i < count; i++) {
      flags[i] = getBit(documents[i]);
    }
  }

  private int computeRank(int document) {
    return countBelowWord(document >>> 6)
        + Long.bitCount(getWord(document >>> 6) & ((1L << document) - 1));
  }

  private int getBit(int document) {
    return (int) (getWord(document >>> 6) >>> document) & 1;
  }
}
