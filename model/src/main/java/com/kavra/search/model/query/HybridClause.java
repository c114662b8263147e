package com.kavra.search.model.query;

import com.kavra.search.model.codec.JsonCursor;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@code hybrid} query.
 *
 * @param queries each is ranked by itself, and includes the query's {@code filter}
 * @param paginationDepth how many hits of each of {@code queries} are fused, if the client says so
 */
public record HybridClause(List<SearchQuery> queries, @Nullable Integer paginationDepth) {
  public static final int MAX_QUERY_COUNT = 5;
  public static final int MAX_PAGINATION_DEPTH = 10_000;

  /** Returns the query that matches what any of {@code queries} matches. */
  public SearchQuery toUnion() {
    return new SearchQuery.Bool(List.of(), List.of(), queries, List.of(), null, 1);
  }

  static HybridClause read(JsonCursor cursor, QueryParser parser) {
    List<SearchQuery> queries = List.of();
    Integer depth = null;
    SearchQuery filter = null;
    byte[] filterJson = {};
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      switch (key) {
        case "queries" -> queries = cursor.readList(parser::readQuery);
        case "pagination_depth" -> depth = cursor.readInt(1, MAX_PAGINATION_DEPTH);
        case "filter" -> {
          int startOffset = cursor.getTokenOffset();
          filter = parser.readFilterOfNeighbors("hybrid");
          filterJson = cursor.copyBytesFrom(startOffset);
        }
        default -> {
          if (parser.readCommonOption("hybrid", key, 1) != 1) {
            throw JsonCursor.rejectField("hybrid", key);
          }
        }
      }
    }
    if (queries.isEmpty() || queries.size() > MAX_QUERY_COUNT) {
      throw JsonCursor.createError(
          "[queries] of [hybrid] must have from 1 to %d queries, got %d",
          MAX_QUERY_COUNT, queries.size());
    }
    if (filter == null) {
      return new HybridClause(queries, depth);
    }
    List<SearchQuery> filtered = new ArrayList<>();
    for (SearchQuery query : queries) {
      if (query instanceof SearchQuery.Knn(KnnClause knn)) {
        parser.addKnnFilter(knn, filterJson);
      }
      filtered.add(
          new SearchQuery.Bool(List.of(query), List.of(filter), List.of(), List.of(), null, 1));
    }
    return new HybridClause(filtered, depth);
  }
}
