package com.kavra.search.model.search;

import static java.util.Objects.requireNonNullElse;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.mapping.SourceFilter;
import com.kavra.search.model.query.HybridClause;
import com.kavra.search.model.query.SearchQuery;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rankings that a {@code hybrid} query fuses into the hits of its search. The search's own
 * query is their union, which decides the total, the aggregations and the highlights.
 *
 * @param depth the number of hits of each ranking, in all searched indices together
 * @param minScore the lowest fused score of a hit
 */
public record Hybrid(List<SearchQuery> queries, int depth, @Nullable Float minScore) {
  /** A constant, so that scores do not depend on {@code size}. */
  private static final int DEFAULT_DEPTH = 100;

  /** Returns the rankings for the page from {@code from} of {@code size} hits, or throws a 400. */
  static Hybrid create(HybridClause clause, int from, int size, @Nullable Float minScore) {
    Integer depth = clause.paginationDepth();
    int maxWindow = from == 0 ? HybridClause.MAX_PAGINATION_DEPTH : DEFAULT_DEPTH;
    if (depth == null && (long) from + size > maxWindow) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "[hybrid] requires [pagination_depth] if from + size exceeds %d, got %d",
          maxWindow, (long) from + size);
    }
    return new Hybrid(
        clause.queries(), requireNonNullElse(depth, Math.max(DEFAULT_DEPTH, size)), minScore);
  }

  /** Throws a 400 unless a {@code hybrid} query may have the other order than its default. */
  static void checkSort(List<SortKey> sort, boolean trackScores, @Nullable Float minScore) {
    if (sort.stream().anyMatch(SortKey.Score.class::isInstance)) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "[hybrid] can sort by [_score] only in descending order, without other keys and without [search_after]; page with [from] and [pagination_depth]");
    }
    if (trackScores || minScore != null) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "[hybrid] with a [sort] on a field has no scores, so it does not support [%s]",
          trackScores ? "track_scores" : "min_score");
    }
  }

  /** Throws a 400 if a depth that is not the default exceeds {@code maxWindow}. */
  void checkDepth(int maxWindow) {
    if (depth > Math.max(maxWindow, DEFAULT_DEPTH)) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "[pagination_depth] must be at most [index.max_result_window], which is %d, got %d",
          maxWindow, depth);
    }
  }

  /**
   * Returns the searches for the rankings of {@code request}: one for each query, and with {@code
   * collapse} a second one for each query, which ranks groups. Those fill the page even if a few
   * groups have all of the best documents.
   */
  public List<SearchRequest> listRankings(SearchRequest request) {
    List<SearchRequest> rankings = new ArrayList<>();
    queries.forEach(query -> rankings.add(createRanking(request, query, null)));
    if (request.collapse() != null) {
      queries.forEach(query -> rankings.add(createRanking(request, query, request.collapse())));
    }
    return rankings;
  }

  private SearchRequest createRanking(
      SearchRequest request, SearchQuery query, @Nullable Collapse collapse) {
    return new SearchRequest(
        query,
        request.postFilter(),
        /* from= */ 0,
        depth,
        /* sort= */ List.of(),
        /* searchAfter= */ List.of(),
        SearchRequest.TRACK_NO_HITS,
        /* trackScores= */ false,
        SourceFilter.NONE,
        /* version= */ false,
        /* seqNoPrimaryTerm= */ false,
        /* aggregations= */ List.of(),
        /* highlight= */ null,
        /* timeout= */ null,
        collapse,
        /* rescore= */ null,
        /* explain= */ false,
        /* innerHits= */ List.of(),
        HitFields.DEFAULT,
        /* namedQueries= */ List.of(),
        request.isDerived(),
        /* hybrid= */ null);
  }
}
