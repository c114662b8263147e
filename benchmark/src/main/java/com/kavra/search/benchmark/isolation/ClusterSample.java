package com.kavra.search.benchmark.isolation;

import java.util.List;
import java.util.LongSummaryStatistics;
import tools.jackson.databind.JsonNode;

/** Every node's response to {@code GET /_kavra/stats} at about {@code nanoTime}. */
record ClusterSample(long nanoTime, List<JsonNode> nodes) {
  long getCoreCount() {
    return summarizeNodes("/process/core_count").getSum();
  }

  long getProcessCpuNanos() {
    return summarizeNodes("/process/cpu_nanos").getSum();
  }

  long getSearchCpuNanos() {
    return summarizeNodes("/search/shard_cpu_nanos").getSum();
  }

  long getExpensiveCpuNanos() {
    return summarizeNodes("/search/classes/expensive/cpu_nanos").getSum();
  }

  /** Returns the sum of the replicas' terms, which every election raises. */
  long getTermSum() {
    return nodes.stream()
        .flatMap(node -> node.required("replicas").valueStream())
        .mapToLong(replica -> replica.required("term").asLong())
        .sum();
  }

  LongSummaryStatistics summarizeBufferedDocuments() {
    return summarizeNodes("/indexing/buffered_documents");
  }

  /** Returns whether no node has a full buffer chunk that waits for its flush. */
  boolean isDrained() {
    return summarizeNodes("/indexing/lag_millis").getMax() == 0;
  }

  /** Returns the time since the node that started last did so. */
  double getShortestUptimeSeconds() {
    return summarizeNodes("/process/uptime_millis").getMin() / 1e3;
  }

  /** Returns the number of nodes whose process started after {@code earlier} was taken. */
  long countRestartsSince(ClusterSample earlier) {
    long elapsedMillis = (nanoTime - earlier.nanoTime) / 1_000_000;
    return nodes.stream()
        .filter(node -> node.requiredAt("/process/uptime_millis").asLong() < elapsedMillis)
        .count();
  }

  private LongSummaryStatistics summarizeNodes(String pointer) {
    return nodes.stream().mapToLong(node -> node.requiredAt(pointer).asLong()).summaryStatistics();
  }
}
