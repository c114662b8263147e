package com.kavra.search.engine.clustering;

import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.leaf.LeafContent;
import com.kavra.search.engine.permutation.DocumentOrder;
import com.kavra.search.engine.permutation.InputRanges;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** The order of one merge's documents: by rank, then by tie key. Confined to the merge's thread. */
public final class ClusteredOrder implements DocumentOrder {
  private final TrainedModel model;
  private final List<LeafContent> leaves;
  private final Runnable cancellationCheck;
  private @Nullable RankRuns sortedRanks;

  ClusteredOrder(TrainedModel model, List<LeafContent> leaves, Runnable cancellationCheck) {
    this.model = model;
    this.leaves = leaves;
    this.cancellationCheck = cancellationCheck;
  }

  @Override
  public void sortAddresses(int[] addresses, int count, InputRanges ranges) {
    sortedRanks =
        sortByRankAndTieKey(
            addresses,
            count,
            ClusteringPermits.callWithPermit(
                model
                    .model()
                    .estimateRankingBytes(
                        leaves.stream().mapToInt(LeafContent::getDocumentCount).max().orElse(0)),
                () -> model.computeRanks(leaves, ranges, cancellationCheck)),
            address -> {
              int index = ranges.findInputIndex(address);
              return leaves.get(index).getIdHash(address - ranges.getStart(index));
            });
  }

  /**
   * Keeps the ranks of the {@code segment} that has this order, so that its next merge need not
   * classify it.
   */
  public void recordSegment(LeafContent segment) {
    model.ranksBySegment().put(segment, requireNonNull(sortedRanks));
  }

  /** Sorts on keys that hold a rank, as many high bits of the tie key as fit, and an address. */
  private static RankRuns sortByRankAndTieKey(
      int[] addresses, int count, int[] ranks, IntToLongFunction tieKeys) {
    long addressMask = -1L >>> Long.numberOfLeadingZeros(ranks.length);
    int prefixBits = 1 + ClusterModel.RANK_BITS;
    long[] keys = new long[count];
    for (int i = 0; i < count; i++) {
      long unsignedTieKey = tieKeys.applyAsLong(addresses[i]) ^ Long.MIN_VALUE;
      keys[i] =
          (long) ranks[addresses[i]] << (Long.SIZE - prefixBits)
              | (unsignedTieKey >>> prefixBits & ~addressMask)
              | addresses[i];
    }
    Arrays.sort(keys);
    IntComparator byTieKey =
        (first, second) -> Long.compare(tieKeys.applyAsLong(first), tieKeys.applyAsLong(second));
    for (int i = 0, runStart = 0; i < count; i++) {
      addresses[i] = (int) (keys[i] & addressMask);
      if (i + 1 == count || (keys[i] ^ keys[i + 1]) > addressMask) {
        IntArrays.quickSort(addresses, runStart, i + 1, byTieKey);
        runStart = i + 1;
      }
    }
    return new RankRuns(count, document -> (int) (keys[document] >>> (Long.SIZE - prefixBits)));
  }
}
