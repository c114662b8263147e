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

  @Override
  public boolean advance(Scratch scratch) {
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
