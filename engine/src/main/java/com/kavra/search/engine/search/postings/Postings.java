package com.kavra.search.engine.search.postings;

import com.kavra.search.engine.search.cache.LeafValue;
import com.kavra.search.engine.search.match.DocumentSet;
import com.kavra.search.engine.search.match.Matcher;

/**
 * The documents of one leaf that match a term, a phrase or a pattern, live or not, with what BM25
 * needs to score them. Immutable.
 *
 * @param impacts empty for a set without scores
 */
public record Postings(DocumentSet documents, Impacts impacts, ImpactTiers tiers)
    implements LeafValue {
  private static final Impacts NO_IMPACTS = new Impacts.Packed(new char[0]);

  static final Postings EMPTY = withoutScores(DocumentSet.fromSortedArray(new int[0], 0, 1));

  static Postings withoutScores(DocumentSet documents) {
    return new Postings(documents, NO_IMPACTS, ImpactTiers.NONE);
  }

  /** Returns the documents as a matcher, which is {@link Matcher#NONE} if there are none. */
  public Matcher getMatcher() {
    return documents.getSize() == 0 ? Matcher.NONE : documents;
  }

  @Override
  public int touch() {
    return (int) (documents.getMemoryBytes() + impacts.getMemoryBytes())
        + tiers.maxSaturations().length;
  }

  @Override
  public long getMemoryBytes() {
    return documents.getMemoryBytes()
        + impacts.getMemoryBytes()
        + (long) tiers.documents().length * Integer.BYTES;
  }
}
