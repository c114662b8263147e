package com.kavra.search.engine.postings;

/**
 * The part of {@link TermPostings} that matching and scoring a single term need: its documents, and
 * how often each has it. Thread-safe.
 */
public interface TermFrequencies {
  DocumentSet getDocuments();

  /** Returns the documents that have the term more than once. */
  DocumentSet getRepeatingDocuments();

  /**
   * Returns an index in {@link TermPostings#getLaterPositions} for each repeating document by its
   * rank, and one more. A document's positions end where those of the next start.
   */
  IntSequence getLaterStarts();

  /** Returns the documents that score highest under {@code bm25} or a function near it. */
  ImpactTiers getTiers(Bm25 bm25);

  /** Returns the approximate heap size. */
  long getMemoryBytes();
}
