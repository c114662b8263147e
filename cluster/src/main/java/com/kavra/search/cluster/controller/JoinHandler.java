package com.kavra.search.cluster.controller;

import com.kavra.search.cluster.membership.MembershipMessages;
import com.kavra.search.cluster.membership.MembershipMessages.JoinRequest;
import com.kavra.search.cluster.metadata.MapExchange;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.MapUpdate;
import com.kavra.search.transport.FencedTransport;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Answers join requests on any member. Thread-safe.
 *
 * @param registerNode passes a request on to the controller
 */
record JoinHandler(
    FencedTransport transport,
    MapExchange mapSource,
    Function<JoinRequest, CompletableFuture<?>> registerNode) {
  private static final Duration STORE_TIMEOUT = Duration.ofSeconds(5);

  CompletableFuture<MapUpdate> handleRequest(NodeId sender, JoinRequest request) {
    ClusterMap map = mapSource.getMap();
    if (map.getVersion() == 0) {
      throw ErrorType.UNAVAILABLE.createException("that node has not joined a cluster yet");
    }
    if (request.clusterId() == map.getClusterId()
        && map.findNode(sender) == null
        && !isRecoveryStarting(map)) {
      exchangeMaps(sender);
    }
    return registerNode.apply(request).thenApply(_ -> mapSource.getMap().toUpdate());
  }

  /** A recovery keeps the members of its plan until the map records its expulsions. */
  private boolean isRecoveryStarting(ClusterMap map) {
    return !map.getExpelledNodes().containsAll(transport.getExpelledNodes());
  }

  /**
   * One of the two nodes has missed a change of the members. Without a controller nothing else
   * tells it, and a recovery from its map would omit the nodes that have the newest copies.
   */
  private void exchangeMaps(NodeId sender) {
    var _ = mapSource.fetchFromPeer(sender);
    var _ = transport.send(sender, MembershipMessages.STORE_MAP, true, STORE_TIMEOUT);
  }
}
