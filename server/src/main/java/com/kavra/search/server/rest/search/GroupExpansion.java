package com.kavra.search.server.rest.search;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.kavra.search.cluster.search.SearchResponse;
import com.kavra.search.engine.search.result.AggregationResult;
import com.kavra.search.engine.search.result.SortValue;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.codec.RequestTrees;
import com.kavra.search.model.search.Collapse;
import com.kavra.search.model.search.ParsedSearch;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Adds {@code inner_hits} to a collapsed page with a second search, which has a bucket for each
 * group.
 */
record GroupExpansion(ParsedSearch search, Collapse collapse, SearchResponse page) {
  private static final int MAX_BUCKET_COUNT = 65_535;

  /** Runs {@code search}, and then the search for its inner hits if it has any. */
  static CompletableFuture<SearchResponse> searchAndExpand(
      ParsedSearch search, SearchSequence searches) {
    CompletableFuture<SearchResponse> response = searches.runSearch(() -> search);
    Collapse collapse = search.request().collapse();
    if (collapse == null || collapse.innerHits().isEmpty()) {
      return response;
    }
    return response.thenCompose(
        page -> {
          GroupExpansion expansion = new GroupExpansion(search, collapse, page);
          return page.hits().isEmpty()
              ? completedFuture(page)
              : searches.runSearch(expansion::createSearch).thenApply(expansion::addInnerHits);
        });
  }

  private ParsedSearch createSearch() {
    JsonNode original = RequestTrees.parseObject(search.json());
    ObjectNode topHits = Json.MAPPER.createObjectNode();
    collapse
        .innerHits()
        .values()
        .forEach(options -> topHits.putObject("hits" + topHits.size()).set("top_hits", options));
    ArrayNode keys = Json.MAPPER.createArrayNode();
    page.hits().stream()
        .map(hit -> SearchResponseWriter.toJson(getKey(hit)))
        .filter(key -> !key.isNull())
        .forEach(keys::add);
    ObjectNode lacksKey = Json.MAPPER.createObjectNode();
    lacksKey.withObject("/bool/must_not/exists").put("field", collapse.field());

    ObjectNode body = Json.MAPPER.createObjectNode().put("size", 0).put("track_total_hits", false);
    original.optional("timeout").ifPresent(timeout -> body.set("timeout", timeout));
    original
        .optional("query")
        .ifPresentOrElse(
            body.withArray("/query/bool/must")::add,
            () -> body.withObject("/query/bool/must/0/match_all"));
    ArrayNode groupFilters = body.withArray("/query/bool/filter/0/bool/should");
    ObjectNode keyFilter = groupFilters.addObject().putObject("terms").set(collapse.field(), keys);
    if (keys.size() < page.hits().size()) {
      groupFilters.add(lacksKey);
    }
    // Negated twice, so that its terms are not highlighted.
    original
        .optional("post_filter")
        .ifPresent(filter -> body.withObject("/query/bool/must_not/bool").set("must_not", filter));
    // An index of another numeric type rounds the keys, and so can add buckets.
    ObjectNode buckets =
        body.withObject("/aggs/keys")
            .set("aggs", topHits)
            .putObject("terms")
            .put("field", collapse.field())
            .put("size", MAX_BUCKET_COUNT)
            .set("include", keys);
    if (page.indices().stream()
        .allMatch(index -> index.schema().featureVersion().isAtLeast(FeatureVersion.V5))) {
      keyFilter.put("_normalized", true);
      buckets.put("_lowest", true);
    }
    body.withObject("/aggs/missing").set("aggs", topHits).set("filter", lacksKey);
    return ParsedSearch.parseDerived(body);
  }

  private SearchResponse addInnerHits(SearchResponse groups) {
    Map<SortValue, List<AggregationResult>> resultsByKey = new TreeMap<>();
    ((AggregationResult.TermsResult) groups.aggregations().getFirst())
        .buckets()
        .forEach(bucket -> resultsByKey.put(bucket.key(), bucket.subAggregations()));
    List<AggregationResult> withoutKey =
        groups.aggregations().getLast().listBucketContents().getFirst();
    resultsByKey.put(new SortValue.Missing(), withoutKey);
    List<SearchResponse.Hit> hits = new ArrayList<>();
    for (SearchResponse.Hit hit : page.hits()) {
      // A group has no bucket if writes between the two searches have emptied it.
      List<AggregationResult> results = resultsByKey.get(getKey(hit));
      Map<String, SearchResponse.InnerHits> innerHits = new LinkedHashMap<>();
      for (String name : collapse.innerHits().keySet()) {
        SearchResponse.InnerHits inner =
            groups.getTopHits(
                (AggregationResult.TopHitsResult)
                    requireNonNullElse(results, withoutKey).get(innerHits.size()));
        innerHits.put(
            name,
            results != null
                ? inner
                : new SearchResponse.InnerHits(inner.options(), 0, Float.NaN, List.of()));
      }
      hits.add(
          new SearchResponse.Hit(
              hit.index(), hit.primaryTerm(), hit.rank(), hit.document(), innerHits));
    }
    return page.withHits(page.totalHits(), hits);
  }

  private static SortValue getKey(SearchResponse.Hit hit) {
    return hit.rank().sortValues().getLast();
  }
}
