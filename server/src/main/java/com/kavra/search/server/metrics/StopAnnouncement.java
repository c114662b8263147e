package com.kavra.search.server.metrics;

import com.google.common.util.concurrent.Uninterruptibles;
import com.kavra.search.cluster.health.NodeHealth;
import java.time.Duration;

/** Lets load balancers see that a node is stopping before it refuses connections. Thread-safe. */
public final class StopAnnouncement {
  /** Without a readiness probe for this long, no load balancer follows the node. */
  private static final long MAX_PROBE_INTERVAL_NANOS = Duration.ofMinutes(1).toNanos();

  private final NodeHealth health;
  private final Duration delay;
  private final boolean isDelayConfigured;
  private volatile long lastProbeNanos = System.nanoTime() - MAX_PROBE_INTERVAL_NANOS;

  public StopAnnouncement(NodeHealth health, Duration delay, boolean isDelayConfigured) {
    this.health = health;
    this.delay = delay;
    this.isDelayConfigured = isDelayConfigured;
  }

  /**
   * Marks the node as stopping, and blocks for the delay if it is configured or probes are
   * expected.
   */
  public void announceAndWait() {
    health.beginStop();
    if (isDelayConfigured || System.nanoTime() - lastProbeNanos < MAX_PROBE_INTERVAL_NANOS) {
      Uninterruptibles.sleepUninterruptibly(delay);
    }
  }

  void recordProbe() {
    lastProbeNanos = System.nanoTime();
  }
}
