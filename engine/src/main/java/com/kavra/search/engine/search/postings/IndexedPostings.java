package com.kavra.search.engine.search.postings;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.postings.Bm25;
import com.kavra.search.engine.postings.ImpactTiers;
import com.kavra.search.engine.postings.TermFrequencies;
import com.kavra.search.engine.postings.set.DocumentSet;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.match.SetMatcher;
import com.kavra.search.engine.search.terms.SegmentTerm;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The postings of one term, as its leaf has them.
 *
 * @param segmentTerm null unless the leaf is a large segment
 */
record IndexedPostings(TermFrequencies term, @Nullable SegmentTerm segmentTerm)
    implements Postings {
  IndexedPostings(TermFrequencies term) {
    this(term, null);
  }

  @Override
  public Matcher matchDocuments(int maxDocument) {
    return SetMatcher.matchTerm(term, segmentTerm, maxDocument);
  }

  @Override
  public Matcher matchRepeating(int maxDocument) {
    return SetMatcher.matchLazily(
        term::getRepeatingDocuments, term.getRepeatingCount(), maxDocument);
  }

  @Override
  public float getMaxFrequency() {
    return (float) term.getMaxFrequency();
  }

  @Override
  public void gatherFrequencies(int[] members, int count, float[] frequencies, Scratch scratch) {
    Arrays.fill(frequencies, 0, count, 1);
    DocumentSet repeating = term.getRepeatingDocuments();
    if (repeating.getSize() == 0) {
      return;
    }
    int[] batchIndexes = scratch.borrowInts();
    int[] ranks = scratch.borrowInts();
    int repeatingCount = repeating.findRanks(members, count, batchIndexes, ranks, scratch);
    if (repeatingCount > 0) {
      int[] ends = scratch.borrowInts();
      for (int i = 0; i < repeatingCount; i++) {
        ends[i] = ranks[i] + 1;
      }
      term.getLaterStarts().gather(ends, repeatingCount, ends, scratch);
      term.getLaterStarts().gather(ranks, repeatingCount, ranks, scratch);
      for (int i = 0; i < repeatingCount; i++) {
        frequencies[batchIndexes[i]] = (float) (1 + ends[i] - ranks[i]);
      }
      scratch.release(ends);
    }
    scratch.release(ranks);
    scratch.release(batchIndexes);
  }

  @Override
  public ImpactTiers getTiers(Bm25 bm25) {
    return term.getTiers(bm25);
  }

  @Override
  public long getMemoryBytes() {
    return term.getMemoryBytes();
  }
}
