package com.kavra.search.server.rest.search;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.kavra.search.cluster.search.SearchResponse;
import com.kavra.search.engine.search.result.SortValue;
import com.kavra.search.engine.search.result.TotalHits;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.codec.RequestTrees;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.model.search.PointInTimeId;
import com.kavra.search.model.search.SearchRequest;
import com.kavra.search.model.search.SortKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A position in the hits of a search. It is all that a scroll needs, so any node can continue one
 * at any time. See journal/shop-features.md.
 *
 * @param indices those that the first page has read
 * @param body the search for the next page
 * @param shownKeyIndexes which of its sort keys the client asked for
 * @param totalHitCount the count at the first page, or -1 before that
 * @param remainingHits for a {@link FixedOrderScroll}, the hits of the later pages; for an {@link
 *     IdOrderScroll}, the documents with the last id that have not been returned
 * @param nowMillis the time of the first page
 * @param pointInTimeId for a {@link PointInTimeScroll}, holds the matches of an earlier page
 * @param progress null for a {@link FixedOrderScroll} and a single page
 */
record ScrollCursor(
    PinnedIndices indices,
    ObjectNode body,
    List<Integer> shownKeyIndexes,
    long totalHitCount,
    List<HitKey> remainingHits,
    @Nullable Long nowMillis,
    @Nullable PointInTimeId pointInTimeId,
    @Nullable ScrollProgress progress) {
  ScrollCursor {
    remainingHits = List.copyOf(remainingHits);
  }

  /** A document of the index at {@code indexOrdinal} in a cursor's indices. */
  record HitKey(int indexOrdinal, String id) {
    static HitKey fromHit(SearchResponse.Hit hit, List<IndexMetadata> indices) {
      return new HitKey(
          Iterables.indexOf(indices, index -> index.id().equals(hit.rank().indexId())),
          hit.document().id());
    }
  }

  /** The hits at a cursor, and the cursor after them. */
  record Page(ParsedSearch search, SearchResponse response, ScrollCursor next) {
    Page withNext(ScrollCursor cursor) {
      return new Page(search, response, cursor);
    }

    Page withHits(List<SearchResponse.Hit> hits) {
      return new Page(search, response.withHits(response.totalHits(), List.copyOf(hits)), next);
    }
  }

  /** Returns the cursor before the first hit of {@code search}, or throws a 400. */
  static ScrollCursor create(ParsedSearch search) {
    ObjectNode body = RequestTrees.parseObject(search.json());
    SearchRequest request = search.request();
    if (request.size() == 0) {
      throw ErrorType.VALIDATION.createException("[size] cannot be [0] in a scroll context");
    }
    for (String key : List.of("from", "search_after", "collapse", "rescore")) {
      if (key.equals("from") ? request.from() > 0 : body.has(key)) {
        throw ErrorType.VALIDATION.createException("cannot use `%s` in a scroll context", key);
      }
    }
    List<Integer> shownKeyIndexes = completeSort(body, request.sort());
    body.put("track_total_hits", true);
    if (search.sumsStatistics()) {
      body.put(ParsedSearch.SUMS_STATISTICS_KEY, true);
    }
    return new ScrollCursor(
        new PinnedIndices(List.of()),
        body,
        shownKeyIndexes,
        -1,
        List.of(),
        System.currentTimeMillis(),
        null,
        null);
  }

  /**
   * Adds the sort keys that paging needs to {@code body}, and returns the indexes of the others.
   */
  private static List<Integer> completeSort(ObjectNode body, List<SortKey> parsedKeys) {
    JsonNode sort = body.path("sort");
    ArrayNode keys = body.putArray("sort");
    // The request has no key for a sort by descending score alone.
    if (parsedKeys.isEmpty() && (sort.isString() || !sort.isEmpty())) {
      keys.add("_score").add("_doc");
      return List.of(0);
    }
    if (parsedKeys.isEmpty()) {
      // Unlike track_scores, a last key has only the hits of the page scored.
      keys.add("_doc").add("_id").add("_score");
      return List.of();
    }
    for (JsonNode key : sort.isArray() ? sort.values() : List.of(sort)) {
      if (key.isObject()) {
        key.forEachEntry((field, options) -> keys.addObject().set(field, options));
      } else {
        keys.add(key);
      }
    }
    boolean isLedByHash = parsedKeys.getFirst() instanceof SortKey.Doc;
    if (isLedByHash) {
      keys.insert(1, "_id");
    }
    return IntStream.range(0, keys.size())
        .filter(index -> !isLedByHash || index != 1)
        .boxed()
        .toList();
  }

  ScrollCursor withBody(ObjectNode newBody) {
    return new ScrollCursor(
        indices,
        newBody,
        shownKeyIndexes,
        totalHitCount,
        remainingHits,
        nowMillis,
        pointInTimeId,
        progress);
  }

  ScrollCursor withPointInTime(@Nullable PointInTimeId id) {
    return new ScrollCursor(
        indices, body, shownKeyIndexes, totalHitCount, remainingHits, nowMillis, id, progress);
  }

  ScrollCursor withProgress(ScrollProgress newProgress) {
    return new ScrollCursor(
        indices,
        body,
        shownKeyIndexes,
        totalHitCount,
        remainingHits,
        nowMillis,
        pointInTimeId,
        newProgress);
  }

  ScrollCursor withSize(int size) {
    return withBody(body.deepCopy().put("size", size));
  }

  /** Returns this cursor of an {@link IdOrderScroll} after the same hit as {@code other}. */
  ScrollCursor withPositionOf(ScrollCursor other) {
    ObjectNode newBody = body.deepCopy();
    other.body.optional("search_after").ifPresent(after -> newBody.set("search_after", after));
    return withBody(newBody).withRemainingHits(other.remainingHits);
  }

  private ScrollCursor withRemainingHits(List<HitKey> keys) {
    return new ScrollCursor(
        indices, body, shownKeyIndexes, totalHitCount, keys, nowMillis, pointInTimeId, progress);
  }

  /** Returns a copy of {@code body} that fetches only the ids and the sort values of its hits. */
  static ObjectNode createListingBody(ObjectNode body) {
    return body.deepCopy()
        .put("_source", false)
        .without(
            List.of("highlight", "explain", "docvalue_fields", "fields", "script_fields", "ext"));
  }

  /** Returns the current versions of those of {@code keys} that match, in their order. */
  CompletableFuture<Page> fetchListedHits(List<HitKey> keys, SearchSequence searches) {
    return new FixedOrderScroll(withRemainingHits(keys), prepareSearch(searches), searches)
        .fetchPage();
  }

  private ParsedSearch prepareSearch(SearchSequence searches) {
    if (nowMillis != null) {
      searches.setNowMillis(nowMillis);
    }
    return ParsedSearch.parseDerived(body);
  }

  CompletableFuture<Page> fetchPage(SearchSequence searches) {
    ParsedSearch search = prepareSearch(searches);
    return FixedOrderScroll.isNeeded(search.request().sort())
        ? new FixedOrderScroll(this, search, searches).fetchPage()
        : new IdOrderScroll(this, search, searches).fetchPage();
  }

  /** Returns the search of the pages after the first, without its position. */
  ObjectNode createNextBody() {
    return body.deepCopy()
        .put("track_total_hits", false)
        .without(List.of("aggs", "aggregations", "suggest", "search_after"));
  }

  /** Returns the search for every document that has the id of one of {@code keys}. */
  ObjectNode createBodyForKeys(List<HitKey> keys, int size) {
    ObjectNode restricted = createNextBody().put("size", size);
    JsonNode query = restricted.remove("query");
    ArrayNode ids = restricted.withArray("/query/bool/filter/ids/values");
    keys.stream().map(HitKey::id).distinct().forEach(ids::add);
    Optional.ofNullable(query)
        .ifPresentOrElse(
            restricted.withArray("/query/bool/must")::add,
            () -> restricted.withObject("/query/bool/must/0/match_all"));

    return restricted;
  }

  /** Returns every document that has the id of one of {@code keys}. */
  CompletableFuture<SearchResponse> fetchHitsOfIds(List<HitKey> keys, SearchSequence searches) {
    int idCount = (int) keys.stream().map(HitKey::id).distinct().count();
    int maxHitCount = idCount * searches.getIndices().size();
    int size = Math.min(maxHitCount, searches.getMaxResultWindow());
    return searches
        .runSearch(createBodyForKeys(keys, size).put("track_total_hits", size < maxHitCount))
        .thenCompose(
            response ->
                response.totalHits() != null && response.totalHits().value() > size
                    ? fetchHitsByIndex(keys, idCount, response, searches)
                    : CompletableFuture.completedFuture(response.withHits(null, response.hits())));
  }

  /** Searches few enough indices at a time that the hits fit {@code index.max_result_window}. */
  private CompletableFuture<SearchResponse> fetchHitsByIndex(
      List<HitKey> keys, int idCount, SearchResponse response, SearchSequence searches) {
    List<SearchResponse.Hit> hits = new ArrayList<>();
    CompletableFuture<Void> done = CompletableFuture.completedFuture(null);
    for (List<IndexMetadata> group :
        Lists.partition(response.indices(), Math.max(1, searches.getMaxResultWindow() / idCount))) {
      done =
          done.thenCompose(
                  _ ->
                      searches
                          .narrowToIndices(group, response)
                          .runSearch(createBodyForKeys(keys, idCount * group.size())))
              .thenAccept(part -> hits.addAll(part.hits()));
    }
    return done.thenApply(_ -> response.withHits(null, hits));
  }

  /** Returns the page of {@code hits}, with the count and the aggregations of {@code response}. */
  Page createPage(
      ParsedSearch search,
      SearchResponse response,
      List<SearchResponse.Hit> hits,
      ObjectNode nextBody,
      List<HitKey> laterHits) {
    long count = response.totalHits() == null ? totalHitCount : response.totalHits().value();
    return new Page(
        search,
        response.withHits(
            new TotalHits(count, true), hits.stream().map(this::hideAddedKeys).toList()),
        new ScrollCursor(
            PinnedIndices.fromMetadata(response.indices())
                .withAliasFilters(response.aliasFilters()),
            nextBody,
            shownKeyIndexes,
            count,
            laterHits,
            nowMillis,
            pointInTimeId,
            progress));
  }

  private SearchResponse.Hit hideAddedKeys(SearchResponse.Hit hit) {
    List<SortValue> values = shownKeyIndexes.stream().map(hit.rank().sortValues()::get).toList();
    return new SearchResponse.Hit(
        hit.index(), hit.primaryTerm(), hit.rank().withSortValues(values), hit.document());
  }
}
