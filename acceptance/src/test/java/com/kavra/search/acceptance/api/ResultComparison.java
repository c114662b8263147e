package com.kavra.search.acceptance.api;

import com.kavra.search.client.RestClient;
import com.kavra.search.client.RestResponse;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Runs one search on both systems and describes the first difference. Thread-safe. */
record ResultComparison(RestClient kavra, RestClient openSearch, String index) {
  private static final int PAGE_SIZE = 10_000;

  private static final double SUM_TOLERANCE = 1e-12;

  /** Compares the count, the whole hit set, the aggregations and, if sorted, the page's content. */
  Optional<String> findResultDifference(ObjectNode body) {
    RestResponse response = send(kavra, body);
    if (!response.isSuccess()) {
      return Optional.of(response.body());
    }
    JsonNode actual = response.parseJson();
    JsonNode expected = send(openSearch, body).requireSuccess();
    return compareAt("/hits/total", actual, expected, 0)
        .or(() -> compareAt("/aggregations", actual, expected, SUM_TOLERANCE))
        .or(
            () ->
                body.has("sort")
                    ? compareAt("/hits/hits", actual, expected, 0)
                    : compareHitSets(body));
  }

  /** Compares the scores of the first page. Its ids may differ, since ties break differently. */
  Optional<String> findScoreDifference(ObjectNode body, double tolerance) {
    JsonNode actual = send(kavra, body).requireSuccess();
    JsonNode expected = send(openSearch, body).requireSuccess();
    Optional<String> difference = compareAt("/hits/max_score", actual, expected, tolerance);
    for (int rank = 0; rank < expected.at("/hits/hits").size() && difference.isEmpty(); rank++) {
      difference = compareAt("/hits/hits/" + rank + "/_score", actual, expected, tolerance);
    }
    return difference;
  }

  private Optional<String> compareHitSets(ObjectNode body) {
    return body.has("size") || listIds(kavra, body).equals(listIds(openSearch, body))
        ? Optional.empty()
        : Optional.of("the hit sets differ");
  }

  private List<String> listIds(RestClient client, ObjectNode body) {
    ObjectNode page =
        body.deepCopy()
            .remove(List.of("collapse", "rescore", "explain"))
            .put("size", PAGE_SIZE)
            .put("_source", false)
            .put("sort", "id");
    List<String> ids = new ArrayList<>();
    while (true) {
      JsonNode hits = send(client, page).requireSuccess().at("/hits/hits");
      hits.forEach(hit -> ids.add(hit.get("_id").asString()));
      if (hits.size() < PAGE_SIZE) {
        return ids;
      }
      page.set("search_after", hits.get(PAGE_SIZE - 1).get("sort"));
    }
  }

  private RestResponse send(RestClient client, ObjectNode body) {
    ObjectNode exact = body.deepCopy().put("track_total_hits", true);
    requestExactBuckets(exact.path("aggs"));
    if (client == openSearch
        && exact.at("/query/match_phrase_prefix/title") instanceof ObjectNode options) {
      // By default it keeps the first 50 expansions in segment order, which changes between runs.
      options.put("max_expansions", 1024);
    }
    return client.post("/" + index + "/_search", exact.toString());
  }

  /**
   * By default OpenSearch cuts the buckets of each slice of a shard, which makes counts inexact.
   */
  private static void requestExactBuckets(JsonNode aggregations) {
    for (JsonNode aggregation : aggregations) {
      if (aggregation.path("terms") instanceof ObjectNode terms) {
        terms.put("shard_size", 65_535);
      }
      requestExactBuckets(aggregation.path("aggs"));
    }
  }

  private static Optional<String> compareAt(
      String pointer, JsonNode actual, JsonNode expected, double tolerance) {
    Comparator<JsonNode> comparator =
        (left, right) -> left.equals(right) || isClose(left, right, tolerance) ? 0 : 1;
    JsonNode actualValue = actual.at(pointer);
    JsonNode expectedValue = expected.at(pointer);
    if (actualValue.equals(comparator, expectedValue)) {
      return Optional.empty();
    }
    // Descends to the value that differs, since a page of hits is too long to read.
    int childCount = expectedValue.size() == actualValue.size() ? expectedValue.size() : 0;
    List<String> names = List.copyOf(expectedValue.propertyNames());
    for (int child = 0; child < childCount; child++) {
      String childPointer =
          pointer + "/" + (expectedValue.isArray() ? "" + child : names.get(child));
      Optional<String> difference = compareAt(childPointer, actual, expected, tolerance);
      if (difference.isPresent()) {
        return difference;
      }
    }
    return Optional.of(
        "%s is %.300s, expected %.300s".formatted(pointer, actualValue, expectedValue));
  }

  private static boolean isClose(JsonNode left, JsonNode right, double tolerance) {
    return left.isNumber()
        && right.isNumber()
        && Math.abs(left.asDouble() - right.asDouble()) <= tolerance * Math.abs(right.asDouble());
  }
}
