package com.kavra.search.engine.search.pass;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.postings.set.BlockSet;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.match.StepCursor;
import com.kavra.search.engine.search.rank.Candidates;
import com.kavra.search.engine.search.rank.LeafRanker;
import org.jspecify.annotations.Nullable;

/**
 * Ranks the blocks that no earlier pass has, the most promising first, and skips what cannot
 * compete.
 */
public final class RankingPass implements LeafPass {
  private final LeafRanker ranker;
  private @Nullable StepCursor steps;

  /** Early steps are short, since the threshold then rises fastest and narrows the candidates. */
  private float stepNanos = StepCursor.STEP_NANOS / 4;

  public RankingPass(LeafRanker ranker) {
    this.ranker = ranker;
  }

  @Override
  public boolean advance(Scratch scratch) {
    if (steps == null || !steps.hasMore()) {
      steps = ranker.takeBlocks();
    }
    if (steps == null) {
      return true;
    }
    Candidates candidates = ranker.getCandidates();
    if (candidates.matcher() == Matcher.NONE) {
      return true;
    }
    BlockSet blocks = steps.takeStep(candidates.matcher(), LeafRanker.KEY_NANOS, stepNanos);
    stepNanos = Math.min(2 * stepNanos, 2 * StepCursor.STEP_NANOS);
    candidates
        .matcher()
        .scan(
            blocks,
            scratch,
            (documents, count) -> ranker.rankCandidates(candidates, documents, count, scratch));
    return false;
  }
}
