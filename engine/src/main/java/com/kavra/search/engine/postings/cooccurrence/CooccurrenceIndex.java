package com.kavra.search.engine.postings.cooccurrence;

import static com.kavra.search.engine.postings.cooccurrence.PackedGroups.GROUP_SIZE;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.postings.set.DocumentSet;
import java.util.Arrays;
import java.util.Map;

/**
 * The documents of one term, the <em>lead</em>, and which of them have each term with a lower
 * number in the {@link ForwardIndex}. The documents are ordered in <em>runs</em> of equal {@link
 * ScoreClass}, and a document's index in that order is its <em>position</em>. Immutable.
 */
public final class CooccurrenceIndex {
  /** The most positions in one bitmap, which then fits an array of {@link Scratch}. */
  public static final int MAX_RANGE_SIZE = Scratch.BATCH_SIZE * Long.SIZE;

  /** The first position of each run, and then the number of documents. */
  private final int[] runStarts;

  private final int[] runClasses;

  /** By position, as offsets from the lowest document of their group. */
  private final PackedGroups documents;

  /**
   * The gaps between the ascending {@linkplain #computeKey keys} of all pairs of a term and a
   * position.
   */
  private final PackedGroups keys;

  /** By term number, the positions of the terms that are too dense for {@link #keys}. */
  private final Map<Integer, long[]> bitmaps;

  CooccurrenceIndex(
      int[] runStarts,
      int[] runClasses,
      PackedGroups documents,
      PackedGroups keys,
      Map<Integer, long[]> bitmaps) {
    this.runStarts = runStarts;
    this.runClasses = runClasses;
    this.documents = documents;
    this.keys = keys;
    this.bitmaps = bitmaps;
  }

  static long computeKey(int termNumber, int position, int size) {
    return (long) termNumber * size + position;
  }

  /** Returns the number of documents. */
  public int getSize() {
    return runStarts[runClasses.length];
  }

  /** Returns the first position of {@code run}, or the size for the run after the last. */
  public int getRunStart(int run) {
    return runStarts[run];
  }

  public int getRunClass(int run) {
    return runClasses[run];
  }

  public int getDocument(int position) {
    int group = position / GROUP_SIZE;
    return (int) (documents.getBase(group) + documents.getNumber(group, position % GROUP_SIZE));
  }

  /**
   * Returns about how many of the documents have the term with {@code termNumber}, and at least 1.
   */
  int estimateCount(int termNumber) {
    long[] bitmap = bitmaps.get(termNumber);
    if (bitmap != null) {
      return (int) bitmap[bitmap.length - 1];
    }
    int groupCount =
        keys.findGroup(computeKey(termNumber + 1, 0, getSize()))
            - keys.findGroup(computeKey(termNumber, 0, getSize()));
    return Math.min(Math.max(groupCount * GROUP_SIZE, GROUP_SIZE / 4), getSize());
  }

  /**
   * Writes to {@code words} the bitmap of the positions from {@code start}, a multiple of 64, to
   * {@code end - 1} that have the term with {@code termNumber}. Later bits of the last word are
   * arbitrary.
   */
  public void fillWords(int termNumber, int start, int end, long[] words, Scratch scratch) {
    int wordCount = DocumentSet.countWords(end - start);
    long[] bitmap = bitmaps.get(termNumber);
    if (bitmap != null) {
      System.arraycopy(bitmap, start / Long.SIZE, words, 0, wordCount);
      return;
    }
    Arrays.fill(words, 0, wordCount, 0);
    long startKey = computeKey(termNumber, start, getSize());
    long[] groupKeys = scratch.borrowLongs();
    for (int group = keys.findGroup(startKey);
        group < keys.getGroupCount() && keys.getBase(group) - startKey < end - start;
        group++) {
      keys.readRunningSums(group, groupKeys);
      for (int i = 0; i < GROUP_SIZE; i++) {
        long offset = groupKeys[i] - startKey;
        if (Long.compareUnsigned(offset, end - start) < 0) {
          words[(int) offset >>> 6] |= 1L << offset;
        }
      }
    }
    scratch.release(groupKeys);
  }

  public long getMemoryBytes() {
    return 2L * Integer.BYTES * runStarts.length
        + documents.getMemoryBytes()
        + keys.getMemoryBytes()
        + (long) bitmaps.size() * getSize() / Byte.SIZE;
  }
}
