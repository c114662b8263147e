package com.kavra.search.benchmark.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.model.cluster.ClusterMap;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A cluster map that never changes. */
record FixedMapSource(ClusterMap map) implements ClusterMapSource {
  @Override
  public ClusterMap getMap() {
    return map;
  }

  @Override
  public CompletableFuture<ClusterMap> refreshMap() {
    return completedFuture(map);
  }

  @Override
  public CompletableFuture<ClusterMap> confirmLatestMap() {
    return completedFuture(map);
  }

  @Override
  public CompletableFuture<ClusterMap> awaitNewerMap(long version, Duration timeout) {
    return new CompletableFuture<ClusterMap>()
        .completeOnTimeout(map, timeout.toNanos(), TimeUnit.NANOSECONDS);
  }

  @Override
  public void addListener(Consumer<ClusterMap> listener) {}
}
