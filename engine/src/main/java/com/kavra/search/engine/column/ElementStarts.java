package com.kavra.search.engine.column;

import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the elements of one nested level of a segment, in the order of their documents. It takes
 * 4 bytes for a document, 8 if some have no element, and 1.5 bits for an element. Immutable.
 */
public final class ElementStarts {
  /** The first element of each document, and then the number of elements. */
  private final int[] starts;

  /** Has a bit for the first element of each document. */
  private final long[] firstElements;

  /** For each word of {@link #firstElements}, the number of bits in the earlier ones. */
  private final int[] ranks;

  /** The documents that have an element. Null if no other document precedes one of them. */
  private final int @Nullable [] documentsByRank;

  /** {@code elementCounts} is called once for each document, in order. */
  ElementStarts(int documentCount, IntUnaryOperator elementCounts) {
    starts = new int[documentCount + 1];
    for (int document = 0; document < documentCount; document++) {
      starts[document + 1] = Math.addExact(starts[document], elementCounts.applyAsInt(document));
    }

    firstElements = new long[Math.ceilDiv(getElementCount(), Long.SIZE)];
    boolean hasGap = false;
    for (int document = 0, rank = 0; document < documentCount; document++) {
      if (countElements(document) > 0) {
        firstElements[starts[document] >>> 6] |= 1L << starts[document];
        hasGap |= rank++ != document;
      }
    }
    ranks = new int[firstElements.length];
    for (int word = 1; word < ranks.length; word++) {
      ranks[word] = ranks[word - 1] + Long.bitCount(firstElements[word - 1]);
    }
    documentsByRank =
        hasGap
            ? IntStream.range(0, documentCount).filter(it -> countElements(it) > 0).toArray()
            : null;
  }

  public int getDocumentCount() {
    return starts.length - 1;
  }

  public int getElementCount() {
    return starts[starts.length - 1];
  }

  /** Returns the first element of {@code document}, which may be {@link #getDocumentCount}. */
  public int getStart(int document) {
    return starts[document];
  }

  public int getDocument(int element) {
    // The shift drops the bits of later elements.
    int rank = ranks[element >>> 6] + Long.bitCount(firstElements[element >>> 6] << ~element) - 1;
    return documentsByRank == null ? rank : documentsByRank[rank];
  }

  int countElements(int document) {
    return starts[document + 1] - starts[document];
  }

  long getMemoryBytes() {
    long intCount =
        (long) starts.length
            + ranks.length
            + (documentsByRank == null ? 0 : documentsByRank.length);
    return intCount * Integer.BYTES + (long) firstElements.length * Long.BYTES;
  }
}
