package com.kavra.search.engine.postings.signature;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.postings.set.DocumentSet;
import java.util.Arrays;

/**
 * The documents of a term in <em>runs</em> of equal {@link ScoreClass}, with their signatures. A
 * document's index in the list is its <em>position</em>. Immutable.
 *
 * <p>The signatures are stored as <em>slices</em>: one bitmap over the positions for each of their
 * bits. So a test for another term reads four bits a document, wherever the documents lie in the
 * segment. It passes every document with that term, and a few percent of the others.
 *
 * @param runStarts the first position of each run, and then the size of the list
 */
public record SignatureList(Page[] pages, int[] runStarts, short[] runClasses) {
  /** The positions of a page, so that a slice fits an array of {@link Scratch}. */
  public static final int PAGE_SIZE = Scratch.BATCH_SIZE * Long.SIZE;

  /** Consecutive positions of a list. {@code slices} has one bitmap for each of the lowest bits. */
  public record Page(int[] documents, long[][] slices) {
    public int getWordCount() {
      return DocumentSet.countWords(documents.length);
    }

    /**
     * Replaces each of the first {@code count} of {@code positions}, within this page, by its
     * document.
     */
    void convertToDocuments(int[] positions, int count) {
      for (int i = 0; i < count; i++) {
        positions[i] = documents[positions[i]];
      }
    }

    /**
     * Sets {@code words}, from {@code startWord} to {@code endWord - 1}, to the positions whose
     * signature has {@code mask}.
     */
    public void matchMask(long mask, long[] words, int startWord, int endWord) {
      Arrays.fill(words, startWord, endWord, -1L);
      for (long bits = mask; bits != 0; bits &= bits - 1) {
        // Four slices at a time, so that their cache misses overlap. The last may be repeated.
        long lastBit = Long.highestOneBit(bits);
        long[] first = slices[Long.numberOfTrailingZeros(bits)];
        bits &= bits - 1;
        long[] second = slices[Long.numberOfTrailingZeros(bits | lastBit)];
        bits &= bits - 1;
        long[] third = slices[Long.numberOfTrailingZeros(bits | lastBit)];
        bits &= bits - 1;
        long[] fourth = slices[Long.numberOfTrailingZeros(bits | lastBit)];
        for (int i = startWord; i < endWord; i++) {
          words[i] &= first[i] & second[i] & third[i] & fourth[i];
        }
      }
    }
  }

  /** Returns the approximate heap size of a list of {@code size} documents. */
  public static long estimateMemoryBytes(int size, int sliceCount) {
    return (long) size * (Integer.SIZE + sliceCount) / Byte.SIZE + 48L * sliceCount;
  }

  public int getSize() {
    return runStarts[runClasses.length];
  }
}
