package com.kavra.search.acceptance.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.math.Quantiles;
import com.kavra.search.client.RestClient;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.node.ObjectNode;

/**
 * Times each query, aggregation and endpoint on one node of each system, one request at a time, and
 * prints a Markdown table. {@code -Dcopies} multiplies the products, and {@code -Dfeatures} is a
 * regular expression that selects rows. {@code -Dreuse=true} keeps the indices of an earlier run,
 * and {@code -Dbaseline.url} adds a column for another build that has them. {@code
 * -Dwarmup.rounds=0} suits nodes that are warm.
 */
@Tag("long")
class FeatureTimingIT {
  private static final int MAX_WARMUP_ROUND_COUNT = Integer.getInteger("warmup.rounds", 20);
  private static final long WARMUP_NANOS = 700_000_000;
  private static final int ROUND_COUNT = 5;
  private static final int REQUESTS_PER_TURN = 16;
  private static final int ADMIN_REQUEST_COUNT = 5;
  private static final String INDEX = "/" + IcecatIndex.NAME;
  private static final String ID = "3920564";

  private record Request(String method, String path, String body) {}

  private final Map<String, List<Request>> requestsByFeature = new LinkedHashMap<>();

  @Test
  void noFeatureIsSlowerThanInOpenSearch(@TempDir Path directory) throws IOException {
    List<String> texts = IcecatSearches.readRatedTexts(IcecatIndex.requireDataDirectory());
    RestClient openSearch = IcecatIndex.requireOpenSearch();
    addSearches(texts);
    addEndpoints(texts.size());
    requestsByFeature
        .keySet()
        .removeIf(name -> !name.matches(System.getProperty("features", ".*")));
    try (ApiTarget target = ApiTarget.open(directory, 1)) {
      if (!Boolean.getBoolean("reuse")) {
        loadIndices(target.client(), openSearch);
      }
      assertThat(listSlowerFeatures(target.client(), openSearch)).isEmpty();
    }
  }

  private static void loadIndices(RestClient kavra, RestClient openSearch) throws IOException {
    int copyCount = Integer.getInteger("copies", 10);
    for (RestClient client : List.of(kavra, openSearch)) {
      IcecatIndex.importProducts(client);
      IcecatIndex.addCopies(client, copyCount);
      VariantIndex.loadProducts(client, copyCount);
    }
    String indices = INDEX + "," + VariantIndex.NAME;
    openSearch.post(indices + "/_forcemerge?max_num_segments=1", "").requireSuccess();
    openSearch.post(indices + "/_refresh", "").requireSuccess();
  }

  private List<String> listSlowerFeatures(RestClient kavra, RestClient openSearch) {
    Optional<RestClient> baseline =
        Optional.ofNullable(System.getProperty("baseline.url")).map(RestClient::create);
    Map<String, List<RestClient>> clientsByFeature = new HashMap<>();
    requestsByFeature.forEach(
        (feature, requests) -> {
          List<RestClient> clients = Lists.newArrayList(kavra, openSearch);
          baseline.filter(client -> acceptsRequests(client, requests)).ifPresent(clients::add);
          clients.forEach(client -> warmUp(client, requests));
          clientsByFeature.put(feature, clients);
        });
    List<String> slowerFeatures = new ArrayList<>();
    System.out.println(
        "| Feature | Kavra Search, µs | OpenSearch, µs | Ratio |"
            + (baseline.isPresent() ? " Baseline, µs | Ratio |" : ""));
    requestsByFeature.forEach(
        (feature, requests) -> {
          double[] micros = measureLatencies(clientsByFeature.get(feature), requests);
          System.out.printf("| %s | %.0f |", feature, micros[0]);
          for (int i = 1; i < micros.length; i++) {
            System.out.printf(" %.0f | %.2f |", micros[i], micros[i] / micros[0]);
          }
          System.out.println();
          if (micros[0] > micros[1]) {
            slowerFeatures.add(feature);
          }
        });
    return slowerFeatures;
  }

