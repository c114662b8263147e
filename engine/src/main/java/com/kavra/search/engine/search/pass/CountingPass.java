package com.kavra.search.engine.search.pass;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.postings.set.BlockSet;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.match.StepCursor;
import com.kavra.search.engine.search.rank.LeafRanker;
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
  private final StepCursor steps;
  private @Nullable LeafRanker ranker;

  /**
   * Grows with each step that did not reach the limit, since the density was then overestimated.
   */
  private float stepFactor = 0.5f;

  /** Creates the pass; {@code ranker} is null if no hits are to be ranked. */
  public CountingPass(
      Matcher hits, int maxDocument, HitCounter counter, @Nullable LeafRanker ranker) {
    this.hits = hits;
    this.counter = counter;
    this.steps = new StepCursor(maxDocument);
    this.ranker = ranker;
  }

  /**
   * Returns a pass that tries to put the count past its limit with a cheap subset of {@code hits},
   * and otherwise counts nothing; or null if it is unlikely to succeed.
   */
  public static @Nullable LeafPass countSubset(Matcher hits, int maxDocument, HitCounter counter) {
    long remainingCount = counter.getRemainingCount();
    Matcher subset =
        hits.selectCountingSubset(SUBSET_MARGIN * (float) remainingCount / maxDocument);
    if (subset == null || subset == hits) {
      return null;
    }
    HitCounter subsetCounter = new HitCounter((int) remainingCount - 1);
    LeafPass pass = new CountingPass(subset, maxDocument, subsetCounter, null);
    return scratch -> {
      boolean isFinished = pass.advance(scratch);
      if (subsetCounter.skipIfPastLimit()) {
        counter.addHits((int) subsetCounter.getCount());
        counter.markInexact();
      }
      return isFinished;
    };
  }

  @Override
  public boolean advance(Scratch scratch) {
    if (counter.skipIfPastLimit()) {
      return true;
    }
    LeafRanker stepRanker = ranker != null && ranker.prefersEnumeratedHits(hits) ? ranker : null;
    ranker = stepRanker;
    float nanosToLimit =
        StepCursor.STEP_NANOS / (stepFactor * (float) (counter.getRemainingCount() + 32));
    BlockSet blocks =
        steps.takeStep(hits, Math.max(nanosToLimit, stepRanker == null ? 0 : LeafRanker.KEY_NANOS));
    stepFactor *= 2;
    if (stepRanker == null) {
      counter.addHits(hits.count(blocks, scratch));
    } else {
      hits.scan(
          blocks,
          scratch,
          (documents, count) -> {
            counter.addHits(count);
            stepRanker.rankHits(documents, count, scratch);
          });
      stepRanker.markRankedBelow(steps.getNextBlock());
    }
    return !steps.hasMore() || counter.skipIfPastLimit();
  }
}
