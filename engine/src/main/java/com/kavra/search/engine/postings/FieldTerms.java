package com.kavra.search.engine.postings;

import org.apache.lucene.util.BytesRef;

/** The terms of one text or keyword field in one leaf. Thread-safe. */
public interface FieldTerms {
  /** Returns whether the postings have frequencies and positions, as those of text fields do. */
  boolean hasPositions();

  /** Returns a new iterator, positioned before the first term. */
  TermIterator openIterator();

  /** Returns the postings of {@code term}, which are empty if the leaf lacks it. */
  default TermPostings findPostings(BytesRef term) {
    TermIterator iterator = openIterator();
    return iterator.seekExact(term) ? iterator.openPostings() : TermPostings.getEmptyPostings();
  }
}
