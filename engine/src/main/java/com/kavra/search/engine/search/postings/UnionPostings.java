package com.kavra.search.engine.search.postings;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.postings.Bm25;
import com.kavra.search.engine.postings.ImpactTiers;
import com.kavra.search.engine.search.match.Disjunction;
import com.kavra.search.engine.search.match.Matcher;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/** The documents of two or more postings, each with its highest frequency in any of them. */
record UnionPostings(List<IndexedPostings> parts) implements Postings {
  /** The objects of a part, which a term that is read in place does not count. */
  static final int PART_BYTES = 384;

  static Postings unite(List<IndexedPostings> parts) {
    return switch (parts.size()) {
      case 0 -> EMPTY;
      case 1 -> parts.getFirst();
      default -> new UnionPostings(List.copyOf(parts));
    };
  }

  @Override
  public Matcher matchDocuments(int maxDocument) {
    return uniteMatchers(part -> part.matchDocuments(maxDocument));
  }

  @Override
  public Matcher matchRepeating(int maxDocument) {
    return uniteMatchers(part -> part.matchRepeating(maxDocument));
  }

  @Override
  public float getMaxFrequency() {
    float maxFrequency = 1;
    for (IndexedPostings part : parts) {
      maxFrequency = Math.max(maxFrequency, part.getMaxFrequency());
    }
    return maxFrequency;
  }

  @Override
  public void gatherFrequencies(int[] members, int count, float[] frequencies, Scratch scratch) {
    Arrays.fill(frequencies, 0, count, 1);
    for (IndexedPostings part : parts) {
      part.raiseFrequencies(members, count, frequencies, scratch);
    }
  }

  @Override
  public ImpactTiers getTiers(Bm25 bm25) {
    return ImpactTiers.UNBOUNDED;
  }

  @Override
  public long getMemoryBytes() {
    long byteCount = 0;
    for (IndexedPostings part : parts) {
      byteCount += PART_BYTES + part.getMemoryBytes();
    }
    return byteCount;
  }

  private Matcher uniteMatchers(Function<IndexedPostings, Matcher> matcherFactory) {
    Matcher[] matchers = new Matcher[parts.size()];
    Arrays.setAll(matchers, i -> matcherFactory.apply(parts.get(i)));
    return Disjunction.unite(matchers);
  }
}
