package com.kavra.search.engine.search.result;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.kavra.search.model.search.Hybrid;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Stores the {@linkplain Hybrid#listRankings rankings} of a hybrid search in the one list of hits
 * of a {@link QueryResult}. The first sort value of each hit is the index of its ranking.
 */
public final class HybridRankings {
  private HybridRankings() {}

  /** Returns {@code hits} as members of the ranking at {@code rankingIndex}. */
  public static List<RankedHit> labelHits(int rankingIndex, List<RankedHit> hits) {
    List<SortValue> label = List.of(new SortValue.OfLong(rankingIndex));
    return hits.stream()
        .map(
            hit ->
                hit.withSortValues(
                    hit.sortValues().isEmpty()
                        ? label
                        : ImmutableList.copyOf(Iterables.concat(label, hit.sortValues()))))
        .toList();
  }

  /** Merges each ranking of two results over disjoint partitions. */
  static List<RankedHit> mergeRankings(Hybrid hybrid, List<RankedHit> left, List<RankedHit> right) {
    int queryCount = hybrid.queries().size();
    List<RankedHit> merged = new ArrayList<>();
    for (int index = 0; index < 2 * queryCount; index++) {
      merged.addAll(
          ResultMerger.mergeHits(
              List.of(),
              hybrid.depth(),
              /* isCollapsed= */ index >= queryCount,
              selectRanking(left, index),
              selectRanking(right, index)));
    }
    return merged;
  }

  /** Returns the labelled hits of one ranking, which has none if the search lacks it. */
  static List<RankedHit> selectRanking(List<RankedHit> hits, int rankingIndex) {
    return hits.subList(findStart(hits, rankingIndex), findStart(hits, rankingIndex + 1));
  }

  static RankedHit removeLabel(RankedHit hit) {
    return hit.withSortValues(hit.sortValues().subList(1, hit.sortValues().size()));
  }

  private static int findStart(List<RankedHit> hits, int rankingIndex) {
    // No label equals the key, so the search returns the insertion point.
    return -1
        - Collections.binarySearch(
            Lists.transform(hits, hit -> hit.sortValues().getFirst().toDouble()),
            rankingIndex - 0.5);
  }
}
