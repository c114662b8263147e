package com.kavra.search.benchmark.features;

import com.google.common.collect.Streams;
import com.kavra.search.benchmark.http.Json;
import com.kavra.search.benchmark.workload.FeatureRequests;
import com.kavra.search.benchmark.workload.FeatureRequests.Feature;
import com.kavra.search.benchmark.workload.FeatureRequests.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import tools.jackson.databind.JsonNode;

/** The measurements of one feature on each node. Not thread-safe. */
final class FeatureRow {
  private final Feature feature;
  private final List<ComparedNode> nodes;

  // By index in nodes.
  private final long[] requestCounts;
  private final long[] latencyNanos;
  private final long[] cpuNanos;

  private int comparedCount;
  private int differentCount;

  FeatureRow(Feature feature, List<ComparedNode> nodes) {
    this.feature = feature;
    this.nodes = nodes;
    this.requestCounts = new long[nodes.size()];
    this.latencyNanos = new long[nodes.size()];
    this.cpuNanos = new long[nodes.size()];
  }

  static String formatHeader(List<ComparedNode> nodes) {
    return "| Feature | %1$s: CPU µs | Latency µs | %2$s: CPU µs | Latency µs | CPU ratio | Different counts |%n|---|---|---|---|---|---|---|"
        .formatted(nodes.getFirst().getName(), nodes.getLast().getName());
  }

  /**
   * Sends one new sequence of requests to each node for {@code turn}, and compares the hit counts
   * of those that both got.
   */
  void measureTurn(FeatureRequests generator, Duration turn) {
    List<Request> requests = new ArrayList<>();
    List<byte[]> firstResponses = sendRequests(0, requests, generator, turn);
    List<byte[]> secondResponses = sendRequests(1, requests, generator, turn);
    Streams.forEachPair(
        firstResponses.stream(),
        secondResponses.stream(),
        (first, second) -> {
          comparedCount++;
          differentCount += readHitCount(first) == readHitCount(second) ? 0 : 1;
        });
  }

  String formatRow() {
    StringBuilder row = new StringBuilder("| " + feature.name());
    for (int i = 0; i < nodes.size(); i++) {
      row.append(" | ").append(cpuNanos[i] / requestCounts[i] / 1000);
      row.append(" | ").append(latencyNanos[i] / requestCounts[i] / 1000);
    }
    double ratio =
        (double) cpuNanos[1]
            / (double) requestCounts[1]
            * (double) requestCounts[0]
            / (double) cpuNanos[0];
    return row
        + String.format(Locale.ROOT, " | %.1f | %d of %d |", ratio, differentCount, comparedCount);
  }

  private List<byte[]> sendRequests(
      int nodeIndex, List<Request> requests, FeatureRequests generator, Duration turn) {
    ComparedNode node = nodes.get(nodeIndex);
    List<byte[]> responses = new ArrayList<>();
    long endLatencyNanos = latencyNanos[nodeIndex] + turn.toNanos();
    long startCpuNanos = node.readCpuNanos();
    while (latencyNanos[nodeIndex] < endLatencyNanos) {
      if (responses.size() == requests.size()) {
        requests.add(generator.generateRequest(feature));
      }
      long startNanos = System.nanoTime();
      responses.add(node.sendRequest(requests.get(responses.size())));
      latencyNanos[nodeIndex] += System.nanoTime() - startNanos;
    }
    cpuNanos[nodeIndex] += node.readCpuNanos() - startCpuNanos;
    requestCounts[nodeIndex] += responses.size();
    return responses;
  }

  private static long readHitCount(byte[] response) {
    JsonNode json = Json.MAPPER.readTree(response);
    return json.at("/hits/total/value").asLong(0) + json.path("count").asLong(0);
  }
}
