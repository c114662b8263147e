package com.kavra.search.engine.postings;

import org.apache.lucene.util.BytesRef;

/** The terms of a field to which documents are still being added. */
public interface GrowingTerms extends FieldTerms {
  /** Reads one term's postings as they are added. Not thread-safe. */
  interface Follower {
    /**
     * Appends the postings from where the last call ended, or from the start, up to at most {@code
     * documentCount}, which a snapshot of the leaf has. Returns the count that it has reached,
     * which is lower for a long list.
     */
    int readNextPart(int documentCount, PostingsBuffer target);
  }

  /** Returns a follower of {@code term}, which the field has. */
  Follower followTerm(BytesRef term);
}
