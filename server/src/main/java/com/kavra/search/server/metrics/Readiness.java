package com.kavra.search.server.metrics;

import com.kavra.search.cluster.health.HealthMonitor;
import com.kavra.search.cluster.health.NodeCondition;
import com.kavra.search.cluster.node.ClusterNode;
import com.kavra.search.cluster.node.MissingCopies;
import java.util.concurrent.atomic.AtomicBoolean;

/** Decides whether a load balancer should send requests to this node. Thread-safe. */
public record Readiness(
    ClusterNode node,
    HealthMonitor healthMonitor,
    StopAnnouncement stopAnnouncement,
    AtomicBoolean hadAllCopies) {

  public Readiness(
      ClusterNode node, HealthMonitor healthMonitor, StopAnnouncement stopAnnouncement) {
    this(node, healthMonitor, stopAnnouncement, new AtomicBoolean());
  }

  /** The first of these that applies. */
  enum State {
    STOPPING,

    /** It is no member yet, or has not had all its copies since it started. */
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
    // Only once, so that later repairs and rebalancing take no node out of service.
    if (!hadAllCopies.get() && MissingCopies.isAnyCopyMissing(node, healthMonitor.getView())) {
      return State.JOINING;
    }
    hadAllCopies.set(true);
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
