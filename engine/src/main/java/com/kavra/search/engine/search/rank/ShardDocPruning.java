package com.kavra.search.engine.search.rank;

import com.kavra.search.engine.postings.set.BlockSet;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.score.Scorer;
import com.kavra.search.engine.search.sort.HitCollector;
import com.kavra.search.engine.search.sort.ShardDocColumn;
import org.jspecify.annotations.Nullable;

/**
 * For an order that is led by {@code _shard_doc}: visits the blocks from {@code search_after} to
 * the threshold, in runs of doubling length. A page therefore costs in proportion to its size, and
 * not to that of the leaf.
 */
public final class ShardDocPruning implements Pruning {
  private final LeafContext context;
  private final ShardDocColumn column;
  private final HitCollector collector;
  private final Pruning scan;
  private int visitedBlockCount;

  public ShardDocPruning(
      LeafContext context, ShardDocColumn column, @Nullable Scorer scorer, HitCollector collector) {
    this.context = context;
    this.column = column;
    this.collector = collector;
    scan = Pruning.keepAll(scorer);
  }

  @Override
  public Candidates selectCandidates() {
    return scan.selectCandidates();
  }

  @Override
  public @Nullable BlockSet startBlocks(int index) {
    int direction = column.descending() ? -1 : 1;
    int firstBlock = findBlock(collector.getLowestKey()) + direction * visitedBlockCount;
    int remainingCount = direction * (findBlock(collector.getThreshold()) - firstBlock) + 1;
    if (remainingCount <= 0) {
      return null;
    }
    int runLength = Math.min(remainingCount, visitedBlockCount + 1);
    visitedBlockCount += runLength;
    int lowestBlock = column.descending() ? firstBlock - runLength + 1 : firstBlock;
    return BlockSet.coverLeaf(context.getLeaf().getMaxDocument())
        .selectRange(lowestBlock, lowestBlock + runLength);
  }

  private int findBlock(long key) {
    return BlockSet.getBlock(column.findNearestDocument(context, key));
  }
}
