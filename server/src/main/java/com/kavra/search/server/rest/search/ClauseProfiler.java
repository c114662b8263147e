package com.kavra.search.server.rest.search;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.kavra.search.cluster.search.SearchResponse;
import com.kavra.search.cluster.search.SearchTrace;
import com.kavra.search.engine.search.result.TotalHits;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.codec.RequestTrees;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.model.search.SearchRequest;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Measures the clauses and the aggregations of a profiled search, by running each as a search of
 * its own. The executors interleave clauses and skip most of their matches, so the search itself
 * has no such times. Used by one request, whose searches run one at a time.
 */
final class ClauseProfiler {
  private static final int MAX_CLAUSE_COUNT = 32;
  private static final int MAX_AGGREGATION_COUNT = 16;

  /** Typed clients require these members of a {@code breakdown}, each with its {@code _count}. */
  private static final List<String> QUERY_STEPS =
      List.of(
          "score",
          "advance",
          "build_scorer",
          "compute_max_score",
          "create_weight",
          "match",
          "next_doc",
          "set_min_competitive_score",
          "shallow_advance");

  private static final List<String> AGGREGATION_STEPS =
      List.of(
          "collect",
          "build_aggregation",
          "build_leaf_collector",
          "initialize",
          "post_collection",
          "reduce");

  private final SearchSequence searches;
  private final SearchResponse response;
  private final ObjectNode original;
  private final ClauseTree root;
  private final Map<String, JsonNode> aggregationsByName = new LinkedHashMap<>();

  /** By the path of a clause. */
  private final Map<String, Measurement> clauseMeasurements = new HashMap<>();

  private final Map<String, Measurement> aggregationMeasurements = new HashMap<>();

  /** One search's time on each shard. {@code error} is null unless it has failed. */
  private record Measurement(
      Map<ShardId, Long> nanosByShard, @Nullable TotalHits totalHits, @Nullable String error) {
    /** The shards of one node's sub-request get equal shares of its time. */
    static Measurement fromResponse(SearchResponse response) {
      Map<ShardId, Long> nanosByShard = new HashMap<>();
      for (SearchTrace.NodeQuery query : response.trace().queries()) {
        query
            .shardIds()
            .forEach(
                shard ->
                    nanosByShard.merge(
                        shard,
                        query.timing().executionNanos() / query.shardIds().size(),
                        Math::max));
      }
      return new Measurement(nanosByShard, response.totalHits(), null);
    }
  }

  ClauseProfiler(SearchSequence searches, ParsedSearch search, SearchResponse response) {
    this.searches = searches;
    this.response = response;
    original = JsonCursor.parseDerived(search.json(), RequestTrees::readObject);
    JsonNode query =
        original.optional("query").orElseGet(() -> Json.MAPPER.readTree("{\"match_all\":{}}"));
    root = ClauseTree.splitQuery(query, MAX_CLAUSE_COUNT, /* splitsText= */ false);
    original
        .path(original.has("aggs") ? "aggs" : "aggregations")
        .propertyStream()
        .limit(MAX_AGGREGATION_COUNT)
        .forEach(entry -> aggregationsByName.put(entry.getKey(), entry.getValue()));
  }

  /** Completes with this profiler, once it has all measurements. */
  CompletableFuture<ClauseProfiler> runSearches() {
    CompletableFuture<Void> done = completedFuture(null);
    if (aggregationsByName.isEmpty()) {
      clauseMeasurements.put(root.path(), Measurement.fromResponse(response));
    } else {
      done = measureClause(done, root, /* isScored= */ true);
    }
    done = measureChildren(done, root, /* isScored= */ true);
    for (Map.Entry<String, JsonNode> aggregation : aggregationsByName.entrySet()) {
      ObjectNode body = createBody(root).put("size", 0);
      body.putObject("aggs").set(aggregation.getKey(), aggregation.getValue());
      done =
          done.thenCompose(_ -> measureSearch(body))
              .thenAccept(result -> aggregationMeasurements.put(aggregation.getKey(), result));
    }
    return done.thenApply(_ -> this);
  }

