package com.kavra.search.acceptance.differential;

import com.google.common.collect.Comparators;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Finds the first difference between a response and OpenSearch's. */
final class ResponseComparator {
  /** Scores are floats, and the two systems add a query's terms in different orders. */
  private static final double SCORE_TOLERANCE = 1e-4;

  private static final double VALUE_TOLERANCE = 1e-6;

  /** What differs at a JSON pointer. */
  record Difference(String pointer, String description) {
    /**
     * Returns whether {@code other} is at the same pointer, apart from array indexes and ids.
     * Errors must also start alike.
     */
    boolean isLike(Difference other) {
      return pointer.replaceAll("\\d+", "").equals(other.pointer.replaceAll("\\d+", ""))
          && (!pointer.equals("/error")
              || description.regionMatches(
                  0, other.description, 0, Math.min(20, description.length())));
    }
  }

  private ResponseComparator() {}

  /**
   * Removes what may differ. Hits that are ordered by score alone are keyed by id, since ties
   * differ.
   */
  static JsonNode normalizeResponse(JsonNode request, JsonNode response) {
    ((ObjectNode) response).remove(List.of("took", "_shards", "timed_out", "terminated_early"));
    removeMetadata(response);
    if (!request.has("sort") && response.path("hits") instanceof ObjectNode hits) {
      List<JsonNode> page = hits.path("hits").valueStream().toList();
      hits.put(
          "ordered",
          Comparators.isInOrder(
              page, Comparator.comparingDouble(hit -> -hit.path("_score").asDouble(0))));
      ObjectNode hitsById = hits.putObject("hits");
      page.forEach(hit -> hitsById.set(hit.get("_id").asString(), hit));
      hits.put("count", page.size());
    }
    return response;
  }

  /** Kavra Search accepts more than OpenSearch, so only a 5xx differs from a refusal. */
  static Optional<Difference> findDifference(JsonNode actual, JsonNode expected) {
    if (actual.has("error") && (!expected.has("error") || actual.path("status").asInt() >= 500)) {
      return Optional.of(new Difference("/error", actual.at("/error/reason").asString()));
    }
    return expected.has("error") ? Optional.empty() : compareValues("", actual, expected);
  }

  private static Optional<Difference> compareValues(
      String pointer, JsonNode actual, JsonNode expected) {
    Stream<Optional<Difference>> children;
    if (actual.isObject() && expected.isObject()) {
      children =
          Stream.concat(expected.propertyNames().stream(), actual.propertyNames().stream())
              .distinct()
              .map(
                  name ->
                      compareValues(pointer + "/" + name, actual.path(name), expected.path(name)));
    } else if (actual.isArray() && expected.isArray() && actual.size() == expected.size()) {
      children =
          IntStream.range(0, actual.size())
              .mapToObj(i -> compareValues(pointer + "/" + i, actual.get(i), expected.get(i)));
    } else {
      return actual.equals(expected) || isClose(pointer, actual, expected)
          ? Optional.empty()
          : Optional.of(
              new Difference(pointer, "%.400s, expected %.400s".formatted(actual, expected)));
    }
    return children.flatMap(Optional::stream).findFirst();
  }

  private static boolean isClose(String pointer, JsonNode actual, JsonNode expected) {
    double tolerance = pointer.endsWith("_score") ? SCORE_TOLERANCE : VALUE_TOLERANCE;
    return actual.isFloatingPointNumber()
        && expected.isFloatingPointNumber()
        && Math.abs(actual.asDouble() - expected.asDouble())
            <= tolerance * Math.max(1e-3, Math.abs(expected.asDouble()));
  }

  /** OpenSearch adds an empty {@code meta} to an aggregation whose query it rewrites. */
  static void removeMetadata(JsonNode node) {
    if (node instanceof ObjectNode object) {
      object.remove(List.of("_index", "_ignored", "meta", "_shard", "_node"));
      if (object.get("matched_queries") instanceof ArrayNode names) {
        object.set(
            "matched_queries",
            object
                .arrayNode()
                .addAll(
                    names.valueStream().sorted(Comparator.comparing(JsonNode::asString)).toList()));
      }
      if (object.remove("_explanation") instanceof ObjectNode explanation) {
        object.set("explained_score", explanation.get("value"));
      }
    }
    node.forEach(ResponseComparator::removeMetadata);
  }
}
