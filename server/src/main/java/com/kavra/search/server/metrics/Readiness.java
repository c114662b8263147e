package com.kavra.search.server.metrics;

import com.kavra.search.cluster.health.HealthMonitor;
import com.kavra.search.cluster.node.ClusterNode;

/** Decides whether a load balancer should send requests to this node. Thread-safe. */
public record Readiness(
    ClusterNode node, HealthMonitor healthMonitor, StopAnnouncement stopAnnouncement) {

  /** The first of these that applies. */
  enum State {
    /** It still serves requests, and is about to close its port. */
    STOPPING,
    JOINING,
    /** It is cut off from some shard, or no shard is available. */
    UNAVAILABLE,
    WARMING_UP,
    /** It holds nothing any more, and is about to be stopped. */
    DRAINED,
    READY
  }

  State answerProbe() {
    stopAnnouncement.recordProbe();
    return getState();
  }

  State getState() {
    if (stopAnnouncement.isStopping()) {
      return State.STOPPING;
    }
    if (!node.hasJoined()) {
      return State.JOINING;
    }
    if (!healthMonitor.getView().canServe()) {
      return State.UNAVAILABLE;
    }
    if (node.getMapSource().getMap().isDrained(node.getEnvironment().getLocalNodeId())) {
      return State.DRAINED;
    }
    return node.getWarmUpState().isWarm() ? State.READY : State.WARMING_UP;
  }
}
