package com.kavra.search.engine.search.match;

import com.kavra.search.engine.postings.set.BlockSet;

/**
 * Where the matches of a {@link Matcher} lie.
 *
 * @param blocks at least the blocks that have a match
 * @param denseBlocks those of {@code blocks} that are cheapest to evaluate as words
 * @param sparseBlockSize an estimate of the documents that are listed in order to enumerate any
 *     other block, or 0 if there is none
 */
record BlockSummary(BlockSet blocks, BlockSet denseBlocks, float sparseBlockSize) {
  /** A union with more documents in a sparse block is cheaper to evaluate as words. */
  private static final int MAX_SPARSE_BLOCK_SIZE = 12;

  static final BlockSummary EMPTY = new BlockSummary(BlockSet.EMPTY, BlockSet.EMPTY, 0);
  static final BlockSummary ALL_DENSE = new BlockSummary(BlockSet.ALL, BlockSet.ALL, 0);

  /** Returns the summary of the union of the first {@code count} of {@code matchers}. */
  static BlockSummary unite(Matcher[] matchers, int count) {
    BlockSet blocks = BlockSet.EMPTY;
    BlockSet denseBlocks = BlockSet.EMPTY;
    float sparseBlockSize = 0;
    for (int i = 0; i < count; i++) {
      BlockSummary summary = matchers[i].getSummary();
      blocks = blocks.unite(summary.blocks);
      denseBlocks = denseBlocks.unite(summary.denseBlocks);
      sparseBlockSize += summary.sparseBlockSize;
    }
    if (sparseBlockSize >= MAX_SPARSE_BLOCK_SIZE) {
      return new BlockSummary(blocks, blocks, 0);
    }
    return new BlockSummary(blocks, denseBlocks, sparseBlockSize);
  }

  /** Returns the summary of the intersection of {@code matchers}. */
  static BlockSummary intersect(Matcher[] matchers) {
    BlockSet blocks = BlockSet.ALL;
    BlockSet denseBlocks = BlockSet.ALL;
    float sparseBlockSize = 0;
    for (Matcher matcher : matchers) {
      BlockSummary summary = matcher.getSummary();
      blocks = blocks.intersect(summary.blocks);
      denseBlocks = denseBlocks.intersect(summary.denseBlocks);
      float size = summary.sparseBlockSize;
      sparseBlockSize =
          size > 0 && (sparseBlockSize == 0 || size < sparseBlockSize) ? size : sparseBlockSize;
    }
    return new BlockSummary(blocks, denseBlocks, sparseBlockSize);
  }

  BlockSet selectDense(BlockSet selected) {
    return selected.intersect(denseBlocks);
  }

  BlockSet selectSparse(BlockSet selected) {
    return sparseBlockSize == 0 ? BlockSet.EMPTY : selected.intersect(blocks).subtract(denseBlocks);
  }
}
