package com.kavra.search.engine.forward;

import static com.kavra.search.engine.forward.TokenRows.LANES_PER_WORD;
import static com.kavra.search.engine.forward.TokenRows.LANE_BITS;
import static com.kavra.search.engine.forward.TokenRows.LANE_MASK;
import static com.kavra.search.engine.forward.TokenRows.OFFSET_MASK;
import static com.kavra.search.engine.forward.TokenRows.PAGE_SHIFT;
import static com.kavra.search.engine.forward.TokenRows.UNROLLED_WORD_COUNT;

import com.kavra.search.engine.io.ArraySizes;
import com.kavra.search.engine.postings.Bm25;
import java.util.Arrays;

/**
 * Writes {@link TokenRows}: it appends empty rows in the order of their documents, and fills them
 * in any order. One thread at a time writes. Any thread may read the rows that were complete before
 * it learned of their documents.
 */
public final class TokenRowWriter {
  /** The mean number of positions above which a field has no rows, for the heap that they take. */
  public static final int MAX_MEAN_POSITION_COUNT = 40;

  /** A page and its header fill whole regions of G1, which therefore never copies it. */
  private static final int PAGE_LENGTH = (1 << PAGE_SHIFT) - 8;

  private static final int MAX_PAGE_COUNT = 1 << (Integer.SIZE - 1 - PAGE_SHIFT);

  /** The words by which the first rows may exceed {@link #MAX_MEAN_POSITION_COUNT}. */
  private static final int SPARE_WORD_COUNT = 1 << 12;

  private final long expectedWordCount;
  private volatile int[] addresses;
  private volatile long[][] pages = {new long[UNROLLED_WORD_COUNT]};

  /** Written last, so a reader that loads it first sees the addresses of all these rows. */
  private volatile int rowCount;

  /** Creates a writer with room for {@code expectedRowCount} rows of {@code meanPositionCount}. */
  public TokenRowWriter(int expectedRowCount, float meanPositionCount) {
    addresses = new int[expectedRowCount + 1];
    expectedWordCount = estimateWordCount(expectedRowCount, meanPositionCount);
  }

  /** Returns about the heap that {@code rowCount} rows of {@code meanPositionCount} take. */
  public static long estimateMemoryBytes(int rowCount, float meanPositionCount) {
    return (long) rowCount * Integer.BYTES
        + estimateWordCount(rowCount, meanPositionCount) * Long.BYTES;
  }

  /**
   * Appends the empty row of {@code document}, which follows all earlier ones. Returns false if the
   * rows would be too long, after which they must be discarded.
   *
   * @param positionCount exceeds every position of the document
   * @param tokenCount the length of its field
   */
  public boolean tryAppendRow(int document, long positionCount, int tokenCount) {
    int firstNewRow = rowCount;
    int[] current = addresses;
    int previousEnd = current[firstNewRow];
    long wordCount = positionCount / LANES_PER_WORD + 1;
    long maxAddress = SPARE_WORD_COUNT + (long) document * MAX_MEAN_POSITION_COUNT / LANES_PER_WORD;
    if (previousEnd + wordCount > maxAddress || wordCount > PAGE_LENGTH / 2) {
      return false;
    }
    int start = previousEnd;
    if ((start & OFFSET_MASK) + wordCount + UNROLLED_WORD_COUNT > PAGE_LENGTH) {
      if (pages.length == MAX_PAGE_COUNT) {
        return false;
      }
      start = pages.length << PAGE_SHIFT;
    }
    int end = start + (int) wordCount;
    reservePage(end)[start & OFFSET_MASK] = Bm25.encodeLength(tokenCount);
    if (document + 1 >= current.length) {
      current = Arrays.copyOf(current, Math.max(document + 2, 2 * current.length));
      addresses = current;
    }
    for (int row = firstNewRow; row <= document; row++) {
      current[row] = start;
    }
    current[document + 1] = end;
    rowCount = document + 1;
    return true;
  }

  /**
   * Stores an occurrence of {@code termId}. Returns false if {@code position} has a term already,
   * or is not in the row of {@code document}, after which the rows must be discarded.
   */
  public boolean trySetTerm(int document, int position, int termId) {
    if (document >= rowCount) {
      return false;
    }
    int[] current = addresses;
    long[] page = pages[current[document] >>> PAGE_SHIFT];
    int lane = position + 1;
    int wordIndex = lane >>> 2;
    int offset = (current[document] & OFFSET_MASK) + wordIndex;
    if (wordIndex >= current[document + 1] - current[document]
        || offset >= page.length
        || (page[offset] >>> (lane * LANE_BITS) & LANE_MASK) != 0) {
      return false;
    }
    page[offset] |= (termId + 1L) << (lane * LANE_BITS);
    return true;
  }

  /** Returns a reader of the rows that have been appended. */
  public TokenRows openRows() {
    return new TokenRows(rowCount, addresses, pages);
  }

  public long getMemoryBytes() {
    long byteCount = ArraySizes.estimateHeapBytes((long) addresses.length * Integer.BYTES);
    for (long[] page : pages) {
      byteCount += ArraySizes.estimateHeapBytes((long) page.length * Long.BYTES);
    }
    return byteCount;
  }

  /** Returns the page of {@code endAddress}, which then reaches beyond it by its padding. */
  private long[] reservePage(int endAddress) {
    int pageIndex = endAddress >>> PAGE_SHIFT;
    int minLength = (endAddress & OFFSET_MASK) + UNROLLED_WORD_COUNT;
    long[][] current = pages;
    long[] page = pageIndex < current.length ? current[pageIndex] : new long[0];
    if (page.length < minLength) {
      long expectedLength = expectedWordCount - ((long) pageIndex << PAGE_SHIFT);
      long length = Math.max(expectedLength, minLength + minLength / 2L);
      page = Arrays.copyOf(page, (int) Math.min(PAGE_LENGTH, length));
      long[][] grown = Arrays.copyOf(current, pageIndex + 1);
      grown[pageIndex] = page;
      pages = grown;
    }
    return page;
  }

  /** A row has one more lane than positions, and half of its last word is padding. */
  private static long estimateWordCount(int rowCount, float meanPositionCount) {
    return (long) (rowCount * (meanPositionCount + 2.7) / LANES_PER_WORD);
  }
}
