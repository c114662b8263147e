package com.kavra.search.engine.search.match;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.postings.set.BlockSet;

/** Counts the dense blocks of a matcher, and then the others. Not thread-safe. */
final class BlockCounter implements MatchCounter {
  private final Matcher matcher;
  private final int maxDocument;
  private StepCursor steps;
  private boolean isInDenseBlocks = true;

  /** Grows with each step, since a step that did not reach its target overestimated the density. */
  private float stepFactor = 0.5f;

  BlockCounter(Matcher matcher, int maxDocument) {
    this.matcher = matcher;
    this.maxDocument = maxDocument;
    this.steps = new StepCursor(maxDocument, matcher.getSummary().denseBlocks(), 0);
  }

  @Override
  public boolean hasMore() {
    return steps.hasMore() || (isInDenseBlocks && matcher.getSummary().sparseBlockSize() > 0);
  }

  @Override
  public int countMatches(long targetCount, Scratch scratch) {
    if (!steps.hasMore()) {
      isInDenseBlocks = false;
      steps =
          new StepCursor(
              maxDocument, matcher.getSummary().selectSparse(BlockSet.coverLeaf(maxDocument)), 0);
    }
    BlockSet blocks =
        steps.takeStep(matcher, StepCursor.STEP_NANOS / (stepFactor * (float) (targetCount + 32)));
    stepFactor *= 2;
    return matcher.count(blocks, scratch);
  }
}
