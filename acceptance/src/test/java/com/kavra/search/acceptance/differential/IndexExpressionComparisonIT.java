package com.kavra.search.acceptance.differential;

import static com.kavra.search.acceptance.differential.ComparedSystems.toJson;

import com.google.common.base.Splitter;
import com.google.common.collect.Ordering;
import com.kavra.search.client.RestClient;
import com.kavra.search.client.RestResponse;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Compares the indices and documents that an expression selects on each endpoint. */
@Tag("long")
final class IndexExpressionComparisonIT {
  private static final Map<String, String> ALIASES_BY_INDEX =
      Map.of(
          "ex-a1", "'ex-both': {}, 'ex-red': {'filter': {'term': {'color': 'red'}}}",
          "ex-a2",
              "'ex-both': {}, 'ex-red': {'filter': {'term': {'color': 'red'}}}, 'ex-blue': {'filter': {'term': {'color': 'blue'}}}",
          "ex-c1", "'ex-one': {}",
          "ex-c2", "");

  /** OpenSearch ignores the exclusion of an alias, so it gets that of the alias's indices. */
  private static final Map<String, String> INDICES_BY_EXCLUDED_ALIAS =
      Map.of("-ex-both", "-ex-a1,-ex-a2", "-ex-one", "-ex-c1");

  private static final List<String> TERMS =
      List.of(
          "ex-a1",
          "ex-a2",
          "ex-c1",
          "ex-c2",
          "ex-both",
          "ex-red",
          "ex-blue",
          "ex-one",
          "ex-missing",
          "ex-*",
          "ex-a*",
          "ex-*1",
          "ex-b*",
          "ex-r*",
          "ex-c*",
          "ex-none*",
          "-ex-a1",
          "-ex-a2",
          "-ex-c1",
          "-ex-c*",
          "-ex-*2",
          "-ex-none*",
          "-ex-missing");

  private static final List<String> ALIASES = List.of("ex-both", "ex-red", "ex-blue", "ex-one");
  private static final List<String> OPTIONS =
      List.of(
          "",
          "",
          "",
          "ignore_unavailable=true",
          "ignore_unavailable=false",
          "allow_no_indices=false",
          "allow_no_indices=true",
          "ignore_unavailable=true&allow_no_indices=false",
          "expand_wildcards=all");

  /** The number of the current request, which marks the indices that a write changes. */
  private int requestNumber;

  private enum Endpoint {
    SEARCH,
    SCROLL,
    COUNT,
    MSEARCH,
    POINT_IN_TIME,
    GET_INDEX,
    HEAD_INDEX,
    GET_MAPPING,
    GET_SETTINGS,
    GET_ALIAS,
    STATS,
    REFRESH,
    FLUSH,
    FORCE_MERGE,
    CLUSTER_STATE,
    HEALTH,
    CAT_INDICES,
    CAT_SHARDS,
    PUT_MAPPING,
    PUT_SETTINGS,
    PUT_ALIAS,
    ALIAS_ACTION,
    BLOCK,
    UPDATE_BY_QUERY,
    DELETE_BY_QUERY,
    REINDEX
  }

  @Test
  void expressionsSelectTheSameIndicesAndDocuments(@TempDir Path directory) throws IOException {
    try (ComparedSystems systems = ComparedSystems.start(directory)) {
      ALIASES_BY_INDEX.forEach(
          (index, aliases) ->
              systems.createIndex(
                  index,
                  "{'settings': {'number_of_replicas': 0}, 'aliases': {%s}, 'mappings': {'properties': {'color': {'type': 'keyword'}}}}"
                      .formatted(aliases)));
      systems.createIndex("compared-copy", "{}");
      List.of(systems.kavra, systems.openSearch)
          .forEach(IndexExpressionComparisonIT::writeDocuments);
      for (int i = 0; i < Integer.getInteger("reads", 120); i++) {
        List<String> terms = new ArrayList<>();
        for (int count = systems.random.nextInt(1, 4); count > 0; count--) {
          terms.add(systems.chooseElement(TERMS));
        }
        String expression = String.join(",", terms);
        String options = systems.chooseElement(OPTIONS);
        // OpenSearch drops the filter of an alias beside an index that is then excluded.
        if (expression.matches(".*ex-(red|blue).*,-.*")
            && expression.matches(".*ex-(a|\\*|b\\*|both).*,-.*")) {
          continue;
        }
        String referenceExpression = expression;
        // The exclusion of an index keeps an alias that is listed by name.
        if (expression.contains("*")
            && terms.stream().noneMatch(ALIASES::contains)
            && systems.random.nextBoolean()) {
          String alias =
              systems.chooseElement(
                  Ordering.natural().sortedCopy(INDICES_BY_EXCLUDED_ALIAS.keySet()));
          expression += "," + alias;
          referenceExpression += "," + INDICES_BY_EXCLUDED_ALIAS.get(alias);
        }
        boolean selectsNothing =
            sendRequest(
                    systems.openSearch,
                    Endpoint.SEARCH,
                    referenceExpression,
                    "ignore_unavailable=true")
                .equals(List.of());
        for (Endpoint endpoint : Endpoint.values()) {
          requestNumber++;
          Object actual = sendRequest(systems.kavra, endpoint, expression, options);
          Object expected = sendRequest(systems.openSearch, endpoint, referenceExpression, options);
          if (!isListedDifference(endpoint, expression, selectsNothing, actual, expected)) {
            systems.recordOutcomes(
                "%s %s?%s".formatted(endpoint, expression, options), actual, expected);
          }
        }
      }
      systems.assertNoDifference(
          Endpoint.values().length * Integer.getInteger("reads", 120) * 3 / 4);
    }
  }

