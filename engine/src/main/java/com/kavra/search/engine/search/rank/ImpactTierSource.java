package com.kavra.search.engine.search.rank;

import com.kavra.search.engine.search.score.Scorer;
import com.kavra.search.engine.search.score.TermScorer;
import com.kavra.search.engine.search.sort.TopHits;
import java.nio.IntBuffer;
import org.jspecify.annotations.Nullable;

/** Takes the best documents of single terms, each of which lowers the bound of all others. */
final class ImpactTierSource implements TierSource {
  /** Tiers may cost this share of the scan that they could save. */
  private static final float MAX_COST_SHARE = 0.2f;

  /** The cost of a tier however small it is: a few rounds of dependent cache misses. */
  private static final float TIER_NANOS = 1_500;

  private final Scorer scorer;
  private final TopHits topHits;
  private float spentNanos;

  ImpactTierSource(Scorer scorer, TopHits topHits) {
    this.scorer = scorer;
    this.topHits = topHits;
  }

  @Override
  public @Nullable IntBuffer takeTier(float scanNanos) {
    TermScorer term = scorer.selectTerm();
    if (term == null || isRankingComplete()) {
      return null;
    }
    spentNanos += TIER_NANOS + term.getNextTierSize() * DOCUMENT_NANOS;
    return spentNanos > MAX_COST_SHARE * scanNanos ? null : term.takeTier();
  }

  @Override
  public boolean isRankingComplete() {
    return scorer.getUpperBound() < topHits.getMinCompetitiveScore();
  }
}
