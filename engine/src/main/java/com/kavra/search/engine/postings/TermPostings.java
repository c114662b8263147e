package com.kavra.search.engine.postings;

/**
 * The occurrences of one term in one leaf, in documents that are live or not. Every part can be
 * read at random, in constant time. Thread-safe.
 *
 * <p>Most documents have a term once. So there is one position for each document, and the few
 * documents that <em>repeat</em> the term form a second set, which locates their later positions.
 * The terms of a keyword field have only {@link #getDocuments}.
 */
public interface TermPostings {
  /** The postings of a term that no document has. */
  TermPostings EMPTY = new PostingsBuffer(/* hasPositions= */ true).createView(1, _ -> 0);

  /** Returns the size of {@link #getDocuments}, without opening it. */
  int getDocumentCount();

  DocumentSet getDocuments();

  /** Returns the lowest position in each document, by its rank in {@link #getDocuments}. */
  IntSequence getFirstPositions();

  /** Returns the documents that have the term more than once. */
  DocumentSet getRepeatingDocuments();

  /**
   * Returns an index in {@link #getLaterPositions} for each repeating document by its rank, and one
   * more. A document's positions end where those of the next start.
   */
  IntSequence getLaterStarts();

  /** Returns all but the first position of each repeating document. */
  IntSequence getLaterPositions();

  /** Returns the documents that score highest under {@code bm25} or a function near it. */
  ImpactTiers getTiers(Bm25 bm25);

  /** Returns the approximate heap size. */
  long getMemoryBytes();
}
