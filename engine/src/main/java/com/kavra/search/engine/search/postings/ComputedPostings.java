package com.kavra.search.engine.search.postings;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.postings.Bm25;
import com.kavra.search.engine.postings.ImpactTiers;
import com.kavra.search.engine.postings.set.DocumentSet;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.match.SetMatcher;

/**
 * The postings of a phrase or a pattern, which a search computed from those of its terms.
 *
 * @param frequencies by rank
 */
record ComputedPostings(
    DocumentSet documents, float[] frequencies, float maxFrequency, ImpactTiers tiers)
    implements Postings {

  @Override
  public Matcher matchDocuments(int maxDocument) {
    return SetMatcher.matchSet(documents, maxDocument);
  }

  @Override
  public Matcher matchRepeating(int maxDocument) {
    return matchDocuments(maxDocument);
  }

  @Override
  public float getMaxFrequency() {
    return maxFrequency;
  }

  @Override
  public void gatherFrequencies(int[] members, int count, float[] target, Scratch scratch) {
    int[] batchIndexes = scratch.borrowInts();
    int[] ranks = scratch.borrowInts();
    documents.findRanks(members, count, batchIndexes, ranks, scratch);
    for (int i = 0; i < count; i++) {
      target[i] = frequencies[ranks[i]];
    }
    scratch.release(ranks);
    scratch.release(batchIndexes);
  }

  @Override
  public ImpactTiers getTiers(Bm25 bm25) {
    return tiers;
  }

  @Override
  public int touch() {
    return documents.getSize() + frequencies.length + tiers.maxSaturations().length;
  }

  @Override
  public long getMemoryBytes() {
    return documents.getMemoryBytes()
        + (long) frequencies.length * Float.BYTES
        + (long) tiers.getDocumentCount() * Integer.BYTES;
  }
}
