package com.kavra.search.server.rest.search;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.kavra.search.cluster.search.SearchResponse;
import com.kavra.search.engine.search.result.SortValue;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.model.search.SortKey;
import com.kavra.search.server.rest.search.ScrollCursor.HitKey;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * One page of a scroll whose order the ids decide, with {@code search_after}. Documents with one id
 * in several indices tie, so a page first reads those that the previous page has left.
 *
 * @param search the body of {@code cursor}
 */
record IdOrderScroll(ScrollCursor cursor, ParsedSearch search, SearchSequence searches) {
  CompletableFuture<ScrollCursor.Page> fetchPage() {
    return searches
        .runSearch(createBody())
        .thenCompose(
            response -> fetchTiedHits().thenApply(tiedHits -> createPage(response, tiedHits)));
  }

  /** Excludes the last id, since an update of its later sort keys can put it after the cursor. */
  private ObjectNode createBody() {
    List<SortKey> sort = search.request().sort();
    int idKeyIndex = getIdKeyIndex();
    JsonNode lastId = cursor.body().path("search_after").get(idKeyIndex);
    if (lastId == null || sort.size() == idKeyIndex + 1) {
      return cursor.body();
    }
    ObjectNode body = cursor.body().deepCopy();
    JsonNode postFilter = body.remove("post_filter");
    body.withArray("/post_filter/bool/must_not/ids/values").add(lastId);
    if (postFilter != null) {
      body.withObject("/post_filter/bool").set("filter", postFilter);
    }

    return body;
  }

  private int getIdKeyIndex() {
    return search.request().sort().getFirst() instanceof SortKey.Doc ? 1 : 0;
  }

  private CompletableFuture<List<SearchResponse.Hit>> fetchTiedHits() {
    List<HitKey> keys = cursor.remainingHits();
    if (keys.isEmpty()) {
      return completedFuture(List.of());
    }
    return cursor
        .fetchHitsOfIds(keys.subList(0, 1), searches)
        .thenApply(
            response ->
                response.hits().stream()
                    .filter(hit -> keys.contains(HitKey.fromHit(hit, response.indices())))
                    .toList());
  }

  private ScrollCursor.Page createPage(SearchResponse response, List<SearchResponse.Hit> tiedHits) {
    List<SearchResponse.Hit> hits =
        Stream.concat(tiedHits.stream(), response.hits().stream())
            .limit(search.request().size())
            .toList();
    ObjectNode nextBody = cursor.createNextBody();
    if (hits.isEmpty()) {
      cursor
          .body()
          .optional("search_after")
          .ifPresent(after -> nextBody.set("search_after", after));
      return cursor.createPage(search, response, hits, nextBody, List.of());
    }
    ArrayNode after = nextBody.putArray("search_after");
    for (SortValue value : hits.getLast().rank().sortValues()) {
      // The keys after the id decide nothing, and every field type accepts 0.
      after.add(
          after.size() <= getIdKeyIndex()
              ? SearchResponseWriter.toJson(value)
              : after.numberNode(0));
    }
    Set<HitKey> tiedKeys =
        new LinkedHashSet<>(
            hits.size() <= tiedHits.size()
                ? cursor.remainingHits()
                : IntStream.range(0, response.indices().size())
                    .mapToObj(ordinal -> new HitKey(ordinal, hits.getLast().document().id()))
                    .toList());
    hits.forEach(hit -> tiedKeys.remove(HitKey.fromHit(hit, response.indices())));
    return cursor.createPage(search, response, hits, nextBody, List.copyOf(tiedKeys));
  }
}
