package com.kavra.search.engine.search.match;

import static com.kavra.search.engine.postings.DocumentBitmap.countWords;

import com.kavra.search.engine.batch.Compaction;
import com.kavra.search.engine.batch.Scratch;
import java.util.Arrays;

/**
 * A set of one leaf's documents that can be evaluated in three ways: by enumerating it, by probing
 * it with a batch of documents, or as bitmap words. Combinations choose among these by estimated
 * cost. A matcher has no position, so ranges and batches may come in any order.
 *
 * <p>In every range {@code [from, to)}, {@code from} is a multiple of 64, and {@code to} is one too
 * or is the end of the leaf.
 */
public abstract class Matcher {
  /** Matches every document. */
  public static final Matcher ALL = new Constant(-1L);

  /** Matches no document. */
  public static final Matcher NONE = new Constant(0L);

  /** The cost of one operation on a bitmap word, for each of its documents. */
  static final float WORD_OPERATION_NANOS = 0.4f / Long.SIZE;

  /** The cost of turning a set bit into a document number. */
  static final float EXTRACTION_NANOS = 1.5f;

  private static final int WINDOW_DOCUMENTS = 512 * Long.SIZE;

  private final float density;
  private final float scanNanos;
  private final float probeNanos;
  private final float wordNanos;

  /**
   * Creates a matcher with cost estimates, which affect only speed.
   *
   * @param density the share of the leaf's documents that match
   * @param scanNanos the cost of {@link #scan}, for each document of the range
   * @param probeNanos the cost of {@link #retain}, for each document of the batch
   * @param wordNanos the cost of {@link #fillWords}, for each document of the range
   */
  Matcher(float density, float scanNanos, float probeNanos, float wordNanos) {
    this.density = density;
    this.scanNanos = scanNanos;
    this.probeNanos = probeNanos;
    this.wordNanos = wordNanos;
  }

  /** Creates a matcher that is enumerated through its words. */
  Matcher(float density, float probeNanos, float wordNanos) {
    this(density, estimateWordScanNanos(wordNanos, density), probeNanos, wordNanos);
  }

  public final float getDensity() {
    return density;
  }

  public final float getScanNanos() {
    return scanNanos;
  }

  public final float getProbeNanos() {
    return probeNanos;
  }

  final float getWordNanos() {
    return wordNanos;
  }

  /** Returns the cost of {@link #andWords} on a sparse bitmap, for each document of the range. */
  float getAndWordNanos() {
    return wordNanos;
  }

  /** Returns a number of documents that certainly match, without enumerating any. */
  public int getMinimumCount(int maxDocument) {
    return this == ALL ? maxDocument : 0;
  }

  /** Moves the matching documents of a batch to its start, in order, and returns their number. */
  public abstract int retain(int[] documents, int count, Scratch scratch);

  /** Passes each match in the range to {@code consumer} once. */
  public void scan(int from, int to, Scratch scratch, BatchConsumer consumer) {
    long[] words = scratch.borrowLongs();
    WordExtractor extractor = new WordExtractor(scratch, consumer);
    for (int start = from; start < to; start += WINDOW_DOCUMENTS) {
      extractor.addWords(words, fillWindow(start, to, words, scratch), start);
    }
    extractor.finish();
    scratch.release(words);
  }

  /** Returns the number of matches in the range. */
  public int count(int from, int to, Scratch scratch) {
    if (scanNanos < wordNanos) {
      return countByScan(from, to, scratch);
    }
    long[] words = scratch.borrowLongs();
    int count = 0;
    for (int start = from; start < to; start += WINDOW_DOCUMENTS) {
      int wordCount = fillWindow(start, to, words, scratch);
      for (int i = 0; i < wordCount; i++) {
        count += Long.bitCount(words[i]);
      }
    }
    scratch.release(words);
    return count;
  }

  /** Adds 1 to {@code marks[i]} for each {@code documents[i]} that matches. */
  public void mark(int[] documents, int count, int[] marks, Scratch scratch) {
    int[] matches = scratch.borrowInts();
    System.arraycopy(documents, 0, matches, 0, count);
    int matchCount = retain(matches, count, scratch);
    for (int i = 0, matchIndex = 0; matchIndex < matchCount; i++) {
      int isMatch = isZero(documents[i] ^ matches[matchIndex]);
      marks[i] += isMatch;
      matchIndex += isMatch;
    }
    scratch.release(matches);
  }

  /** Lists the index in {@code documents} of each match, ascending, and returns their number. */
  public int findMatches(int[] documents, int count, int[] batchIndexes, Scratch scratch) {
    int[] marks = scratch.borrowInts();
    Arrays.fill(marks, 0, count, 0);
    mark(documents, count, marks, scratch);
    int matchCount = Compaction.listFlagged(marks, count, batchIndexes);
    scratch.release(marks);
    return matchCount;
  }

