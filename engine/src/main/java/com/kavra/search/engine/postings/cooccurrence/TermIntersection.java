package com.kavra.search.engine.postings.cooccurrence;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.batch.WordExtractor;
import com.kavra.search.engine.postings.set.DocumentSet;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** The documents of a {@link CooccurrenceIndex} that have all of some terms. Not thread-safe. */
public final class TermIntersection {
  private static final int FIRST_RANGE_MATCHES = 512;

  private final CooccurrenceIndex index;
  private final int[] termNumbers;
  private final float estimatedCount;

  /** The matches before {@link #nextPosition}, in the order of the index. */
  private final IntArrayList documents = new IntArrayList();

  private int nextPosition;

  /**
   * Creates the intersection with at least one term, of which each has a lower number than the
   * lead.
   */
  public TermIntersection(CooccurrenceIndex index, int[] termNumbers) {
    this.index = index;
    this.termNumbers = termNumbers;
    float count = index.getSize();
    for (int termNumber : termNumbers) {
      count *= (float) index.estimateCount(termNumber) / index.getSize();
    }
    this.estimatedCount = Math.max(1, count);
  }

  /** Returns whether this is the intersection with {@code otherNumbers}. */
  public boolean hasTerms(int[] otherNumbers) {
    return Arrays.equals(termNumbers, otherNumbers);
  }

  /** Returns the number of matches if the terms were independent, and at least 1. */
  public float getEstimatedCount() {
    return estimatedCount;
  }

  /** Returns {@code maxCount} of the matches, or all if there are fewer, in ascending order. */
  public int[] listDocuments(int maxCount, Scratch scratch) {
    while (documents.size() < maxCount && nextPosition < index.getSize()) {
      float expectedSize =
          Math.max(FIRST_RANGE_MATCHES, maxCount - documents.size())
              / estimatedCount
              * index.getSize();
      int rangeSize =
          Math.clamp((long) expectedSize & -Long.SIZE, Long.SIZE, CooccurrenceIndex.MAX_RANGE_SIZE);
      readRange(Math.min(rangeSize, index.getSize() - nextPosition), scratch);
    }
    int[] sorted = Arrays.copyOf(documents.elements(), Math.min(maxCount, documents.size()));
    Arrays.sort(sorted);
    return sorted;
  }

  private void readRange(int rangeSize, Scratch scratch) {
    int start = nextPosition;
    nextPosition += rangeSize;
    int wordCount = DocumentSet.countWords(rangeSize);
    long[] words = scratch.borrowLongs();
    long[] termWords = scratch.borrowLongs();
    index.fillWords(termNumbers[0], start, nextPosition, words, scratch);
    for (int term = 1; term < termNumbers.length; term++) {
      index.fillWords(termNumbers[term], start, nextPosition, termWords, scratch);
      for (int i = 0; i < wordCount; i++) {
        words[i] &= termWords[i];
      }
    }
    words[wordCount - 1] &= -1L >>> -rangeSize;
    WordExtractor.extractBits(
        words,
        wordCount,
        scratch,
        (batch, count) -> {
          for (int i = 0; i < count; i++) {
            batch[i] = index.getDocument(start + batch[i]);
          }
          documents.addElements(documents.size(), batch, 0, count);
        });
    scratch.release(termWords);
    scratch.release(words);
  }
}
