package com.kavra.search.engine.search.postings;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.postings.Bm25;
import com.kavra.search.engine.postings.ImpactTiers;
import com.kavra.search.engine.postings.TermPostings;
import com.kavra.search.engine.search.match.Conjunction;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.match.ProbeMatcher;
import java.util.List;
import java.util.function.Function;

/**
 * An exact phrase whose positions are compared only in the documents that a search still needs
 * after its other conditions and its threshold. It is never cached. Not thread-safe.
 *
 * <p>The phrase occurs no more often in a document than any of its terms, so their bounds hold for
 * it.
 */
final class LazyPhrasePostings implements Postings {
  /** The assumed share of the documents with all the terms that have the phrase. */
  private static final float PHRASE_SHARE = 0.1f;

  private final List<Postings> terms;
  private final PhraseEvaluator evaluator;

  /**
   * Creates the postings of {@code phrase}; {@code slots} and {@code terms} have the only term of
   * each slot.
   */
  LazyPhrasePostings(
      PostingsKey.Phrase phrase, List<List<TermPostings>> slots, List<Postings> terms) {
    this.terms = terms;
    this.evaluator = new PhraseEvaluator(phrase, slots);
  }

  @Override
  public Matcher matchDocuments(int maxDocument) {
    return matchPhrase(term -> term.matchDocuments(maxDocument));
  }

  @Override
  public Matcher matchRepeating(int maxDocument) {
    return matchPhrase(term -> term.matchRepeating(maxDocument));
  }

  @Override
  public float getMaxFrequency() {
    float maxFrequency = Float.POSITIVE_INFINITY;
    for (Postings term : terms) {
      maxFrequency = Math.min(maxFrequency, term.getMaxFrequency());
    }
    return maxFrequency;
  }

  @Override
  public void gatherFrequencies(int[] members, int count, float[] frequencies, Scratch scratch) {
    evaluator.computeFrequencies(members, count, frequencies, scratch);
  }

  @Override
  public ImpactTiers getTiers(Bm25 bm25) {
    float maxSaturation = Float.POSITIVE_INFINITY;
    for (Postings term : terms) {
      ImpactTiers tiers = term.getTiers(bm25);
      maxSaturation =
          Math.min(
              maxSaturation,
              tiers.maxSaturations()[0] * bm25.getSaturationBoundFactor(tiers.averageLength()));
    }
    return ImpactTiers.withBoundOnly(maxSaturation, bm25.getAverageLength());
  }

  @Override
  public long getMemoryBytes() {
    return 0;
  }

  private Matcher matchPhrase(Function<Postings, Matcher> termMatcher) {
    Matcher[] conditions = new Matcher[terms.size() + 1];
    for (int i = 0; i < terms.size(); i++) {
      conditions[i] = termMatcher.apply(terms.get(i));
    }
    conditions[terms.size()] =
        new ProbeMatcher(PHRASE_SHARE, evaluator.getDocumentNanos()) {
          @Override
          public int retain(int[] documents, int count, Scratch scratch) {
            return retainPhrase(documents, count, scratch);
          }
        };
    return Conjunction.intersect(conditions);
  }

  private int retainPhrase(int[] documents, int count, Scratch scratch) {
    float[] frequencies = scratch.borrowFloats();
    evaluator.computeFrequencies(documents, count, frequencies, scratch);
    int keptCount = 0;
    for (int i = 0; i < count; i++) {
      documents[keptCount] = documents[i];
      keptCount += frequencies[i] > 0 ? 1 : 0;
    }
    scratch.release(frequencies);
    return keptCount;
  }
}
