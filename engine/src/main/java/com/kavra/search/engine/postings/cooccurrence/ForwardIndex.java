package com.kavra.search.engine.postings.cooccurrence;

import com.kavra.search.engine.io.Prefetch;
import java.util.Map;

/**
 * The frequent terms of each document of a segment, in one text field. Terms are numbered from the
 * most frequent. A document's <em>row</em> has the number of each of its terms, ascending, once for
 * each occurrence up to {@link ScoreClass#MAX_FREQUENCY}. Immutable once it is built.
 */
public final class ForwardIndex {
  /** The number of every term that is too rare to be in the rows. */
  public static final int RARE_TERM = Character.MAX_VALUE;

  /** Rows are located relative to the start of their <em>group</em> of this many documents. */
  static final int GROUP_SIZE = 64;

  private static final int TERM_BYTES = 80;

  private final Map<String, Integer> termNumbers;
  private final long[] groupStarts;
  private final PagedChars rowEnds;
  private final PagedChars rows;

  ForwardIndex(
      Map<String, Integer> termNumbers, long[] groupStarts, PagedChars rowEnds, PagedChars rows) {
    this.termNumbers = termNumbers;
    this.groupStarts = groupStarts;
    this.rowEnds = rowEnds;
    this.rows = rows;
  }

  /** Returns the number of {@code term}, or {@link #RARE_TERM}. */
  public int findTermNumber(String term) {
    return termNumbers.getOrDefault(term, RARE_TERM);
  }

  /** Returns how many terms have a number. */
  public int getTermCount() {
    return termNumbers.size();
  }

  public long getMemoryBytes() {
    return (long) termNumbers.size() * TERM_BYTES
        + (long) groupStarts.length * Long.BYTES
        + rowEnds.getMemoryBytes()
        + rows.getMemoryBytes();
  }

  /** Finds the rows of a batch of documents, and loads their starts into the processor's cache. */
  void locateRows(int[] documents, int count, long[] starts, int[] lengths) {
    for (int i = 0; i < count; i++) {
      int document = documents[i];
      int offset = document % GROUP_SIZE == 0 ? 0 : rowEnds.get(document - 1);
      starts[i] = groupStarts[document / GROUP_SIZE] + offset;
      lengths[i] = rowEnds.get(document) - offset;
    }
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += rows.get(starts[i]);
    }
    Prefetch.consume(sum);
  }

  /** Returns the term number at {@code index} of all rows. */
  int getTermNumber(long index) {
    return rows.get(index);
  }
}
