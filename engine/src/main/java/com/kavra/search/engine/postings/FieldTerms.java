package com.kavra.search.engine.postings;

import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** The terms of one text or keyword field in one leaf. Thread-safe. */
public interface FieldTerms {
  /** Reads the postings of one term in parts of bounded length. Not thread-safe. */
  @FunctionalInterface
  interface Decoder {
    /** Decodes one part, and returns the postings if that was the last. */
    @Nullable TermPostings decodeNextPart();
  }

  /** Returns whether the postings have frequencies and positions, as those of text fields do. */
  boolean hasPositions();

  /** Returns a new iterator, positioned before the first term. */
  TermIterator openIterator();

  /** Returns the postings of {@code term}, which are empty if the leaf lacks it. */
  default TermPostings findPostings(BytesRef term) {
    TermIterator iterator = openIterator();
    return iterator.seekExact(term) ? iterator.openPostings() : TermPostings.getEmptyPostings();
  }

  /** Like {@link #findPostings}, for a caller that can end its time slice between two parts. */
  default Decoder openDecoder(BytesRef term) {
    return () -> findPostings(term);
  }
}
