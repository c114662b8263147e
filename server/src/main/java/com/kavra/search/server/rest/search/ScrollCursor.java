package com.kavra.search.server.rest.search;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableSortedMap;
import com.kavra.search.cluster.search.SearchCoordinator;
import com.kavra.search.cluster.search.SearchResponse;
import com.kavra.search.engine.search.result.TotalHits;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.IndexNameResolver;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.codec.RequestTrees;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.model.search.SearchRequest;
import com.kavra.search.model.search.SortKey;
import com.kavra.search.scheduler.MemoryAccount;
import com.kavra.search.server.rest.common.IndexSelector;
import java.util.Base64;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A position in the hits of a search. It is the whole state of a scroll, so any node can continue
 * one and none keeps anything. See journal/shop-features.md.
 *
 * @param indexIds the searched indices by name, so that a later change of an alias has no effect
 * @param body the search for the next page. The client's sort keys are followed by {@code _doc} and
 *     {@code _id}.
 * @param shownKeyCount the sort keys that the client asked for
 * @param totalHitCount the count at the first page, or -1 before that
 * @param remainingHits for a {@link FixedOrderScroll}, the hits of the later pages
 */
record ScrollCursor(
    SortedMap<String, Long> indexIds,
    ObjectNode body,
    int shownKeyCount,
    long totalHitCount,
    List<String> remainingHits) {
  ScrollCursor {
    indexIds = ImmutableSortedMap.copyOf(indexIds);
    remainingHits = List.copyOf(remainingHits);
    checkArgument(body.has("sort") && shownKeyCount >= 0, "the cursor has no order");
  }

  /** The hits at a cursor, and the cursor after them. */
  record Page(ParsedSearch search, SearchResponse response, ScrollCursor next) {}

  /** Returns the cursor before the first hit of {@code search}, or throws a 400. */
  static ScrollCursor create(List<IndexMetadata> indices, ParsedSearch search) {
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
    JsonNode sort = body.path("sort");
    ArrayNode keys = body.putArray("sort");
    // The request has no key for a sort by descending score alone.
    int keyCount =
        request.sort().isEmpty() && (sort.isString() || !sort.isEmpty())
            ? 1
            : request.sort().size();
    if (keyCount > 0) {
      keys.addAll(sort.isArray() ? sort.values() : List.of(sort));
    }
    if (request.sort().isEmpty() || !(request.sort().getLast() instanceof SortKey.Doc)) {
      keys.add("_doc");
    }
    keys.add("_id");
    if (keyCount == 0) {
      // Unlike track_scores, a last key has only the hits of the page scored.
      keys.add("_score");
    }
    body.put(
        "size", indices.size() > 1 ? Math.max(request.size(), indices.size() + 1) : request.size());
    body.put("track_total_hits", true);
    SortedMap<String, Long> indexIds = new TreeMap<>();
    indices.forEach(index -> indexIds.put(index.name(), index.id().value()));
    return new ScrollCursor(indexIds, body, keyCount, -1, List.of());
  }

  /** Inverts {@link #encode}. A client may have changed the id, but can only describe a search. */
  static ScrollCursor decode(String scrollId) {
    try {
      byte[] json = Base64.getUrlDecoder().decode(scrollId);
      ObjectNode tree = RequestTrees.parseObject(json);
      ScrollCursor cursor = Json.MAPPER.readValue(json, ScrollCursor.class);
      cursor.body.setAll(tree.withObjectProperty("body"));
      return cursor;

    } catch (IllegalArgumentException | JacksonException | KavraException e) {
      throw ErrorType.NOT_FOUND.createException(
          "No search context found for id [%.100s]", scrollId);
    }
  }

  String encode() {
    return Base64.getUrlEncoder()
        .withoutPadding()
        .encodeToString(Json.MAPPER.writeValueAsBytes(this));
  }

  /** Throws a 404 if one of the indices has been deleted, even if another has its name now. */
  void checkIndices(ClusterMap map) {
    indexIds.forEach(
        (name, id) -> {
          if (map.findIndex(new IndexId(id)) == null) {
            throw IndexNameResolver.createNotFoundException(name);
          }
        });
  }

  CompletableFuture<Page> fetchPage(SearchCoordinator coordinator, MemoryAccount account) {
    ParsedSearch search = ParsedSearch.parse(Json.MAPPER.writeValueAsBytes(body));
    String expression =
        indexIds.isEmpty() ? IndexSelector.NO_INDICES : String.join(",", indexIds.keySet());
    Function<ParsedSearch, CompletableFuture<SearchResponse>> searcher =
        part -> coordinator.search(expression, part, account).thenApply(this::checkHitIndices);
    return FixedOrderScroll.isNeeded(search.request().sort())
        ? new FixedOrderScroll(this, search, searcher).fetchPage()
        : searcher.apply(search).thenApply(response -> createPage(search, response));
  }

  /** Returns the search of the pages after the first, without its position. */
  ObjectNode createNextBody() {
    return body.deepCopy()
        .put("track_total_hits", false)
        .without(List.of("aggs", "aggregations", "suggest"));
  }

  /** The search names its indices, and another index or an alias may have taken over a name. */
  private SearchResponse checkHitIndices(SearchResponse response) {
    for (SearchResponse.Hit hit : response.hits()) {
      if (!indexIds.containsValue(hit.rank().indexId().value())) {
        throw IndexNameResolver.createNotFoundException(String.join(",", indexIds.keySet()));
      }
    }
    return response;
  }

  private Page createPage(ParsedSearch search, SearchResponse response) {
    List<SearchResponse.Hit> hits = response.hits();

    if (indexIds.size() > 1 && hits.size() == search.request().size()) {
      // Documents with one id in several indices tie, so a page must not end between them.
      String lastId = hits.getLast().document().id();
      hits =
          hits.reversed().stream()
              .dropWhile(hit -> hit.document().id().equals(lastId))
              .toList()
              .reversed();
    }
    ObjectNode nextBody = createNextBody();
    if (!hits.isEmpty() && !search.request().sort().isEmpty()) {
      ArrayNode after = nextBody.putArray("search_after");
      hits.getLast()
          .rank()
          .sortValues()
          .forEach(value -> after.add(SearchResponseWriter.toJson(value)));
      if (search.request().sort().getLast() instanceof SortKey.Score) {
        // No score is lower, so the last hit is not repeated if its score falls.
        after.set(after.size() - 1, 0);
      }
    }
    return createPage(search, response, hits, nextBody, List.of());
  }

  /** Returns the page of {@code hits}, with the count and the aggregations of {@code response}. */
  Page createPage(
      ParsedSearch search,
      SearchResponse response,
      List<SearchResponse.Hit> hits,
      ObjectNode nextBody,
      List<String> laterHits) {
    long count = response.totalHits() == null ? totalHitCount : response.totalHits().value();
    List<SearchResponse.Hit> shownHits =
        hits.stream()
            .map(
                hit ->
                    new SearchResponse.Hit(
                        hit.index(),
                        hit.rank()
                            .withSortValues(
                                hit.rank().sortValues().stream().limit(shownKeyCount).toList()),
                        hit.document()))
            .toList();
    return new Page(
        search,
        response.withHits(new TotalHits(count, true), shownHits),
        new ScrollCursor(indexIds, nextBody, shownKeyCount, count, laterHits));
  }
}
