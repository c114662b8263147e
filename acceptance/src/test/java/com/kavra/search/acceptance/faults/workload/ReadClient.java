package com.kavra.search.acceptance.faults.workload;

import static com.google.common.base.Preconditions.checkArgument;

import com.kavra.search.acceptance.faults.history.Exchange;
import com.kavra.search.acceptance.faults.history.Filter;
import com.kavra.search.acceptance.faults.history.Listing;
import com.kavra.search.acceptance.faults.history.Read;
import com.kavra.search.acceptance.faults.history.Read.Hit;
import com.kavra.search.client.RestClient;
import com.kavra.search.client.RestResponse;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import tools.jackson.databind.JsonNode;

/** Sends reads to one node, and records those that it answers. Thread-safe. */
record ReadClient(int nodeIndex, RestClient client, String indexName, HistoryRecorder recorder) {
  private static final String SORT = "\"sort\":[{\"price\":\"desc\"}]";
  private static final String FACET = "\"aggs\":{\"brands\":{\"terms\":{\"field\":\"brand\"}}}";

  private static final String RESCORE =
      "'docvalue_fields':['price'],'rescore':{'window_size':%d,'query':{'query_weight':0,'rescore_query':{'function_score':{'field_value_factor':{'field':'price'}}}}}"
          .replace('\'', '"');

  ReadClient withTimeout(Duration timeout) {
    return new ReadClient(nodeIndex, client.withTimeout(timeout), indexName, recorder);
  }

  /**
   * Reads the keys from {@code fromKey} to {@code toKey}, exclusive. A GET takes one key and no
   * filter.
   *
   * @return the response body, or empty if the read failed
   */
  Optional<JsonNode> read(Read.Kind kind, int fromKey, int toKey, Filter filter) {
    long startNanos = recorder.getElapsedNanos();
    RestResponse response;
    try {
      response = send(kind, fromKey, toKey, filter);
    } catch (UncheckedIOException _) {
      return Optional.empty();
    }
    var exchange = new Exchange(nodeIndex, startNanos, recorder.getElapsedNanos());
    if (RestResponse.isRetryable(response.status())) {
      return Optional.empty();
    }
    try {
      JsonNode body = response.parseJson();
      List<Hit> hits = parseHits(kind, fromKey, body);
      long total =
          switch (kind) {
            case GET -> hits.size();
            case COUNT -> body.required("count").asLong();
            default -> body.requiredAt("/hits/total/value").asLong();
          };
      boolean hasFacet = kind == Read.Kind.FACET || kind == Read.Kind.SORTED_SEARCH;
      List<Long> brandCounts = hasFacet ? parseBrandCounts(body) : List.of();
      recorder.recordRead(
          new Read(kind, exchange, fromKey, toKey, filter, total, hits, brandCounts));
      return Optional.of(body);
    } catch (RuntimeException e) {
      recorder.recordInvalidResponse(kind, exchange, e.getMessage() + " in " + response);
      return Optional.empty();
    }
  }

  private RestResponse send(Read.Kind kind, int fromKey, int toKey, Filter filter) {
    String matches = ListingJson.formatQuery(fromKey, toKey, filter);
    String query =
        isKnn(kind)
            ? "\"_source\":%s,\"query\":%s"
                .formatted(
                    showsVector(kind) ? "true" : "{\"excludes\":\"vector\"}",
                    ListingVectors.formatQuery(fromKey, 2 * (toKey - fromKey), matches))
            : "\"query\":" + matches;
    // The page has room for duplicates, so that they cannot hide behind the size limit.
    String page = "\"version\":true,\"size\":" + 2 * (toKey - fromKey);
    String searchPath = "/" + indexName + "/_search";
    return switch (kind) {
      case GET -> client.get("/%s/_doc/%d".formatted(indexName, fromKey));
      case COUNT -> client.post("/" + indexName + "/_count", "{%s}".formatted(query));
      case SEARCH ->
          client.post(
              searchPath,
              "{%s,%s}"
                  .formatted(
                      isHybrid(fromKey)
                          ? ListingVectors.formatHybridSearch(
                              fromKey, 2 * (toKey - fromKey), matches)
                          : isRescored(fromKey)
                              ? query + "," + RESCORE.formatted(2 * (toKey - fromKey))
                              : query,
                      page));
      case SORTED_SEARCH ->
          client.post(searchPath, "{%s,%s,%s,%s}".formatted(query, page, FACET, SORT));
      case TOP_SEARCH ->
          client.post(
              searchPath,
              "{%s,%s,\"version\":true,\"size\":%d}".formatted(query, SORT, Read.TOP_SEARCH_SIZE));
      case TOP_RELEVANCE_SEARCH ->
          client.post(
              searchPath,
              "{\"query\":%s,\"version\":true,\"size\":%d}"
                  .formatted(
                      ListingJson.formatRelevanceQuery(fromKey, toKey, filter),
                      Read.TOP_SEARCH_SIZE));
      case FACET ->
          client.post(
              searchPath, "{%s,%s,\"size\":0,\"track_total_hits\":true}".formatted(query, FACET));
    };
  }

