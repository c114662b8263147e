package com.kavra.search.cluster;

import com.kavra.search.model.cluster.ClusterMap;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** This node's copy of the cluster map. Thread-safe. Futures complete on any thread. */
public interface ClusterMapSource {
  /** Returns the newest map that this node has. One volatile read. */
  ClusterMap getMap();

  /**
   * Asks the controller, or peers if it does not answer, for a newer map. Completes within about a
   * second and never fails: with no answer, the result is the current map. Concurrent calls share
   * requests, but never one that was sent before the call.
   */
  CompletableFuture<ClusterMap> refreshMap();

  /**
   * Like {@link #refreshMap}, but fails with a 503 unless a majority of the metadata group
   * confirmed that the result has every change acknowledged before this call. Precedes every 4xx
   * that depends on the map.
   */
  CompletableFuture<ClusterMap> confirmLatestMap();

  /**
   * Completes with the first map whose version exceeds {@code version}, or with the current map
   * once {@code timeout} has elapsed. Sends nothing: the controller pushes each new map.
   */
  CompletableFuture<ClusterMap> awaitNewerMap(long version, Duration timeout);

  /**
   * Calls {@code listener} with each later map, on the node's control executor. It must not block.
   */
  void addListener(Consumer<ClusterMap> listener);
}