  /** Returns whether docs/reference/differences.md explains a 404 of only one system. */
  private static boolean isListedDifference(
      Endpoint endpoint,
      String expression,
      boolean selectsNothing,
      Object actual,
      Object expected) {
    boolean isRefused = actual.toString().contains("404");
    boolean isRefusedByOpenSearch = expected.toString().matches(".*40[48].*");
    List<String> terms = Splitter.on(',').splitToList(expression);
    if (isRefused && terms.stream().anyMatch(term -> terms.contains("-" + term))) {
      return true;
    }
    return switch (endpoint) {
      case UPDATE_BY_QUERY, DELETE_BY_QUERY, REINDEX -> false;
      case BLOCK -> isRefused && selectsNothing;
      case PUT_MAPPING, PUT_SETTINGS ->
          (isRefused && selectsNothing)
              || (isRefusedByOpenSearch
                  && !expression.matches(".*\\*.*,-ex-missing.*")
                  && expression.matches("(.*,)?(-[^,]*|ex-none)\\*.*"));
      case PUT_ALIAS, ALIAS_ACTION -> isRefusedByOpenSearch;
      case CLUSTER_STATE -> isRefusedByOpenSearch || (isRefused && expression.contains(",-"));
      case HEAD_INDEX, POINT_IN_TIME ->
          (isRefused && selectsNothing)
              || (isRefusedByOpenSearch && expression.contains("-ex-missing"));
      default -> isRefusedByOpenSearch && expression.contains("-ex-missing");
    };
  }

