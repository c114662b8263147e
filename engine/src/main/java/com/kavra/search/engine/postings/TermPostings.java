package com.kavra.search.engine.postings;

import com.kavra.search.engine.postings.file.IntSequence;

/**
 * The occurrences of one term in one leaf, in documents that are live or not. Every part can be
 * read at random, in constant time. Thread-safe.
 *
 * <p>Most documents have a term once. So there is one position for each document, and the few
 * documents that <em>repeat</em> the term form a second set, which locates their later positions.
 * The terms of a keyword field have only {@link #getDocuments}.
 */
public interface TermPostings extends TermFrequencies {
  /** Returns the postings of a term that no document has. */
  static TermPostings getEmptyPostings() {
    return DecodedPostings.EMPTY;
  }

  /** Returns the lowest position in each document, by its rank in {@link #getDocuments}. */
  IntSequence getFirstPositions();

  /** Returns all but the first position of each repeating document. */
  IntSequence getLaterPositions();

  /** Receives one occurrence of a term. */
  interface OccurrenceVisitor {
    void visitOccurrence(int document, int position);
  }

  /** Returns the number of positions in all documents. */
  default int countOccurrences() {
    return getDocumentCount()
        + (getRepeatingCount() == 0 ? 0 : getLaterStarts().get(getRepeatingCount()));
  }

  /** Passes every position to {@code visitor}, in order. It may be preempted. */
  default void visitOccurrences(OccurrenceVisitor visitor) {
    PostingsBuffer buffer = new PostingsBuffer(/* hasPositions= */ true);
    buffer.appendPostings(this);
    buffer.visitOccurrences(visitor);
  }
}
