package com.kavra.search.cluster.search.query;

import com.google.common.collect.ImmutableMap;
import com.google.common.primitives.Longs;
import com.kavra.search.cluster.search.UsedStatistics;
import com.kavra.search.cluster.search.fanout.ReadPlan;
import com.kavra.search.cluster.search.statistics.SearchStatistics;
import com.kavra.search.engine.search.CompiledSearch;
import com.kavra.search.engine.search.plan.StatisticsKey;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.search.SearchRequest;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One of the indices of a search, and the request compiled against its schema.
 *
 * @param json the source of {@code compiled}, which includes {@code aliasFilter}
 * @param documentCount the size of the index when this node last searched it, or 0
 * @param isGuessed whether {@code statistics} have yet to be verified
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record SearchedIndex(
    ReadPlan plan,
    CompiledSearch compiled,
    byte[] json,
    @Nullable String aliasFilter,
    SearchStatistics statistics,
    long documentCount,
    boolean isGuessed) {
  /** A search that is estimated to visit at most this many documents is not a scan. */
  private static final long MAX_CHEAP_COST = 1_000_000;

  /** A search that is estimated to visit more documents than this on each shard is expensive. */
  private static final long EXPENSIVE_COST_PER_SHARD = 10_000_000;

  private static final int MAX_CHEAP_HIT_COUNT = 1000;

  /** Visiting this many documents takes a small part of a time slice. */
  private static final long COST_CLASS_UNIT = 1 << 14;

  static int countShards(List<SearchedIndex> indices) {
    int shardCount = 0;
    for (SearchedIndex index : indices) {
      shardCount += index.getShardCount();
    }
    return shardCount;
  }

  static Map<IndexId, String> collectAliasFilters(List<SearchedIndex> indices) {
    ImmutableMap.Builder<IndexId, String> filters = ImmutableMap.builder();
    for (SearchedIndex index : indices) {
      if (index.aliasFilter != null) {
        filters.put(index.getIndexId(), index.aliasFilter);
      }
    }
    return filters.buildOrThrow();
  }

  SearchedIndex withVerifiedStatistics(SearchStatistics verified) {
    return new SearchedIndex(
        plan, compiled, json, aliasFilter, verified, documentCount, /* isGuessed= */ false);
  }

  IndexId getIndexId() {
    return plan.index().id();
  }

  UsedStatistics getUsedStatistics() {
    return new UsedStatistics(
        getIndexId(), compiled.getStatisticsKeys(), Longs.asList(statistics.values()));
  }

  int getShardCount() {
    return plan.routes().size();
  }

  long estimateCost() {
    return compiled.estimateCost(statistics.values(), documentCount);
  }

  /** Returns a number that rises by one for each factor of four in the estimated cost. */
  public int computeCostClass() {
    // A node that has not searched the index assumes that it is large.
    long cost =
        compiled.estimateCost(
            statistics.values(), documentCount == 0 ? MAX_CHEAP_COST : documentCount);
    return (Long.SIZE + 1 - Long.numberOfLeadingZeros(cost / COST_CLASS_UNIT)) / 2;
  }

  public boolean isExpensive() {
    // A scan of most of the index takes the same CPU from the cluster however small its shards are.
    long limit = Math.min(documentCount / 2, EXPENSIVE_COST_PER_SHARD * getShardCount());
    SearchRequest request = compiled.getRequest();
    return request.getRankingDepth() > MAX_CHEAP_HIT_COUNT
        || estimateCost() > Math.max(MAX_CHEAP_COST, limit);
  }

  /** Returns a hash of the scored terms, which is the same on every coordinator. */
  int computeAffinityKey() {
    return StatisticsKey.hashTexts(compiled.getStatisticsKeys());
  }
}
