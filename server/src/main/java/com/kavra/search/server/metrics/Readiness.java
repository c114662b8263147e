package com.kavra.search.server.metrics;

import com.kavra.search.cluster.health.HealthMonitor;
import com.kavra.search.cluster.health.NodeCondition;
import com.kavra.search.cluster.node.ClusterNode;

/** Decides whether a load balancer should send requests to this node. Thread-safe. */
public record Readiness(
    ClusterNode node, HealthMonitor healthMonitor, StopAnnouncement stopAnnouncement) {

  /** The first of these that applies. */
  enum State {
    STOPPING,
    JOINING,
    /** It is cut off from some shard, or no shard is available. */
    UNAVAILABLE,

    /** It holds nothing any more, and is about to be stopped. */
    DRAINED,
    SLOW,
    WARMING_UP,
    READY
  }

  State answerProbe() {
    stopAnnouncement.recordProbe();
    return getState();
  }

  State getState() {
    NodeCondition condition = node.getHealth().getCondition();
    if (condition == NodeCondition.STOPPING) {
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
    return switch (condition) {
      case HEALTHY -> State.READY;
      case COLD -> State.WARMING_UP;
      case SLOW -> State.SLOW;
      case STOPPING -> State.STOPPING;
    };
  }
}
