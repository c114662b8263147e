package com.kavra.search.cluster.search.query;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.kavra.search.cluster.search.SearchResponse;
import com.kavra.search.engine.search.CompiledSearch;
import com.kavra.search.engine.search.result.AggregationResult;
import com.kavra.search.engine.search.result.RankedHit;
import com.kavra.search.engine.search.result.SortValue;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.codec.RequestTrees;
import com.kavra.search.model.search.Collapse;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.model.search.SearchRequest;
import com.kavra.search.model.search.SearchRequestParser;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The search that finds the {@code inner_hits} of a collapsed page. It has a bucket for each group.
 * {@link GroupPhase} runs it on the snapshots of the page. Below feature version 6, the REST layer
 * runs it as a search of its own.
 */
public final class GroupSearch {
  private static final int MAX_BUCKET_COUNT = 65_535;

  private GroupSearch() {}

  /** Returns the search for the groups of {@code page}, the response to the search {@code json}. */
  public static ParsedSearch createSearch(byte[] json, SearchResponse page) {
    return createSearch(json, listKeys(page));
  }

  /**
   * Returns the search for the groups with {@code keys} of the collapsed search {@code json}. It
   * needs no statistics beyond the {@link CompiledSearch#getStatisticsKeys} of that search.
   */
  static ParsedSearch createSearch(byte[] json, List<SortValue> keys) {
    Collapse collapse = requireNonNull(SearchRequestParser.parse(json).collapse());
    JsonNode original = JsonCursor.parseDerived(json, RequestTrees::readObject);
    ObjectNode topHits = Json.MAPPER.createObjectNode();
    collapse
        .innerHits()
        .values()
        .forEach(options -> topHits.putObject("hits" + topHits.size()).set("top_hits", options));
    ArrayNode values = listValues(keys);
    ObjectNode lacksKey = Json.MAPPER.createObjectNode();
    lacksKey.withObject("/bool/must_not/exists").put("field", collapse.field());

    ObjectNode body = Json.MAPPER.createObjectNode().put("size", 0).put("track_total_hits", false);
    original.optional("timeout").ifPresent(timeout -> body.set("timeout", timeout));
    original
        .optional("query")
        .map(GroupSearch::replaceHybrid)
        .ifPresentOrElse(
            body.withArray("/query/bool/must")::add,
            () -> body.withObject("/query/bool/must/0/match_all"));
    ArrayNode groupFilters = body.withArray("/query/bool/filter/0/bool/should");
    ObjectNode keyFilter =
        groupFilters.addObject().putObject("terms").set(collapse.field(), values);
    if (values.size() < keys.size()) {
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
            .set("include", values);

    keyFilter.put("_normalized", true);
    buckets.put("_lowest", true);
    body.withObject("/aggs/missing").set("aggs", topHits).set("filter", lacksKey);
    return ParsedSearch.parseDerived(body);
  }

  /**
   * Returns {@code page}, the response to {@code request}, with the inner hits in the {@code
   * aggregations} and {@code aggregatedHits} of its group search.
   */
  public static SearchResponse addInnerHits(
      SearchRequest request,
      SearchResponse page,
      List<AggregationResult> aggregations,
      Map<RankedHit, SearchResponse.Hit> aggregatedHits) {
    Map<SortValue, List<AggregationResult>> resultsByKey = new TreeMap<>();
    ((AggregationResult.TermsResult) aggregations.getFirst())
        .buckets()
        .forEach(bucket -> resultsByKey.put(bucket.key(), bucket.subAggregations()));
    List<AggregationResult> withoutKey = aggregations.getLast().listBucketContents().getFirst();
    resultsByKey.put(new SortValue.Missing(), withoutKey);
    List<SearchResponse.Hit> hits = new ArrayList<>();
    for (SearchResponse.Hit hit : page.hits()) {
      // Below feature version 6, writes between the two searches can remove a group's bucket.
      List<AggregationResult> results = resultsByKey.get(getKey(hit));
      Map<String, SearchResponse.InnerHits> innerHits = new LinkedHashMap<>();
      for (String name : requireNonNull(request.collapse()).innerHits().keySet()) {
        SearchResponse.InnerHits inner =
            SearchResponse.InnerHits.fromTopHits(
                (AggregationResult.TopHitsResult)
                    requireNonNullElse(results, withoutKey).get(innerHits.size()),
                aggregatedHits);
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

  /** Returns whether every index of {@code page} has at least {@code version}. */
  public static boolean supportsVersion(SearchResponse page, FeatureVersion version) {
    return page.indices().stream()
        .allMatch(index -> index.schema().featureVersion().isAtLeast(version));
  }

  static List<SortValue> listKeys(SearchResponse page) {
    return page.hits().stream().map(GroupSearch::getKey).toList();
  }

  /** Inner hits have no fused scores: they are scored by the sum of the queries. */
  private static JsonNode replaceHybrid(JsonNode query) {
    if (!(query.get("hybrid") instanceof ObjectNode hybrid)) {
      return query;
    }
    ObjectNode union = hybrid.objectNode();
    union
        .putObject("bool")
        .put("minimum_should_match", 1)
        .set("should", hybrid.get("queries"))
        .setAll(hybrid.retain("filter", "_name"));
    return union;
  }

  private static SortValue getKey(SearchResponse.Hit hit) {
    return hit.rank().sortValues().getLast();
  }

  /** Omits the key of the group without a value. */
  private static ArrayNode listValues(List<SortValue> keys) {
    ArrayNode values = Json.MAPPER.createArrayNode();
    for (SortValue key : keys) {
      switch (key) {
        case SortValue.OfString(String value) -> values.add(value);
        case SortValue.OfLong(long value) -> values.add(value);
        case SortValue.Missing _ -> {}
        default -> values.add(key.toDouble());
      }
    }
    return values;
  }
}
