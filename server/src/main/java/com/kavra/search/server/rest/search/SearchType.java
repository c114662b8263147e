package com.kavra.search.server.rest.search;

import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.search.ParsedSearch;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The parameter {@code search_type}, which matters only in a search of several indices. */
final class SearchType {
  static final String PARAMETER = "search_type";

  /** Each index is scored with its own term statistics. */
  static final String SEPARATE_STATISTICS = "query_then_fetch";

  /** All indices are scored with the sums of their term statistics. */
  static final String SUMMED_STATISTICS = "dfs_query_then_fetch";

  private SearchType() {}

  /**
   * Returns {@code search} with the effect of {@code searchType}. It has none below feature version
   * 6, because a node of release 0.5.0 may serve the next page.
   */
  static ParsedSearch applySearchType(
      ParsedSearch search, @Nullable String searchType, Supplier<ClusterMap> mapSupplier) {
    return SUMMED_STATISTICS.equals(searchType)
            && mapSupplier.get().getFeatureVersion().isAtLeast(FeatureVersion.V6)
        ? search.withSummedStatistics()
        : search;
  }
}