  /** Adds the times to each entry of {@code shards} in the {@code profile} of the search. */
  void addTimes(ObjectNode profile) {
    for (int i = 0; i < response.trace().queries().size(); i++) {
      List<ShardId> shards = response.trace().queries().get(i).shardIds();
      ObjectNode entry = profile.withObject("/shards/" + i);
      ObjectNode search = entry.putArray("searches").addObject().put("rewrite_time", 0);
      search.putArray("query").add(renderClause(root, shards));
      search.putArray("collector");
      ArrayNode aggregations = entry.putArray("aggregations");
      aggregationsByName.forEach(
          (name, definition) ->
              aggregations.add(
                  renderMeasurement(
                      findType(definition),
                      name,
                      requireNonNull(aggregationMeasurements.get(name)),
                      shards,
                      AGGREGATION_STEPS)));
    }
  }

  private CompletableFuture<Void> measureChildren(
      CompletableFuture<Void> previous, ClauseTree parent, boolean isScored) {
    CompletableFuture<Void> done = previous;
    for (ClauseTree child : parent.children()) {
      boolean isChildScored =
          isScored
              && child.occurrence() != ClauseTree.Occurrence.FILTER
              && child.occurrence() != ClauseTree.Occurrence.EXCLUDED;
      done = measureChildren(measureClause(done, child, isChildScored), child, isChildScored);
    }
    return done;
  }

  private CompletableFuture<Void> measureClause(
      CompletableFuture<Void> previous, ClauseTree clause, boolean isScored) {
    return previous
        .thenCompose(
            _ ->
                measureSearch(
                    createBody(clause).put("size", isScored ? SearchRequest.DEFAULT_SIZE : 0)))
        .thenAccept(result -> clauseMeasurements.put(clause.path(), result));
  }

  private ObjectNode createBody(ClauseTree clause) {
    ObjectNode body =
        Json.MAPPER
            .createObjectNode()
            .put("profile", true)
            .put("_source", false)
            .set("query", clause.copyWithoutInnerHits());
    for (String key : List.of("timeout", "track_total_hits")) {
      original.optional(key).ifPresent(value -> body.set(key, value));
    }
    return body;
  }

  /**
   * A function can fail outside the filters around it, and an overloaded node can refuse a search.
   */
  private CompletableFuture<Measurement> measureSearch(ObjectNode body) {
    return completedFuture(body)
        .thenCompose(searches::runSearch)
        .handle(
            (result, failure) -> {
              if (failure != null
                  && KavraException.unwrap(failure) instanceof CancellationException cancellation) {
                throw cancellation;
              }
              return failure == null
                  ? Measurement.fromResponse(result)
                  : new Measurement(
                      Map.of(), null, KavraException.from(failure).toCompactForm().getMessage());
            });
  }

  private ObjectNode renderClause(ClauseTree clause, List<ShardId> shards) {
    Measurement measurement = requireNonNull(clauseMeasurements.get(clause.path()));
    ObjectNode node =
        renderMeasurement(
            clause.getType(), clause.describeClause(), measurement, shards, QUERY_STEPS);
    if (measurement.totalHits != null) {
      node.putObject("total_hits")
          .put("value", measurement.totalHits.value())
          .put("relation", measurement.totalHits.isExact() ? "eq" : "gte");
    }
    clause
        .children()
        .forEach(child -> node.withArrayProperty("children").add(renderClause(child, shards)));
    return node;
  }

  /** The first of {@code steps} gets the whole time. */
  private static ObjectNode renderMeasurement(
      String type,
      String description,
      Measurement measurement,
      List<ShardId> shards,
      List<String> steps) {
    long nanos =
        shards.stream().mapToLong(shard -> measurement.nanosByShard.getOrDefault(shard, 0L)).sum();
    ObjectNode node =
        Json.MAPPER
            .createObjectNode()
            .put("type", type)
            .put("description", description)
            .put("time_in_nanos", nanos);
    ObjectNode breakdown = node.putObject("breakdown");
    steps.forEach(step -> breakdown.put(step, 0).put(step + "_count", 0));
    breakdown.put(steps.getFirst(), nanos);
    return measurement.error == null ? node : node.put("error", measurement.error);
  }

  private static String findType(JsonNode aggregation) {
    return aggregation.propertyNames().stream()
        .filter(key -> !Set.of("aggs", "aggregations", "meta").contains(key))
        .findFirst()
        .orElseThrow();
  }
}
