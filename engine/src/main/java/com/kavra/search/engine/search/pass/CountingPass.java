package com.kavra.search.engine.search.pass;

import com.google.common.base.Suppliers;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.postings.set.BlockSet;
import com.kavra.search.engine.search.match.MatchCounter;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.match.StepCursor;
import com.kavra.search.engine.search.rank.LeafRanker;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Counts hits until the count passes its limit. It ranks them too, for as long as that is cheaper
 * than a {@link RankingPass} over the same blocks.
 */
public final class CountingPass implements LeafPass {
  /** A subset must be expected to have this many times the hits that are needed. */
  private static final float SUBSET_MARGIN = 1.25f;

  private final Matcher hits;
  private final HitCounter counter;
  private final int maxDocument;
  private final @Nullable LeafRanker ranker;

  /** Null until the first step. */
  private @Nullable LeafPass strategy;

  private boolean isRanking = true;

  /** Creates the pass; {@code ranker} is null if no hits are to be ranked. */
  public CountingPass(
      Matcher hits, int maxDocument, HitCounter counter, @Nullable LeafRanker ranker) {
    this.hits = hits;
    this.counter = counter;
    this.maxDocument = maxDocument;
    this.ranker = ranker;
  }

  @Override
  public boolean advance(Scratch scratch) {
    if (counter.skipIfPastLimit()) {
      return true;
    }
    if (strategy == null) {
      strategy = chooseStrategy();
    }
    return strategy.advance(scratch) || counter.skipIfPastLimit();
  }

  private LeafPass chooseStrategy() {
    MatchCounter listCounter = hits.openListCounter(Matcher.ALL, maxDocument);
    if (listCounter != null) {
      return countWith(() -> listCounter, counter);
    }
    LeafPlan plan = new LeafPlan();
    Matcher subset =
        hits.selectCountingSubset(
            SUBSET_MARGIN * (float) counter.getRemainingCount() / maxDocument);
    if (subset != null && subset != hits) {
      plan.addPass(countSubset(subset));
    }
    plan.addPass(
        subset == null && ranker != null && ranker.prefersEnumeratedHits(hits)
            ? countAndRank(ranker)
            : countWith(Suppliers.memoize(() -> MatchCounter.create(hits, maxDocument)), counter));
    return plan;
  }

  /**
   * Tries to put the count past its limit with a cheap {@code subset} of the hits, and otherwise
   * counts nothing.
   */
  private LeafPass countSubset(Matcher subset) {
    HitCounter subsetCounter = new HitCounter((int) counter.getRemainingCount() - 1);
    MatchCounter matches = MatchCounter.create(subset, maxDocument);
    LeafPass pass = countWith(() -> matches, subsetCounter);
    return scratch -> {
      boolean isFinished = pass.advance(scratch);
      if (isFinished && subsetCounter.skipIfPastLimit()) {
        counter.addHits((int) subsetCounter.getCount());
        counter.markInexact();
      }
      return isFinished;
    };
  }

  private static LeafPass countWith(Supplier<MatchCounter> matches, HitCounter target) {
    return scratch -> {
      if (target.skipIfPastLimit() || !matches.get().hasMore()) {
        return true;
      }
      target.addHits(
          matches
              .get()
              .countMatches(Math.min(target.getRemainingCount(), Integer.MAX_VALUE), scratch));
      return !matches.get().hasMore();
    };
  }

  private LeafPass countAndRank(LeafRanker target) {
    StepCursor steps = new StepCursor(maxDocument);
    return scratch -> {
      boolean ranks = isRanking && target.prefersEnumeratedHits(hits);
      isRanking = ranks;
      BlockSet blocks = steps.takeStep(hits, ranks ? LeafRanker.KEY_NANOS : 0);
      if (ranks) {
        hits.scan(
            blocks,
            scratch,
            (documents, count) -> {
              counter.addHits(count);
              target.rankHits(documents, count, scratch);
            });
        target.markRankedBelow(steps.getNextBlock());
      } else {
        counter.addHits(hits.count(blocks, scratch));
      }
      return !steps.hasMore();
    };
  }
}
