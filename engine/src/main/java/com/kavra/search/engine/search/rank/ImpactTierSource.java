package com.kavra.search.engine.search.rank;

import com.kavra.search.engine.search.score.Scorer;
import com.kavra.search.engine.search.score.TermScorer;
import com.kavra.search.engine.search.sort.HitCollector;
import java.nio.IntBuffer;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/** Takes the best documents of single terms, each of which lowers the bound of all others. */
final class ImpactTierSource implements TierSource {
  /** Tiers may cost this share of the scan that they could save. */
  private static final float MAX_COST_SHARE = 0.15f;

  /** The cost of a tier however small it is: a few rounds of dependent cache misses. */
  private static final float TIER_NANOS = 1_500;

  private final Scorer scorer;
  private final HitCollector collector;
  private float spentNanos;

  ImpactTierSource(Scorer scorer, HitCollector collector) {
    this.scorer = scorer;
    this.collector = collector;
  }

  @Override
  public @Nullable IntBuffer takeTier(DoubleSupplier scanCost) {
    TermScorer term = scorer.selectTerm();
    if (term == null || isRankingComplete()) {
      return null;
    }
    spentNanos += TIER_NANOS + term.getNextTierSize() * DOCUMENT_NANOS;
    return spentNanos > MAX_COST_SHARE * scanCost.getAsDouble() ? null : term.takeTier();
  }

  @Override
  public boolean isRankingComplete() {
    return scorer.getUpperBound() < collector.getMinCompetitiveScore();
  }

  @Override
  public boolean isMostlyUncompetitive() {
    return collector.getMinCompetitiveScore() > 0 && scorer.selectTerm() != null;
  }
}
