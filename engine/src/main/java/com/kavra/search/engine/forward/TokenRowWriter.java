package com.kavra.search.engine.forward;

import static com.kavra.search.engine.forward.TokenRows.LANE_BYTES;
import static com.kavra.search.engine.forward.TokenRows.PADDING_BYTES;
import static org.apache.lucene.util.BitUtil.VH_LE_SHORT;

import com.kavra.search.engine.io.ArraySizes;
import com.kavra.search.engine.postings.Bm25;
import java.util.Arrays;

/**
 * Writes the {@link TokenRows} of a buffer chunk: it appends empty rows in the order of their
 * documents, and fills them in any order. One thread at a time writes. Any thread may read the rows
 * that were complete before it learned of their documents.
 */
public final class TokenRowWriter {
  private volatile int[] addresses = new int[1];
  private volatile TokenRows rows = new TokenRows(new byte[PADDING_BYTES]);

  /** Written last, so a reader that loads it first sees the addresses of all these rows. */
  private volatile int rowCount;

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
    int start = current[firstNewRow];
    long end = start + (positionCount + 1) * LANE_BYTES;
    long maxLaneCount =
        TokenRows.SPARE_LANE_COUNT + (long) document * TokenRows.MAX_MEAN_POSITION_COUNT;
    if (end > maxLaneCount * LANE_BYTES) {
      return false;
    }
    int minLength = Math.toIntExact(end + PADDING_BYTES);
    if (rows.bytes.length < minLength) {
      rows = new TokenRows(Arrays.copyOf(rows.bytes, minLength + minLength / 2));
    }
    rows.bytes[start] = (byte) Bm25.encodeLength(tokenCount);
    if (document + 1 >= current.length) {
      current = Arrays.copyOf(current, Math.max(document + 2, 2 * current.length));
      addresses = current;
    }
    Arrays.fill(current, firstNewRow + 1, document + 1, start);
    current[document + 1] = (int) end;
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
    byte[] bytes = rows.bytes;
    long offset = current[document] + (position + 1L) * LANE_BYTES;
    if (offset >= current[document + 1] || (short) VH_LE_SHORT.get(bytes, (int) offset) != 0) {
      return false;
    }
    VH_LE_SHORT.set(bytes, (int) offset, (short) (termId + 1));
    return true;
  }

  /** Returns the {@linkplain Signatures signature} of {@code document}, whose row is complete. */
  public long computeSignature(int document) {
    int[] current = addresses;
    int start = current[document];
    return Signatures.computeSignature(rows, start, (current[document + 1] - start) / LANE_BYTES);
  }

  /** Returns a reader of the rows that have been appended. */
  public RowSource openRows() {
    return new BufferedRows(rowCount, addresses, rows);
  }

  public long getMemoryBytes() {
    return ArraySizes.estimateHeapBytes((long) addresses.length * Integer.BYTES)
        + ArraySizes.estimateHeapBytes(rows.bytes.length);
  }
}
