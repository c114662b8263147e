package com.kavra.search.engine.postings;

import com.kavra.search.engine.postings.file.IntSequence;
import com.kavra.search.engine.postings.set.DocumentSet;

/**
 * The part of {@link TermPostings} that matching and scoring a single term need: its documents, and
 * how often each has it. Thread-safe.
 */
public interface TermFrequencies {
  DocumentSet getDocuments();

  /** Returns the size of {@link #getDocuments}, without opening it. */
  default int getDocumentCount() {
    return getDocuments().getSize();
  }

  /** Returns the size of {@link #getRepeatingDocuments}, without opening it. */
  default int getRepeatingCount() {
    return getRepeatingDocuments().getSize();
  }

  /** Returns a frequency that no document exceeds. */
  int getMaxFrequency();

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
