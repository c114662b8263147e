package com.kavra.search.engine.search.match;

import static com.kavra.search.engine.postings.DocumentBitmap.countWords;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.postings.DocumentBitmap;
import com.kavra.search.engine.postings.DocumentSet;

/** The members of a {@link DocumentSet}. Thread-safe. */
public abstract sealed class SetMatcher extends Matcher {
  final DocumentSet set;

  private SetMatcher(
      DocumentSet set, float density, float scanNanos, float probeNanos, float wordNanos) {
    super(density, scanNanos, probeNanos, wordNanos);
    this.set = set;
  }

  /** Returns the matcher of {@code set}, which is {@link #NONE} if it is empty. */
  public static Matcher matchSet(DocumentSet set, int maxDocument) {
    if (set.getSize() == 0) {
      return NONE;
    }
    float density = (float) set.getSize() / maxDocument;
    return set instanceof DocumentBitmap bitmap
        ? new OfBitmap(bitmap, density)
        : new OfList(set, density);
  }

  @Override
  public final int getMinimumCount(int maxDocument) {
    return set.getSize();
  }

  @Override
  public final int count(int from, int to, Scratch scratch) {
    return set.countBelow(to) - set.countBelow(from);
  }

  @Override
  public final int retain(int[] documents, int count, Scratch scratch) {
    return set.retainMembers(documents, count, scratch);
  }

  @Override
  public final int findMatches(int[] documents, int count, int[] batchIndexes, Scratch scratch) {
    return set.findMembers(documents, count, batchIndexes, scratch);
  }

  private static final class OfBitmap extends SetMatcher {
    private final DocumentBitmap bitmap;

    OfBitmap(DocumentBitmap bitmap, float density) {
      super(
          bitmap,
          density,
          estimateWordScanNanos(WORD_OPERATION_NANOS, density),
          1.2f,
          WORD_OPERATION_NANOS);
      this.bitmap = bitmap;
    }

    @Override
    public void mark(int[] documents, int count, int[] marks, Scratch scratch) {
      bitmap.markMembers(documents, count, marks);
    }

    @Override
    void fillWords(int from, int to, long[] words, Scratch scratch) {
      bitmap.copyWords(from >>> 6, words, countWords(to - from));
    }
  }

  private static final class OfList extends SetMatcher {
    OfList(DocumentSet list, float density) {
      super(list, density, 0.3f * density, 2f, WORD_OPERATION_NANOS + density);
    }

    @Override
    public void mark(int[] documents, int count, int[] marks, Scratch scratch) {
      markByIndexes(documents, count, marks, scratch);
    }

    @Override
    public void scan(int from, int to, Scratch scratch, BatchConsumer consumer) {
      int[] documents = scratch.borrowInts();
      int nextDocument = from;
      for (int remaining = count(from, to, scratch);
          remaining > 0;
          remaining -= Scratch.BATCH_SIZE) {
        int count = Math.min(remaining, Scratch.BATCH_SIZE);
        set.copyMembers(nextDocument, documents, 0, count);
        nextDocument = documents[count - 1] + 1;
        consumer.accept(documents, count);
      }
      scratch.release(documents);
    }

    @Override
    void fillWords(int from, int to, long[] words, Scratch scratch) {
      fillWordsByScan(from, to, words, scratch);
    }

    @Override
    void orWords(int from, int to, long[] words, Scratch scratch) {
      orWordsByScan(from, to, words, scratch);
    }
  }
}
