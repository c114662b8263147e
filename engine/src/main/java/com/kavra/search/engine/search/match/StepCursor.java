package com.kavra.search.engine.search.match;

import com.kavra.search.engine.postings.set.BlockSet;
import org.jspecify.annotations.Nullable;

/** Divides blocks of a leaf into steps of bounded cost, in ascending order. Not thread-safe. */
public final class StepCursor {
  /** The cost of a step, after which a task can yield. */
  public static final float STEP_NANOS = 40_000;

  /** The cost of listing one document of a sparse block, and probing other sets with it. */
  private static final float SPARSE_DOCUMENT_NANOS = 12;

  private final BlockSet blocks;
  private final int maxDocument;
  private int nextBlock;
  private @Nullable Costs costs;

  /** The blocks that one matcher has to visit, and the expected matches in each. */
  private record Costs(
      Matcher matcher, BlockSet dense, BlockSet sparse, float denseMatches, float sparseMatches) {
    float getDenseNanos(float matchNanos) {
      return Matcher.BLOCK_BITMAP_NANOS + matcher.getWordNanos() + denseMatches * matchNanos;
    }

    float getSparseNanos(float matchNanos) {
      float size = matcher.getSummary().sparseBlockSize();
      return (size + Math.min(size, 1)) * SPARSE_DOCUMENT_NANOS + sparseMatches * matchNanos;
    }
  }

  /** Creates a cursor over a whole leaf. */
  public StepCursor(int maxDocument) {
    this(maxDocument, BlockSet.ALL, 0);
  }

  /** Creates a cursor over the {@code selected} blocks from {@code firstBlock} on. */
  public StepCursor(int maxDocument, BlockSet selected, int firstBlock) {
    this.blocks =
        BlockSet.coverLeaf(maxDocument).intersect(selected).selectRange(firstBlock, BlockSet.END);
    this.maxDocument = maxDocument;
    this.nextBlock = blocks.findNext(0);
  }

  public boolean hasMore() {
    return nextBlock != BlockSet.END;
  }

  /** Returns the first block that no step has passed, or {@link BlockSet#END}. */
  public int getNextBlock() {
    return nextBlock;
  }

  /**
   * Returns the cost of scanning all blocks, if the caller spends {@code matchNanos} on a match.
   */
  public float estimateNanos(Matcher matcher, float matchNanos) {
    Costs current = findCosts(matcher);
    return current.dense.getSize() * current.getDenseNanos(matchNanos)
        + current.sparse.getSize() * current.getSparseNanos(matchNanos);
  }

  /** Returns the blocks in which to scan {@code matcher} for about {@link #STEP_NANOS}. */
  public BlockSet takeStep(Matcher matcher, float matchNanos) {
    return takeStep(matcher, matchNanos, STEP_NANOS);
  }

  /** Like {@link #takeStep(Matcher, float)}, for a step of {@code stepNanos}. */
  public BlockSet takeStep(Matcher matcher, float matchNanos, float stepNanos) {
    Costs current = findCosts(matcher);
    int firstBlock = nextBlock;
    int denseCount = 1 + (int) (stepNanos / current.getDenseNanos(matchNanos));
    int sparseCount = 1 + (int) (stepNanos / current.getSparseNanos(matchNanos));
    nextBlock =
        Math.min(
            current.dense.skipBlocks(firstBlock, denseCount),
            current.sparse.skipBlocks(firstBlock, sparseCount));
    return blocks.selectRange(firstBlock, nextBlock);
  }

  private Costs findCosts(Matcher matcher) {
    if (costs == null || costs.matcher != matcher) {
      BlockSummary summary = matcher.getSummary();
      float matchCount = matcher.getDensity() * maxDocument;
      costs =
          new Costs(
              matcher,
              summary.selectDense(blocks),
              summary.selectSparse(blocks),
              Math.min(BlockSet.BLOCK_DOCUMENTS, matchCount / countBlocks(summary.denseBlocks())),
              Math.min(summary.sparseBlockSize(), matchCount / countBlocks(summary.blocks())));
    }
    return costs;
  }

  private int countBlocks(BlockSet set) {
    return 1 + (set == BlockSet.ALL ? BlockSet.getBlock(maxDocument) : set.getSize());
  }
}
