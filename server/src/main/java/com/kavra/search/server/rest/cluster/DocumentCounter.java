package com.kavra.search.server.rest.cluster;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.kavra.search.cluster.ClusterStatus;
import com.kavra.search.cluster.search.SearchCoordinator;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.server.http.RestRequest;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Counts the documents of indices from the controller's reports. Those of two shards are of
 * different moments, so an index whose partitions are moving is counted by a search, which covers
 * each of them once (I6).
 */
public record DocumentCounter(SearchCoordinator coordinator) {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);

  /** Returns the count of each of {@code indices} that can be counted exactly. */
  CompletableFuture<Map<IndexId, Long>> countDocuments(
      RestRequest request, ClusterStatus status, List<IndexMetadata> indices) {
    return countDocuments(request, status, indices, DEFAULT_TIMEOUT);
  }

  /** Likewise, with {@code timeout} for each search. No search starts after that time. */
  public CompletableFuture<Map<IndexId, Long>> countDocuments(
      RestRequest request, ClusterStatus status, List<IndexMetadata> indices, Duration timeout) {
    Stopwatch stopwatch = Stopwatch.createStarted();
    Map<IndexId, Long> counts = new ConcurrentHashMap<>();
    CompletableFuture<?> searches = CompletableFuture.completedFuture(null);
    for (IndexMetadata index : indices) {
      List<ClusterStatus.ShardStatus> shards = status.getShards(index.id());
      if (!shards.stream().allMatch(ClusterStatus.ShardStatus::isReported)) {
        continue;
      }
      if (shards.size() > 1 && shards.stream().anyMatch(ClusterStatus.ShardStatus::mayBeMoving)) {
        searches =
            searches.thenCompose(
                _ ->
                    stopwatch.elapsed().compareTo(timeout) < 0
                        ? searchCount(request, index, timeout, counts)
                        : CompletableFuture.completedFuture(null));
      } else {
        counts.put(
            index.id(), shards.stream().mapToLong(ClusterStatus.ShardStatus::documentCount).sum());
      }
    }
    return searches.thenApply(_ -> counts);
  }

  /**
   * Leaves {@code index} out of {@code counts} if the search fails, so that the other indices are
   * reported.
   */
  private CompletableFuture<Void> searchCount(
      RestRequest request, IndexMetadata index, Duration timeout, Map<IndexId, Long> counts) {
    String body =
        "{\"size\": 0, \"track_total_hits\": true, \"timeout\": \"" + timeout.toMillis() + "ms\"}";
    return CompletableFuture.completedFuture(
            ParsedSearch.parse(body.getBytes(StandardCharsets.UTF_8)))
        .thenCompose(search -> coordinator.search(index::name, search, request.getMemoryAccount()))
        .thenAccept(
            response -> counts.put(index.id(), requireNonNull(response.totalHits()).value()))
        .exceptionally(_ -> null);
  }
}
