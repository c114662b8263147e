package com.kavra.search.cluster.comparison;

import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.cluster.shard.ShardClient;
import com.kavra.search.cluster.shard.protocol.ComparisonState;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.ShardInfo;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lets an operator request and read the comparisons of replicas, through any node. Thread-safe. */
public record ComparisonAdmin(ClusterMapSource mapSource, ShardClient shardClient) {
  /** The shards of {@code map}, in id order. */
  public record ComparisonReport(ClusterMap map, List<ShardComparison> shards) {}

  /**
   * Has the {@code state} of {@code shard}, or the {@code failure} of the request to its leader.
   */
  public record ShardComparison(
      ShardInfo shard, @Nullable ComparisonState state, @Nullable String failure) {}

  public CompletableFuture<ComparisonReport> getComparisons() {
    return askShards(shardClient::getComparisonState);
  }

  /** Completes when every available shard has logged the request. */
  public CompletableFuture<ComparisonReport> requestComparisons() {
    return askShards(
        shard ->
            shardClient
                .requestComparison(shard)
                .thenCompose(_ -> shardClient.getComparisonState(shard)));
  }

  private CompletableFuture<ComparisonReport> askShards(
      Function<ShardInfo, CompletableFuture<ComparisonState>> request) {
    return mapSource
        .confirmLatestMap()
        .thenCompose(
            map -> {
              checkFeatureVersion(map);
              List<CompletableFuture<ShardComparison>> replies =
                  map.getShards().stream()
                      .map(shard -> describeReply(shard, request.apply(shard)))
                      .toList();
              return CompletableFuture.allOf(replies.toArray(CompletableFuture[]::new))
                  .thenApply(
                      _ ->
                          new ComparisonReport(
                              map, replies.stream().map(CompletableFuture::join).toList()));
            });
  }

  private static void checkFeatureVersion(ClusterMap map) {
    map.checkJoined();
    Stream.concat(
            Stream.of(map.getFeatureVersion()),
            map.getIndices().stream().map(index -> index.schema().featureVersion()))
        .forEach(version -> version.checkSupports(FeatureVersion.V4, "comparing replicas"));
  }

  private static CompletableFuture<ShardComparison> describeReply(
      ShardInfo shard, CompletableFuture<ComparisonState> reply) {
    return reply.handle(
        (state, failure) ->
            new ShardComparison(
                shard,
                state,
                failure == null ? null : KavraException.unwrap(failure).getMessage()));
  }
}