  /** Implements {@link #mark} for a matcher that has its own {@link #findMatches}. */
  final void markByIndexes(int[] documents, int count, int[] marks, Scratch scratch) {
    int[] batchIndexes = scratch.borrowInts();
    int matchCount = findMatches(documents, count, batchIndexes, scratch);
    for (int i = 0; i < matchCount; i++) {
      marks[batchIndexes[i]]++;
    }
    scratch.release(batchIndexes);
  }

  /** The complement of {@link #retain}. */
  final int remove(int[] documents, int count, Scratch scratch) {
    int[] marks = scratch.borrowInts();
    Arrays.fill(marks, 0, count, 0);
    mark(documents, count, marks, scratch);
    for (int i = 0; i < count; i++) {
      marks[i] ^= 1;
    }
    int keptCount = Compaction.retainFlagged(documents, marks, count);
    scratch.release(marks);
    return keptCount;
  }

  /** Writes the bitmap of the range to the start of {@code words}. Bits past it are arbitrary. */
  abstract void fillWords(int from, int to, long[] words, Scratch scratch);

  /** Intersects {@code words} with the bitmap of the range. */
  void andWords(int from, int to, long[] words, Scratch scratch) {
    long[] ownWords = scratch.borrowLongs();
    fillWords(from, to, ownWords, scratch);
    for (int i = 0, wordCount = countWords(to - from); i < wordCount; i++) {
      words[i] &= ownWords[i];
    }
    scratch.release(ownWords);
  }

  /** Unites {@code words} with the bitmap of the range. */
  void orWords(int from, int to, long[] words, Scratch scratch) {
    long[] ownWords = scratch.borrowLongs();
    fillWords(from, to, ownWords, scratch);
    for (int i = 0, wordCount = countWords(to - from); i < wordCount; i++) {
      words[i] |= ownWords[i];
    }
    scratch.release(ownWords);
  }

  /** Implements {@link #fillWords} for a matcher that has its own {@link #scan}. */
  final void fillWordsByScan(int from, int to, long[] words, Scratch scratch) {
    Arrays.fill(words, 0, countWords(to - from), 0);
    orWordsByScan(from, to, words, scratch);
  }

  /** Implements {@link #orWords} for a matcher that has its own {@link #scan}. */
  final void orWordsByScan(int from, int to, long[] words, Scratch scratch) {
    scan(
        from,
        to,
        scratch,
        (documents, count) -> {
          for (int i = 0; i < count; i++) {
            words[(documents[i] - from) >>> 6] |= 1L << documents[i];
          }
        });
  }

  final int countByScan(int from, int to, Scratch scratch) {
    int[] total = {0};
    scan(from, to, scratch, (_, count) -> total[0] += count);
    return total[0];
  }

  /** Returns the end of a range of about {@code width} documents; NaN selects all the rest. */
  public static int findRangeEnd(int from, float width, int maxDocument) {
    return width < maxDocument
        ? (int) Math.min((from + (long) width | 63) + 1, maxDocument)
        : maxDocument;
  }

  /** Returns 1 if the non-negative {@code value} is 0, else 0, without a branch. */
  private static int isZero(int value) {
    return (value - 1) >>> 31;
  }

  static float estimateWordScanNanos(float wordNanos, float density) {
    return wordNanos + 2 * WORD_OPERATION_NANOS + density * EXTRACTION_NANOS;
  }

  /** Fills the window that begins at {@code start}, and returns its number of words. */
  private int fillWindow(int start, int to, long[] words, Scratch scratch) {
    int end = Math.min(to, start + WINDOW_DOCUMENTS);
    fillWords(start, end, words, scratch);
    int wordCount = countWords(end - start);
    words[wordCount - 1] &= -1L >>> -end;
    return wordCount;
  }

  private static final class Constant extends Matcher {
    private final long word;

    Constant(long word) {
      super(word == 0 ? 0 : 1, word == 0 ? 0 : 0.3f, 0, 0);
      this.word = word;
    }

    @Override
    public int retain(int[] documents, int count, Scratch scratch) {
      return count & (int) word;
    }

    @Override
    public void scan(int from, int to, Scratch scratch, BatchConsumer consumer) {
      int[] documents = scratch.borrowInts();
      for (int start = from; word != 0 && start < to; start += Scratch.BATCH_SIZE) {
        int count = Math.min(to - start, Scratch.BATCH_SIZE);
        for (int i = 0; i < count; i++) {
          documents[i] = start + i;
        }
        consumer.accept(documents, count);
      }
      scratch.release(documents);
    }

    @Override
    public int count(int from, int to, Scratch scratch) {
      return (to - from) & (int) word;
    }

    @Override
    void fillWords(int from, int to, long[] words, Scratch scratch) {
      Arrays.fill(words, 0, countWords(to - from), word);
    }
  }
}
