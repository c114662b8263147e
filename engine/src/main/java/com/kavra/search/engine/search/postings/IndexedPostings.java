package com.kavra.search.engine.search.postings;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.postings.Bm25;
import com.kavra.search.engine.postings.DocumentSet;
import com.kavra.search.engine.postings.ImpactTiers;
import com.kavra.search.engine.postings.IntSequence;
import com.kavra.search.engine.postings.TermFrequencies;
import java.util.Arrays;

/** The postings of one term, as its leaf has them. */
record IndexedPostings(TermFrequencies term) implements Postings {
  @Override
  public DocumentSet getDocuments() {
    return term.getDocuments();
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
      IntSequence starts = term.getLaterStarts();
      for (int i = 0; i < repeatingCount; i++) {
        frequencies[batchIndexes[i]] =
            (float) (1 + starts.get(ranks[i] + 1) - starts.get(ranks[i]));
      }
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