  /** Half of the plain searches with vectors are hybrid. */
  private boolean isHybrid(int fromKey) {
    return ListingVectors.isUsedBy(indexName) && (fromKey + nodeIndex) % 2 == 0;
  }

  /** A third of the plain searches without vectors are rescored by their price. */
  private boolean isRescored(int fromKey) {
    return !ListingVectors.isUsedBy(indexName) && (fromKey + nodeIndex) % 3 == 0;
  }

  private boolean isKnn(Read.Kind kind) {
    return ListingVectors.isUsedBy(indexName)
        && (kind == Read.Kind.SEARCH || kind == Read.Kind.SORTED_SEARCH);
  }

  /** The score of a plain search stands in for the vector that its source omits. */
  private boolean showsVector(Read.Kind kind) {
    return ListingVectors.isUsedBy(indexName) && kind != Read.Kind.SEARCH;
  }

  private List<Hit> parseHits(Read.Kind kind, int fromKey, JsonNode body) {
    if (kind == Read.Kind.GET) {
      return body.required("found").asBoolean() ? List.of(parseHit(kind, body)) : List.of();
    }
    List<Hit> hits = new ArrayList<>();
    long previousValue = Long.MAX_VALUE;
    double previousScore = Double.POSITIVE_INFINITY;
    for (JsonNode hitJson : body.at("/hits/hits")) {
      Hit hit = parseHit(kind, hitJson);
      if (kind == Read.Kind.SEARCH && isKnn(kind) && !isHybrid(fromKey)) {
        ListingVectors.checkScore(hitJson, fromKey, hit.listing().textId());
      }
      if (kind == Read.Kind.SEARCH && isRescored(fromKey)) {
        JsonNode price = hitJson.requiredAt("/_source/price");
        checkArgument(
            hitJson.required("_score").asFloat() == (float) price.asLong()
                && hitJson.requiredAt("/fields/price/0").asLong() == price.asLong(),
            "rescored score or doc value differs from _source: %s",
            hitJson);
      }
      long value = kind.getSortValue(hit.listing());
      if (kind == Read.Kind.TOP_RELEVANCE_SEARCH) {
        double score = hitJson.required("_score").asDouble();
        checkArgument(
            Double.compare(score, previousScore) == Long.compare(value, previousValue),
            "score disagrees with the previous hit's: %s",
            hitJson);
        previousScore = score;
      } else if (kind != Read.Kind.SEARCH) {
        checkArgument(
            hitJson.requiredAt("/sort/0").asLong() == value,
            "sort value differs from _source: %s",
            hitJson);
      }
      checkArgument(
          kind == Read.Kind.SEARCH || value <= previousValue, "hit is out of order: %s", hitJson);
      previousValue = value;
      hits.add(hit);
    }
    return hits;
  }

  private Hit parseHit(Read.Kind kind, JsonNode hit) {
    int key = Integer.parseInt(hit.required("_id").asString());
    return new Hit(
        key,
        hit.required("_version").asLong(),
        ListingJson.parseSource(key, hit.required("_source"), showsVector(kind)));
  }

  private static List<Long> parseBrandCounts(JsonNode body) {
    List<Long> counts = new ArrayList<>(Collections.nCopies(Listing.VARIANT_COUNT, 0L));
    for (JsonNode bucket : body.requiredAt("/aggregations/brands/buckets")) {
      counts.set(
          Integer.parseInt(bucket.required("key").asString()),
          bucket.required("doc_count").asLong());
    }
    return counts;
  }
}
