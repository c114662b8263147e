package com.kavra.search.server.rest.search;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Maps;
import com.kavra.search.cluster.search.SearchResponse;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.model.search.SortKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * One page of a scroll whose sort values can change, so that {@code search_after} would skip or
 * repeat a document. The first page lists all hits into the cursor, and each page reads the current
 * version of its own.
 *
 * @param search the body of {@code cursor}
 */
record FixedOrderScroll(
    ScrollCursor cursor,
    ParsedSearch search,
    Function<ParsedSearch, CompletableFuture<SearchResponse>> searcher) {
  /** The most values of an {@code ids} query. */
  private static final int MAX_ID_COUNT = 65_536;

  /** Returns whether an update or a change of statistics can reorder the hits of {@code sort}. */
  static boolean isNeeded(List<SortKey> sort) {
    return !sort.isEmpty()
        && switch (sort.getFirst()) {
          case SortKey.Doc _ -> false;
          case SortKey.Field key -> !key.field().equals("_id");
          case SortKey.Score _ -> true;
        };
  }

  CompletableFuture<ScrollCursor.Page> fetchPage() {
    if (cursor.totalHitCount() >= 0) {
      return fetchHits(cursor.remainingHits(), new ArrayList<>(), UnaryOperator.identity());
    }
    return listHits(search.request().size())
        .thenCompose(
            all ->
                fetchHits(
                    all.hits().stream().map(this::formatKey).toList(),
                    new ArrayList<>(),
                    _ -> all));
  }

  /** Returns a response that has every hit, and the aggregations. */
  private CompletableFuture<SearchResponse> listHits(long size) {
    ObjectNode body =
        cursor
            .body()
            .deepCopy()
            .put("size", size)
            .put("_source", false)
            .without(List.of("highlight", "explain", "docvalue_fields"));
    return runSearch(body)
        .thenCompose(
            response -> {
              long hitCount = response.totalHits() == null ? 0 : response.totalHits().value();
              return hitCount <= size
                  ? completedFuture(response)
                  : listHits(hitCount).exceptionallyCompose(FixedOrderScroll::explainLimit);
            });
  }

  /**
   * Fills {@code hits} with the first of {@code keys} that still match. A short page could end the
   * client's loop.
   */
  private CompletableFuture<ScrollCursor.Page> fetchHits(
      List<String> keys,
      List<SearchResponse.Hit> hits,
      UnaryOperator<SearchResponse> responseSelector) {
    int pageSize = search.request().size();
    // An id can have a hit in each index.
    int keyCount =
        Math.min(
            keys.size(),
            Math.clamp(pageSize / Math.max(1, cursor.indexIds().size()), 1, MAX_ID_COUNT));
    return runSearch(createBody(keys.subList(0, keyCount)))
        .thenCompose(
            response -> {
              Map<String, SearchResponse.Hit> hitsByKey =
                  Maps.uniqueIndex(response.hits(), this::formatKey);
              int usedCount = 0;
              while (usedCount < keyCount && hits.size() < pageSize) {
                Optional.ofNullable(hitsByKey.get(keys.get(usedCount++))).ifPresent(hits::add);
              }
              List<String> laterKeys = keys.subList(usedCount, keys.size());
              return hits.size() < pageSize && !laterKeys.isEmpty()
                  ? fetchHits(laterKeys, hits, responseSelector)
                  : completedFuture(
                      cursor.createPage(
                          search,
                          responseSelector.apply(response),
                          hits,
                          cursor.createNextBody(),
                          laterKeys));
            });
  }

  /** Returns the search, restricted to the ids of {@code keys}. */
  private ObjectNode createBody(List<String> keys) {
    ObjectNode body = cursor.createNextBody();
    Optional.ofNullable(body.remove("query"))
        .ifPresentOrElse(
            body.withArray("/query/bool/must")::add,
            () -> body.withObject("/query/bool/must/0/match_all"));
    ArrayNode ids = body.withArray("/query/bool/filter/ids/values");
    keys.forEach(key -> ids.add(key.substring(key.indexOf(':') + 1)));
    return body;
  }

  private CompletableFuture<SearchResponse> runSearch(ObjectNode body) {
    return completedFuture(body)
        .thenCompose(_ -> searcher.apply(ParsedSearch.parse(Json.MAPPER.writeValueAsBytes(body))));
  }

  private String formatKey(SearchResponse.Hit hit) {
    return cursor.indexIds().headMap(hit.index()).size() + ":" + hit.document().id();
  }

  private static CompletableFuture<SearchResponse> explainLimit(Throwable failure) {
    KavraException error = KavraException.from(failure);
    return CompletableFuture.failedFuture(
        error.getType() != ErrorType.ILLEGAL_ARGUMENT
            ? error
            : ErrorType.VALIDATION.createException(
                "a scroll with [sort] fixes the order of all its hits, which must fit index.max_result_window; for more, remove [sort] or use [search_after]: %s",
                error.getMessage()));
  }
}
