package com.kavra.search.benchmark.deployment;

import com.kavra.search.benchmark.http.ClusterClient;
import com.kavra.search.client.RestResponse;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** Follows the statistics of one Kavra Search node, across restarts. Confined to one thread. */
final class StatisticsSampler {
  private static final Duration TIMEOUT = Duration.ofMillis(500);

  private final URI url;
  private JsonNode latest = MissingNode.getInstance();
  private long cpuNanos;
  private long shardCpuNanos;

  StatisticsSampler(URI url) {
    this.url = url;
  }

  void takeSample() {
    try {
      RestResponse response = ClusterClient.createNodeClient(url, TIMEOUT).get("/_kavra/stats");
      if (response.isSuccess()) {
        JsonNode current = response.parseJson();
        cpuNanos += measureIncrease(current, "/process/cpu_nanos");
        shardCpuNanos += measureIncrease(current, "/search/shard_cpu_nanos");
        latest = current;
      }
    } catch (UncheckedIOException _) {
      // A dead or paused node keeps its last values. The run reports its failed requests itself.
    }
  }

  /** Returns the CPU time of the process since the first sample. */
  long getCpuNanos() {
    return cpuNanos;
  }

  /** Returns the CPU time of queries and fetches since the first sample. */
  long getShardCpuNanos() {
    return shardCpuNanos;
  }

  long getResidentBytes() {
    return latest.at("/process/resident_bytes").asLong(0);
  }

  long sumOverReplicas(String key) {
    return latest
        .path("replicas")
        .valueStream()
        .mapToLong(replica -> replica.path(key).asLong(0))
        .sum();
  }

  private long measureIncrease(JsonNode current, String pointer) {
    long value = current.at(pointer).asLong(0);
    return Math.max(0, value - latest.at(pointer).asLong(value));
  }
}
