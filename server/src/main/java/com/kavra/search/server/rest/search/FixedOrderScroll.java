package com.kavra.search.server.rest.search;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Maps;
import com.kavra.search.cluster.search.SearchResponse;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.model.search.SortKey;
import com.kavra.search.server.rest.search.ScrollCursor.HitKey;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import tools.jackson.databind.node.ObjectNode;

/**
 * One page of a scroll whose sort values can change, so that {@code search_after} would skip or
 * repeat a document. The first page lists all hits into the cursor, and each page reads the current
 * version of its own.
 *
 * @param search the body of {@code cursor}
 */
record FixedOrderScroll(ScrollCursor cursor, ParsedSearch search, SearchSequence searches) {
  /** The most values of an {@code ids} query. */
  private static final int MAX_ID_COUNT = 65_536;

  /** The ids of one search fit in a derived body, even if every character is escaped. */
  private static final int MAX_ID_CHAR_COUNT = 600_000;

  private static final int MIN_SPARE_HIT_COUNT = 1000;

  /** A response that has every hit of the first {@code keyCount} keys. */
  private record Batch(SearchResponse response, int keyCount) {}

  /** Returns whether an update or a change of statistics can reorder the hits of {@code sort}. */
  static boolean isNeeded(List<SortKey> sort) {
    return !sort.isEmpty()
        && switch (sort.getFirst()) {
          case SortKey.Doc _ -> false;
          case SortKey.Field key -> !key.field().equals("_id");
          case SortKey.Score _, SortKey.Distance _, SortKey.Script _, SortKey.ShardDoc _ -> true;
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
                    all.hits().stream().map(this::createKey).toList(),
                    new ArrayList<>(),
                    _ -> all));
  }

  /** Returns a response that has every hit, and the aggregations. */
  private CompletableFuture<SearchResponse> listHits(long size) {
    ObjectNode body = ScrollCursor.createListingBody(cursor.body()).put("size", size);
    return searches
        .runSearch(body)
        .thenCompose(
            response -> {
              long hitCount = response.totalHits() == null ? 0 : response.totalHits().value();
              return hitCount <= size
                  ? completedFuture(response)
                  : listHits(chooseListSize(hitCount));
            });
  }

  /**
   * Fills {@code hits} with the first of {@code keys} that still match. A short page could end the
   * client's loop.
   */
  private CompletableFuture<ScrollCursor.Page> fetchHits(
      List<HitKey> keys,
      List<SearchResponse.Hit> hits,
      UnaryOperator<SearchResponse> responseSelector) {
    int pageSize = search.request().size();
    return fetchBatch(keys)
        .thenCompose(
            batch -> {
              SearchResponse response = batch.response();
              int keyCount = batch.keyCount();
              Map<HitKey, SearchResponse.Hit> hitsByKey =
                  Maps.uniqueIndex(response.hits(), this::createKey);
              int usedCount = 0;
              while (usedCount < keyCount && hits.size() < pageSize) {
                Optional.ofNullable(hitsByKey.get(keys.get(usedCount++))).ifPresent(hits::add);
              }
              List<HitKey> laterKeys = keys.subList(usedCount, keys.size());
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

  /** Tries a page of keys at once, which fails only if an id has hits in several indices. */
  private CompletableFuture<Batch> fetchBatch(List<HitKey> keys) {
    int pageSize = search.request().size();
    List<HitKey> pageKeys = selectKeys(keys, pageSize);
    return searches
        .runSearch(cursor.createBodyForKeys(pageKeys, pageKeys.size()))
        .thenCompose(
            response -> {
              if (response.hits().size() < pageKeys.size()
                  || response.hits().stream()
                      .map(this::createKey)
                      .allMatch(Set.copyOf(pageKeys)::contains)) {
                return completedFuture(new Batch(response, pageKeys.size()));
              }
              int indexCount = response.indices().size();
              List<HitKey> fewerKeys = selectIds(pageKeys, Math.max(1, pageSize / indexCount));
              return cursor
                  .fetchHitsOfIds(fewerKeys, searches)
                  .thenApply(all -> new Batch(all, fewerKeys.size()));
            });
  }

  /** Returns the first of {@code keys}, at most {@code maxCount} and as many as fit one search. */
  private static List<HitKey> selectKeys(List<HitKey> keys, int maxCount) {
    List<HitKey> first =
        keys.subList(0, Math.min(keys.size(), Math.clamp(maxCount, 1, MAX_ID_COUNT)));
    int maxIdLength = first.stream().mapToInt(key -> key.id().length()).max().orElse(1);
    return first.subList(0, Math.min(first.size(), MAX_ID_CHAR_COUNT / maxIdLength));
  }

  /** Returns the first of {@code keys} that have at most {@code maxIdCount} distinct ids. */
  private static List<HitKey> selectIds(List<HitKey> keys, int maxIdCount) {
    Set<String> ids = new HashSet<>();
    return keys.stream().takeWhile(key -> !ids.add(key.id()) || ids.size() <= maxIdCount).toList();
  }

  /** Returns a size that leaves room for concurrent inserts, or throws a 400. */
  private long chooseListSize(long hitCount) {
    int maxWindow = searches.getMaxResultWindow();
    if (hitCount > maxWindow) {
      throw ErrorType.VALIDATION.createException(
          "a scroll with [sort] fixes the order of all its %d hits, which must fit index.max_result_window of %d; for more, remove [sort] or use [search_after]",
          hitCount, maxWindow);
    }
    return Math.min(maxWindow, 2 * hitCount + MIN_SPARE_HIT_COUNT);
  }

  private HitKey createKey(SearchResponse.Hit hit) {
    return HitKey.fromHit(hit, searches.getIndices());
  }
}