  /**
   * Returns, for each client, the mean over the requests of each one's median latency in
   * microseconds. The clients take turns every few requests, since the speed of a shared machine
   * changes within a round.
   */
  private static double[] measureLatencies(List<RestClient> clients, List<Request> requests) {
    long[][][] micros = new long[clients.size()][requests.size()][ROUND_COUNT];
    for (int round = 0; round < ROUND_COUNT; round++) {
      for (int start = 0; start < requests.size(); start += REQUESTS_PER_TURN) {
        for (int client = 0; client < micros.length; client++) {
          for (int i = start; i < Math.min(requests.size(), start + REQUESTS_PER_TURN); i++) {
            micros[client][i][round] = measureMicros(clients.get(client), List.of(requests.get(i)));
          }
        }
      }
    }
    return Arrays.stream(micros)
        .mapToDouble(
            byRequest ->
                Arrays.stream(byRequest)
                    .mapToDouble(Quantiles.median()::compute)
                    .average()
                    .orElseThrow())
        .toArray();
  }

  private static boolean acceptsRequests(RestClient client, List<Request> requests) {
    try {
      measureMicros(client, requests);
      return true;
    } catch (UncheckedIOException _) {
      return false;
    }
  }

  /** OpenSearch's request cache is off, as it is in effect on an index that keeps changing. */
  private void addSearches(List<String> texts) throws IOException {
    Map<String, List<ObjectNode>> bodies = IcecatSearches.createBodies(texts);
    bodies.forEach(
        (feature, list) ->
            addFeature(
                feature,
                list.size(),
                i ->
                    new Request(
                        "POST",
                        "/" + VariantIndex.selectIndex(feature) + "/_search?request_cache=false",
                        list.get(i).toString())));
    List<ObjectNode> matches = bodies.get("match");
    addFeature(
        "_count",
        matches.size(),
        i -> new Request("POST", INDEX + "/_count", matches.get(i).toString()));
    addFeature(
        "_msearch of 5",
        matches.size() - 5,
        i ->
            new Request(
                "POST",
                INDEX + "/_msearch",
                matches.subList(i, i + 5).stream()
                    .map(body -> "{}\n" + body + "\n")
                    .collect(joining())));
  }

