package com.kavra.search.cluster.search;

import com.kavra.search.cluster.search.fanout.DistinctReplicas;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.IndexNameResolver;
import com.kavra.search.model.cluster.IndexScope;
import com.kavra.search.model.search.PointInTimeReference;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The indices that a search addresses. The search resolves them anew whenever it restarts, so its
 * answer comes from one state of the names.
 */
public interface IndexTarget {
  /** Returns the names, aliases and patterns, separated by commas. */
  String expression();

  /** Returns the caller's limits. A search fails with 403 if it resolves to any other index. */
  default IndexScope indexScope() {
    return IndexScope.ALL;
  }

  /** Returns the indices in {@code map}, or throws a 404. */
  default List<IndexMetadata> resolveIndices(ClusterMap map) {
    return map.getNameResolver().resolveExpression(expression(), indexScope());
  }

  /**
   * Returns whether {@link #resolveIndices} would silently omit an index that {@code map} lacks.
   */
  default boolean needsLatestMap(ClusterMap map) {
    return IndexNameResolver.isPattern(expression());
  }

  /**
   * Returns the point in time that selects the indices and their state, or null for the latest
   * state.
   */
  default @Nullable PointInTimeReference findPointInTime() {
    return null;
  }

  /** Returns the statistics of an earlier search that take the place of the current ones. */
  default List<UsedStatistics> pinnedStatistics() {
    return List.of();
  }

  /** Returns the restriction on the replicas that answer a search of one index, or null. */
  default @Nullable DistinctReplicas findDistinctReplicas() {
    return null;
  }

  /** Returns whether the search is in the expensive class whatever its estimated cost. */
  default boolean isBatchWork() {
    return false;
  }

  /** Returns whether the search may read the fields that a mapping hides from {@code _source}. */
  default boolean mayReadHiddenSource() {
    return false;
  }

  /** Returns the JSON of the query that restricts {@code index}, or null if none does. */
  default @Nullable String findAliasFilter(IndexMetadata index) {
    return IndexNameResolver.findAliasFilter(expression(), index, indexScope());
  }
}
