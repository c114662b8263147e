package com.kavra.search.engine.search.postings;

import com.kavra.search.engine.search.cache.LeafValue;
import com.kavra.search.engine.search.match.DocumentSet;
import com.kavra.search.engine.search.match.Matcher;
import org.jspecify.annotations.Nullable;

/**
 * The documents of one leaf that match a term, a phrase or a pattern, live or not, with what BM25
 * needs to score them. Immutable.
 *
 * @param impacts by rank, the frequency in the high byte and the length code in the low byte; empty
 *     for a set without scores
 * @param exactFrequencies by rank; null unless a frequency is fractional or exceeds 255
 */
public record Postings(
    DocumentSet documents, char[] impacts, float @Nullable [] exactFrequencies, ImpactTiers tiers)
    implements LeafValue {
  static final int MAX_PACKED_FREQUENCY = 255;

 static final Postings EMPTY = withoutScores(DocumentSet.fromSortedArray(new int[0], 0, 1));

  static Postings withoutScores(DocumentSet documents) {
    return new Postings(documents, new char[0], null, ImpactTiers.NONE);
  }

  /** Returns the documents as a matcher, which is {@link Matcher#NONE} if there are none. */
  public Matcher getMatcher() {
    return documents.getSize() == 0 ? Matcher.NONE : documents;
  }

  /** Returns the BM25 saturation of the document with {@code rank}. */
  public float computeSaturation(int rank, Bm25 bm25) {
    int impact = impacts[rank];
    float frequency = exactFrequencies == null ? impact >>> 8 : exactFrequencies[rank];
    return bm25.computeSaturation(frequency, impact & 0xFF);
  }

  @Override
 public int touch() { return documents.touch() + impacts.length + tiers.maxSaturations().length; }

 @Override
 public long getMemoryBytes() {
    return documents.getMemoryBytes()
        + (long) impacts.length * (exactFrequencies == null ? 2 : 6)
        + (long) tiers.documents().length * Integer.BYTES;
  }
}