  private Object sendRequest(
      RestClient client, Endpoint endpoint, String expression, String options) {
    Function<String, String> path = suffix -> "/%s/%s?%s".formatted(expression, suffix, options);
    String alias = "compared-alias-" + requestNumber;
    return switch (endpoint) {
      case SEARCH -> readOutcome(client.get(path.apply("_search")), result -> listIds(result));
      case SCROLL ->
          readOutcome(client.get(path.apply("_search") + "&scroll=10s"), result -> listIds(result));
      case COUNT ->
          readOutcome(client.get(path.apply("_count")), result -> result.get("count").asInt());
      case MSEARCH ->
          readOutcome(
              client.post("/%s/_msearch".formatted(expression), "{}\n{}\n"),
              result -> List.of(result.at("/responses/0/status").asInt(), listIds(result)));
      case POINT_IN_TIME ->
          readOutcome(
              client.post("/%s/_search/point_in_time?keep_alive=10s".formatted(expression), ""),
              result ->
                  listIds(
                      client
                          .post(
                              "/_search", "{\"pit\": {\"id\": %s}}".formatted(result.get("pit_id")))
                          .requireSuccess()));
      case GET_INDEX ->
          readOutcome(
              client.get("/%s?%s".formatted(expression, options)),
              result -> sortNames(result.propertyNames()));
      case HEAD_INDEX ->
          client
              .send("HEAD", "/%s?%s".formatted(expression, options), BodyPublishers.noBody())
              .status();
      case GET_MAPPING ->
          readOutcome(
              client.get(path.apply("_mapping")), result -> sortNames(result.propertyNames()));
      case GET_SETTINGS ->
          readOutcome(
              client.get(path.apply("_settings")), result -> sortNames(result.propertyNames()));
      case GET_ALIAS ->
          readOutcome(
              client.get(path.apply("_alias")), result -> sortNames(result.propertyNames()));
      case STATS ->
          readOutcome(
              client.get("/%s/_stats".formatted(expression)),
              result -> sortNames(result.path("indices").propertyNames()));
      case REFRESH -> client.post(path.apply("_refresh"), "").status();
      case FLUSH -> client.post(path.apply("_flush"), "").status();
      case FORCE_MERGE -> client.post(path.apply("_forcemerge"), "").status();
      case CLUSTER_STATE ->
          readOutcome(
              client.get("/_cluster/state/metadata/%s?%s".formatted(expression, options)),
              result -> sortNames(result.at("/metadata/indices").propertyNames()));
      case HEALTH ->
          readOutcome(
              client.get("/_cluster/health/%s?level=indices&timeout=1ms".formatted(expression)),
              result -> sortNames(result.path("indices").propertyNames()));
      case CAT_INDICES -> listCatIndices(client, "/_cat/indices/" + expression);
      case CAT_SHARDS -> listCatIndices(client, "/_cat/shards/" + expression);
      case PUT_MAPPING ->
          readOutcome(
              client.put(
                  path.apply("_mapping"), "{\"_meta\": {\"mark\": \"%s\"}}".formatted(alias)),
              _ -> listMarkedIndices(client, "_mapping", alias));
      case PUT_SETTINGS ->
          readOutcome(
              client.put(
                  path.apply("_settings"),
                  "{\"index.max_result_window\": %d}".formatted(20_000 + requestNumber)),
              _ ->
                  listMarkedIndices(
                      client, "_settings", "\"%d\"".formatted(20_000 + requestNumber)));
      case PUT_ALIAS ->
          readOutcome(
              client.put("/%s/_alias/%s".formatted(expression, alias), ""),
              _ -> listMarkedIndices(client, "_alias", alias));
      case ALIAS_ACTION ->
          readOutcome(
              client.post(
                  "/_aliases",
                  toJson(
                      "{'actions': [{'add': {'indices': ['%s'], 'alias': '%s'}}]}"
                          .formatted(expression.replace(",", "','"), alias))),
              _ -> listMarkedIndices(client, "_alias", alias));
      case BLOCK ->
          readOutcome(
              client.put(path.apply("_block/write"), ""),
              _ -> {
                Object blocked = listMarkedIndices(client, "_settings", "\"write\":\"true\"");
                client.put("/ex-*/_settings", "{\"index.blocks.write\": false}").requireSuccess();
                return blocked;
              });
      case UPDATE_BY_QUERY ->
          readOutcome(
              client.post(path.apply("_update_by_query") + "&refresh", ""),
              result -> result.get("total").asInt());
      case DELETE_BY_QUERY ->
          readOutcome(
              client.post(
                  path.apply("_delete_by_query") + "&refresh", "{\"query\": {\"match_all\": {}}}"),
              _ -> {
                Object remaining = listIds(client.get("/ex-*/_search").requireSuccess());
                writeDocuments(client);
                return remaining;
              });
      case REINDEX ->
          readOutcome(
              client.post(
                  "/_reindex",
                  toJson(
                      "{'source': {'index': ['%s']}, 'dest': {'index': 'compared-copy'}}"
                          .formatted(expression.replace(",", "','")))),
              result -> result.get("total").asInt());
    };
  }

  private static void writeDocuments(RestClient client) {
    String item = "{'index': {'_index': '%1$s', '_id': '%1$s %2$s'}}\n{'color': '%2$s'}\n";
    String body =
        ALIASES_BY_INDEX.keySet().stream()
            .map(index -> item.formatted(index, "red") + item.formatted(index, "blue"))
            .collect(Collectors.joining());
    client.post("/_bulk?refresh", toJson(body)).requireSuccess();
  }

  private static Object readOutcome(RestResponse response, Function<JsonNode, Object> reader) {
    return response.isSuccess()
        ? reader.apply(response.parseJson())
        : "status " + response.status();
  }

  private static Object listCatIndices(RestClient client, String path) {
    return readOutcome(
        client.get(path + "?format=json"), result -> sortNames(result.findValuesAsString("index")));
  }

  private static Object listMarkedIndices(RestClient client, String endpoint, String mark) {
    return sortNames(
        client
            .get("/ex-*/" + endpoint)
            .requireSuccess()
            .propertyStream()
            .filter(index -> index.getValue().toString().contains(mark))
            .map(Map.Entry::getKey)
            .toList());
  }

  private static Object listIds(JsonNode response) {
    return response.findValuesAsString("_id").stream().sorted().toList();
  }

  private static Object sortNames(Collection<String> names) {
    return new TreeSet<>(names);
  }
}
