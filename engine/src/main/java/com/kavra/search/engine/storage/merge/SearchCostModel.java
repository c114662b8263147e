package com.kavra.search.engine.storage.merge;

import com.kavra.search.engine.storage.merge.MergePolicy.Candidate;
import java.util.List;

/**
 * Weighs the CPU that searches spend on separate segments against the cost of merging them. See
 * journal/merge-policy.md for the measurements behind the constants.
 */
final class SearchCostModel {
  /** What a search spends on a segment of any size. */
  private static final double FIXED_NANOS = 8_000;

  /** What it also spends on a million documents. */
  private static final double MILLION_DOCUMENTS_NANOS = 20_000;

  /** Below 1, because a larger segment has a higher threshold, and so skips more. */
  private static final double SIZE_EXPONENT = 0.7;

  /**
   * Several times the CPU of a merge for each byte that it writes. The saving was smaller for
   * earlier searches, and a merge also empties caches and wears the disk.
   */
  private static final double MERGE_NANOS_PER_BYTE = 150;

  private SearchCostModel() {}

  /**
   * Returns whether {@code merge} would have saved its cost in as many searches as its first and
   * largest input has had.
   *
   * @param costScale differs between nodes, so that the copies of a shard merge at different times
   */
  static <T> boolean isMergeCostAmortized(List<Candidate<T>> merge, double costScale) {
    long largestCount = merge.getFirst().currentCount();
    long totalCount = merge.stream().mapToLong(Candidate::currentCount).sum();
    // Merging only the smaller inputs is cheaper, so what that would save does not count.
    double savedNanos =
        estimateSearchNanos(largestCount)
            + estimateSearchNanos(totalCount - largestCount)
            - estimateSearchNanos(totalCount);
    long writtenBytes =
        merge.stream().mapToLong(candidate -> candidate.mergeCost().diskBytes()).sum();
    return merge.size() > 1
        && savedNanos * (double) merge.getFirst().searchCount()
            > costScale * MERGE_NANOS_PER_BYTE * (double) writtenBytes;
  }

  private static double estimateSearchNanos(long documentCount) {
    return FIXED_NANOS
        + MILLION_DOCUMENTS_NANOS * Math.pow((double) documentCount / 1e6, SIZE_EXPONENT);
  }
}
