package com.kavra.search.engine.search.result;

import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.search.SearchRequest;
import com.kavra.search.model.search.SortKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Combines the results of one request and derives the values of its response. It needs no mapping,
 * so it also combines results of different indices. Immutable.
 */
public final class ResultMerger {
  private final SearchRequest request;

  public ResultMerger(SearchRequest request) {
    this.request = request;
  }

  /** Returns the result of a search over no documents. */
  public QueryResult createEmptyResult() {
    return new QueryResult(
        0, true, Float.NaN, List.of(), AggregationReducer.createEmpty(request.aggregations()));
  }

  /** Merges results over disjoint partitions. The order and grouping of merges have no effect. */
  public QueryResult merge(List<QueryResult> results) {
    if (results.isEmpty()) {
      return createEmptyResult();
    }
    QueryResult merged = results.getFirst();
    for (int i = 1; i < results.size(); i++) {
      merged = merge(merged, results.get(i));
    }
    return merged;
  }

  /** Merges two results over disjoint partitions. */
  public QueryResult merge(QueryResult left, QueryResult right) {
    boolean isRightHigher = Float.isNaN(left.maxScore()) || right.maxScore() > left.maxScore();
    return new QueryResult(
        left.hitCount() + right.hitCount(),
        left.isHitCountExact() && right.isHitCountExact(),
        isRightHigher ? right.maxScore() : left.maxScore(),
        request.hybrid() != null
            ? HybridRankings.mergeRankings(request.hybrid(), left.hits(), right.hits())
            : mergeHits(
                request.sort(),
                request.from() + request.size(),
                request.collapse() != null,
                left.hits(),
                right.hits()),
        PartialAggregation.mergeAll(left.aggregations(), right.aggregations()));
  }

  /** Returns the hits from {@code from} on, which are the ones to fetch. */
  public List<RankedHit> getPage(QueryResult result) {
    List<RankedHit> hits = result.hits();
    return hits.subList(Math.min(request.from(), hits.size()), hits.size());
  }

  /**
   * Returns whether {@code result} decides {@code hits.total}. It does not if a shard stopped
   * counting at its share of the limit and the sum is still within the limit.
   */
  public boolean isHitCountSufficient(QueryResult result) {
    return result.isHitCountExact() || result.hitCount() > request.trackTotalHitsUpTo();
  }

  /** Returns {@code hits.total}, or null if the request does not track it. */
  public @Nullable TotalHits getTotalHits(QueryResult result) {
    int limit = request.trackTotalHitsUpTo();
    if (limit == SearchRequest.TRACK_NO_HITS) {
      return null;
    }
    return limit != SearchRequest.TRACK_ALL_HITS && result.hitCount() > limit
        ? new TotalHits(limit, false)
        : new TotalHits(result.hitCount(), result.isHitCountExact());
  }

  /**
   * Returns the finished aggregations of the result over all partitions, whose lowest feature
   * version is {@code version}.
   */
  public List<AggregationResult> reduceAggregations(
      QueryResult result, long nowMillis, FeatureVersion version) {
    return request.aggregations().isEmpty()
        ? List.of()
        : new AggregationReducer(nowMillis, version)
            .reduceAll(request.aggregations(), result.aggregations());
  }

  /** Compares two values of {@code key}; the result is negative if {@code left} is first. */
  public static int compareSortValues(SortKey key, SortValue left, SortValue right) {
    boolean hasMissing = left instanceof SortValue.Missing || right instanceof SortValue.Missing;
    boolean isReversed =
        hasMissing && key instanceof SortKey.Field field ? field.missingFirst() : key.descending();
    return isReversed ? compareAsShown(right, left) : compareAsShown(left, right);
  }

  /**
   * Compares a float with another type by the digits that a response shows, since {@code
   * search_after} has only those. A long is rounded, as on the nodes of 0.4.0; from feature version
   * 5, an index shows a long in place of any value for which that would make a false tie.
   */
  private static int compareAsShown(SortValue left, SortValue right) {
    return left.getClass() == right.getClass()
        ? left.compareTo(right)
        : widenAsShown(left).compareTo(widenAsShown(right));
  }

  private static SortValue widenAsShown(SortValue value) {
    return switch (value) {
      case SortValue.OfFloat single -> new SortValue.OfDouble(single.getShownValue());
      case SortValue.OfLong(long integer) -> new SortValue.OfDouble((double) integer);
      default -> value;
    };
  }

  /**
   * Compares two hits by a request's {@code keys}; the result is negative if {@code left} is first.
   */
  public static int compareHits(List<SortKey> keys, RankedHit left, RankedHit right) {
    int order = keys.isEmpty() ? Float.compare(right.score(), left.score()) : 0;
    for (int i = 0; order == 0 && i < keys.size(); i++) {
      order = compareSortValues(keys.get(i), left.sortValues().get(i), right.sortValues().get(i));
    }
    if (order == 0) {
      order = Long.compare(left.tieKey(), right.tieKey());
    }
    return order != 0 ? order : left.indexId().compareTo(right.indexId());
  }

  /**
   * Returns the first {@code limit} hits of two sorted lists, or the first hits of that many
   * groups.
   */
  static List<RankedHit> mergeHits(
      List<SortKey> keys,
      int limit,
      boolean isCollapsed,
      List<RankedHit> left,
      List<RankedHit> right) {
    if (!isCollapsed
        && left.size() == limit
        && (limit == 0
            || right.isEmpty()
            || compareHits(keys, left.getLast(), right.getFirst()) <= 0)) {
      return left;
    }
    int hitCount = left.size() + right.size();
    List<RankedHit> merged = new ArrayList<>(Math.min(limit, hitCount));
    Set<SortValue> groupKeys = isCollapsed ? new TreeSet<>() : null;
    int leftIndex = 0;
    int rightIndex = 0;
    while (merged.size() < limit && leftIndex + rightIndex < hitCount) {
      boolean isLeftFirst =
          rightIndex == right.size()
              || (leftIndex < left.size()
                  && compareHits(keys, left.get(leftIndex), right.get(rightIndex)) <= 0);
      RankedHit hit = isLeftFirst ? left.get(leftIndex++) : right.get(rightIndex++);
      if (groupKeys == null || groupKeys.add(hit.sortValues().getLast())) {
        merged.add(hit);
      }
    }
    return merged;
  }
}
