package com.kavra.search.engine.search.rank;

import com.kavra.search.engine.postings.FieldLengths;
import com.kavra.search.engine.postings.LengthStratum;
import com.kavra.search.engine.postings.set.BlockSet;
import com.kavra.search.engine.search.score.Scorer;
import com.kavra.search.engine.search.score.TermScorer;
import com.kavra.search.engine.search.sort.HitCollector;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Prunes an order that is led by descending score. It takes a cached ranking and the best documents
 * of single terms, and then the blocks of the weightiest field's shortest documents.
 */
public final class ScorePruning implements Pruning {
  /** So few matches seldom fill the page, and each stratum would be planned for nothing. */
  private static final float MIN_DENSITY_FOR_STRATA = 1e-4f;

  private final Scorer scorer;

  private final HitCollector collector;
  private final float filterDensity;
  private final List<TierSource> firstSources;

  /** The terms of the field whose lengths order the blocks. */
  private final List<TermScorer> leadingTerms = new ArrayList<>();

  private List<LengthStratum> strata = LengthStratum.UNKNOWN_LENGTHS;

  /** {@code firstSources} are taken before the tiers of terms. */
  public ScorePruning(
      Scorer scorer, HitCollector collector, float filterDensity, List<TierSource> firstSources) {
    this.filterDensity = filterDensity;
    this.scorer = scorer;

    this.collector = collector;
    this.firstSources = firstSources;
  }

  @Override
  public Candidates selectCandidates() {
    float minScore = collector.getMinCompetitiveScore();
    Scorer reduced = scorer.removeUncompetitive(minScore);
    return new Candidates(reduced.matchCompetitive(minScore), reduced);
  }

  @Override
  public List<TierSource> createTierSources() {
    List<TierSource> sources = new ArrayList<>(firstSources);
    TierSource cooccurrences = CooccurrenceTierSource.create(scorer, collector, filterDensity);
    if (cooccurrences != null) {
      sources.add(cooccurrences);
    }
    sources.add(new ImpactTierSource(scorer, collector));
    return sources;
  }

  @Override
  public @Nullable BlockSet startBlocks(int index) {
    if (index == 0 && scorer.getMatcher().getDensity() >= MIN_DENSITY_FOR_STRATA) {
      chooseLeadingField();
    }
    if (index == strata.size()) {
      return null;
    }
    for (TermScorer term : leadingTerms) {
      term.raiseMinNorm(strata.get(index).minNorm());
    }
    return strata.get(index).blocks();
  }

  /** Equal scores all pass the threshold. */
  @Override
  public boolean defersFilters() {
    return !scorer.isConstant();
  }

  private void chooseLeadingField() {
    scorer.visitTerms(leadingTerms::add);
    TermScorer best = null;
    for (TermScorer term : leadingTerms) {
      best = best == null || term.getUpperBound() > best.getUpperBound() ? term : best;
    }
    if (best != null) {
      FieldLengths lengths = best.getLengths();
      leadingTerms.removeIf(term -> !term.getLengths().equals(lengths));
      strata = lengths.getStrata();
    }
  }
}
