package com.kavra.search.acceptance.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.node.ObjectNode;

/**
 * Times each query, aggregation and endpoint on one node of each system, one request at a time, and
 * prints a Markdown table. {@code -Dcopies} multiplies the products, and {@code -Dfeatures} is a
 * regular expression that selects rows.
 */
@Tag("long")
class FeatureTimingIT {
  private static final int MAX_WARMUP_ROUND_COUNT = 20;
  private static final long WARMUP_NANOS = 700_000_000;
  private static final int ROUND_COUNT = 3;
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
      for (RestClient client : List.of(openSearch, target.client())) {
        IcecatIndex.importProducts(client);
        IcecatIndex.addCopies(client, Integer.getInteger("copies", 10));
      }
      openSearch.post(INDEX + "/_forcemerge?max_num_segments=1", "").requireSuccess();
      openSearch.post(INDEX + "/_refresh", "").requireSuccess();

      assertThat(listSlowerFeatures(target.client(), openSearch)).isEmpty();
    }
  }

  private List<String> listSlowerFeatures(RestClient kavra, RestClient openSearch) {
    requestsByFeature
        .values()
        .forEach(
            requests -> List.of(kavra, openSearch).forEach(client -> warmUp(client, requests)));
    List<String> slowerFeatures = new ArrayList<>();
    System.out.println(
        "| Feature | Kavra Search, µs | OpenSearch, µs | Ratio |\n|---|---|---|---|");
    requestsByFeature.forEach(
        (feature, requests) -> {
          long[] ours = new long[ROUND_COUNT];
          long[] theirs = new long[ROUND_COUNT];
          for (int round = 0; round < ROUND_COUNT; round++) {
            ours[round] = measureMeanMicros(kavra, requests);
            theirs[round] = measureMeanMicros(openSearch, requests);
          }
          Arrays.sort(ours);
          Arrays.sort(theirs);
          double ratio = (double) theirs[ROUND_COUNT / 2] / (double) ours[ROUND_COUNT / 2];
          System.out.printf(
              "| %s | %s | %s | %.1f |%n",
              feature, formatRounds(ours), formatRounds(theirs), ratio);
          if (ratio < 1) {
            slowerFeatures.add(feature);
          }
        });
    return slowerFeatures;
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
                        "POST", INDEX + "/_search?request_cache=false", list.get(i).toString())));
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
      measureMeanMicros(client, requests);
    }
  }

  private static long measureMeanMicros(RestClient client, List<Request> requests) {
    long startNanos = System.nanoTime();
    for (Request request : requests) {
      send(client.baseUrl(), request);
    }
    return (System.nanoTime() - startNanos) / 1000 / requests.size();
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

  private static String formatRounds(long[] sortedMicros) {
    return "%d (%d to %d)"
        .formatted(sortedMicros[ROUND_COUNT / 2], sortedMicros[0], sortedMicros[ROUND_COUNT - 1]);
  }
}
