package com.kavra.search.engine.search.postings;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.postings.Bm25;
import com.kavra.search.engine.postings.ImpactTiers;
import com.kavra.search.engine.postings.TermPostings;
import com.kavra.search.engine.search.cache.LeafValue;
import com.kavra.search.engine.search.match.Matcher;

/**
 * The documents of one leaf that match a term, a phrase or a pattern, live or not, with what BM25
 * needs to score them. Thread-safe, if a loader returned it.
 */
public interface Postings extends LeafValue {
  Postings EMPTY = new IndexedPostings(TermPostings.getEmptyPostings());

  /** Returns a new matcher of the documents, in a leaf of {@code maxDocument}. */
  Matcher matchDocuments(int maxDocument);

  /** Returns a matcher of only some of the documents, among them all with a frequency above 1. */
  Matcher matchRepeating(int maxDocument);

  /** Returns a frequency that no document exceeds. */
  float getMaxFrequency();

  /** Sets {@code frequencies[i]} to the frequency in {@code members[i]}, which is a member. */
  void gatherFrequencies(int[] members, int count, float[] frequencies, Scratch scratch);

  /** Returns the highest-scoring documents under {@code bm25} or a function near it. */
  ImpactTiers getTiers(Bm25 bm25);
}
