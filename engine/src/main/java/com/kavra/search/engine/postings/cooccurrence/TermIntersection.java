package com.kavra.search.engine.postings.cooccurrence;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.batch.WordExtractor;
import com.kavra.search.engine.postings.set.DocumentSet;
import com.kavra.search.scheduler.CurrentTask;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Comparator;

/** The documents of a {@link CooccurrenceIndex} that have all of some terms. Not thread-safe. */
public final class TermIntersection {
  private static final int MIN_RANGE_MATCHES = 128;

  private final CooccurrenceIndex index;
  private final int[] termNumbers;
  private final PositionSet[] sets;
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
    this.sets = index.openPositions(termNumbers, Scratch.getForThread());
    Arrays.sort(sets, Comparator.comparingInt(PositionSet::getSize));
    for (PositionSet set : sets) {
      count *= (float) set.getSize() / index.getSize();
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

  /** Returns all matches, in the order of the index. */
  public int[] listDocuments(Scratch scratch) {
    readMatches(Integer.MAX_VALUE, scratch);
    CurrentTask.reserveMemory((long) Integer.BYTES * documents.size());
    return documents.toIntArray();
  }

  /**
   * Copies up to {@code maxCount} matches to {@code target}, after skipping {@code start}, and
   * returns their number.
   */
  public int copyDocuments(int start, int maxCount, int[] target, Scratch scratch) {
    readMatches(start + maxCount, scratch);
    int count = Math.min(maxCount, documents.size() - start);
    documents.getElements(start, target, 0, count);
    return count;
  }

  private void readMatches(int maxCount, Scratch scratch) {
    while (documents.size() < maxCount && nextPosition < index.getSize()) {
      float expectedSize =
          Math.max(MIN_RANGE_MATCHES, (maxCount - documents.size()) / 2)
              / estimatedCount
              * index.getSize();
      int rangeSize =
          Math.clamp((long) expectedSize & -Long.SIZE, Long.SIZE, CooccurrenceIndex.MAX_RANGE_SIZE);
      readRange(Math.min(rangeSize, index.getSize() - nextPosition), scratch);
    }
  }

  /** A search keeps one list for each clause. */
  private void ensureCapacity(int count) {
    int capacity = documents.elements().length;
    if (count > capacity) {
      int newCapacity = Math.max(count, capacity + capacity / 2);
      CurrentTask.reserveMemory((long) Integer.BYTES * (newCapacity - capacity));
      documents.ensureCapacity(newCapacity);
    }
  }

  private void readRange(int rangeSize, Scratch scratch) {
    int start = nextPosition;
    nextPosition += rangeSize;
    int wordCount = DocumentSet.countWords(rangeSize);
    long[] words = scratch.borrowLongs();
    long[] termWords = scratch.borrowLongs();
    sets[0].fillWords(start, nextPosition, words);
    for (int term = 1; term < sets.length && DocumentSet.countBits(words, wordCount) > 0; term++) {
      sets[term].fillWords(start, nextPosition, termWords);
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
            batch[i] += start;
          }
          index.getDocuments().gather(batch, count, batch, scratch);
          ensureCapacity(documents.size() + count);
          documents.addElements(documents.size(), batch, 0, count);
        });
    scratch.release(termWords);
    scratch.release(words);
  }
}
