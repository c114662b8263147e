package com.kavra.search.engine.postings;

import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Visits the terms of a field in the order of their bytes. A returned term is valid until the next
 * move, and may have no postings. Not thread-safe.
 */
public interface TermIterator {
  /** Moves to {@code term} and returns true. If it is absent, the position is undefined. */
  boolean seekExact(BytesRef term);

  /** Moves to the first term that is at least {@code target}, and returns it or null. */
  @Nullable BytesRef seekCeiling(BytesRef target);

  /** Moves to the next term, and returns it or null. */
  @Nullable BytesRef nextTerm();

  /** Returns the postings of the current term, which stay valid after the iterator moves. */
  TermPostings openPostings();

  /** Appends the postings of the current term to {@code target}. */
  void readPostings(PostingsBuffer target);

  /** Returns {@link TermPostings#countOccurrences} of the current term. */
  default int countOccurrences() {
    return openPostings().countOccurrences();
  }
}