  private void addEndpoints(int count) {
    String ids =
        IntStream.range(1, 10).mapToObj(i -> "\"" + ID + "-" + i + "\"").collect(joining(","));
    for (String path :
        List.of(
            "/",
            "/_cluster/health",
            "/_cat/nodes",
            "/_cat/indices",
            "/_cat/shards",
            INDEX + "/_mapping",
            INDEX + "/_settings",
            INDEX + "/_alias",
            INDEX + "/_refresh",
            INDEX + "/_doc/" + ID)) {
      addFeature(
          "GET " + path.replace(INDEX, "").replace(ID, "{id}"),
          count,
          _ -> new Request("GET", path, ""));
    }
    addFeature("index exists", count, _ -> new Request("HEAD", INDEX, ""));
    addFeature("document exists", count, _ -> new Request("HEAD", INDEX + "/_doc/" + ID, ""));
    addFeature(
        "_mget of 9", count, _ -> new Request("POST", INDEX + "/_mget", "{\"ids\":[" + ids + "]}"));
    addFeature(
        "_analyze",
        count,
        _ ->
            new Request(
                "POST", INDEX + "/_analyze", "{\"analyzer\":\"shop\",\"text\":\"Red laptops\"}"));
    addFeature(
        "update",
        count,
        i ->
            new Request("POST", INDEX + "/_update/" + ID, "{\"doc\":{\"price\":" + (i + 1) + "}}"));
    addFeature(
        "index",
        count,
        i -> new Request("PUT", INDEX + "/_doc/new-" + i, "{\"title\":\"USB hub " + i + "\"}"));
    addPair(
        "create, then delete",
        count,
        new Request("PUT", INDEX + "/_create/new", "{\"title\":\"USB hub\"}"),
        new Request("DELETE", INDEX + "/_doc/new", ""));
    addFeature(
        "_bulk of 100",
        count / 4,
        _ ->
            new Request(
                "POST",
                INDEX + "/_bulk",
                IntStream.range(0, 100)
                    .mapToObj(
                        "{\"index\":{\"_id\":\"new-%d\"}}\n{\"title\":\"USB hub\"}\n"::formatted)
                    .collect(joining())));
    addFeature(
        "scroll, first page of 1,000",
        count / 8,
        _ ->
            new Request("POST", INDEX + "/_search?scroll=1s", "{\"size\":1000,\"sort\":\"_doc\"}"));
    addFeature(
        "_explain",
        count,
        _ ->
            new Request(
                "POST",
                INDEX + "/_explain/" + ID,
                "{\"query\":{\"match\":{\"title\":\"hp toner\"}}}"));
    addPair(
        "_bulk of 100, then _delete_by_query",
        ADMIN_REQUEST_COUNT,
        new Request(
            "POST",
            INDEX + "/_bulk?refresh=true",
            "{\"index\":{}}\n{\"supplier\":\"banned\"}\n".repeat(100)),
        new Request(
            "POST",
            INDEX + "/_delete_by_query",
            "{\"query\":{\"term\":{\"supplier\":\"banned\"}}}"));
    addPair(
        "add, then remove an alias",
        ADMIN_REQUEST_COUNT,
        new Request("PUT", INDEX + "/_alias/icecat-live", ""),
        new Request("DELETE", INDEX + "/_alias/icecat-live", ""));
    addPair(
        "put mapping",
        ADMIN_REQUEST_COUNT,
        new Request("PUT", INDEX + "/_mapping", "{\"dynamic\":\"strict\"}"),
        new Request("PUT", INDEX + "/_mapping", "{\"dynamic\":false}"));
    addPair(
        "put settings",
        ADMIN_REQUEST_COUNT,
        new Request("PUT", INDEX + "/_settings", "{\"refresh_interval\":\"2s\"}"),
        new Request("PUT", INDEX + "/_settings", "{\"refresh_interval\":\"1s\"}"));
    addPair(
        "create, then delete an index",
        ADMIN_REQUEST_COUNT,
        new Request("PUT", INDEX + "-empty", ""),
        new Request("DELETE", INDEX + "-empty", ""));
  }

  private void addFeature(String name, int requestCount, IntFunction<Request> requestFactory) {
    requestsByFeature.put(name, IntStream.range(0, requestCount).mapToObj(requestFactory).toList());
  }

  private void addPair(String name, int pairCount, Request first, Request second) {
    addFeature(name, 2 * pairCount, i -> i % 2 == 0 ? first : second);
  }

  private static void warmUp(RestClient client, List<Request> requests) {
    long startNanos = System.nanoTime();
    for (int round = 0;
        round < MAX_WARMUP_ROUND_COUNT && System.nanoTime() - startNanos < WARMUP_NANOS;
        round++) {
      measureMicros(client, requests);
    }
  }

  private static long measureMicros(RestClient client, List<Request> requests) {
    long startNanos = System.nanoTime();
    for (Request request : requests) {
      send(client.baseUrl(), request);
    }
    return (System.nanoTime() - startNanos) / 1000;
  }

  /**
   * Blocks on one kept-alive socket. The asynchronous client adds more time than most requests
   * take.
   */
  private static void send(String baseUrl, Request request) {
    try {
      var connection =
          (HttpURLConnection) URI.create(baseUrl + request.path()).toURL().openConnection();
      connection.setRequestMethod(request.method());
      if (!request.body().isEmpty()) {
        connection.setRequestProperty("Content-Type", "application/json");
        connection.setDoOutput(true);
        connection.getOutputStream().write(request.body().getBytes(UTF_8));
      }
      try (InputStream response = connection.getInputStream()) {
        response.transferTo(OutputStream.nullOutputStream());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(request + " failed", e);
    }
  }
}
