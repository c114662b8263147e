package com.kavra.search.server.metrics;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;

/** Lets load balancers see that a node is stopping before it refuses connections. Thread-safe. */
public final class StopAnnouncement {
  /** Without a readiness probe for this long, no load balancer follows the node. */
  private static final long MAX_PROBE_INTERVAL_NANOS = Duration.ofMinutes(1).toNanos();

  private final Duration delay;
  private volatile long lastProbeNanos = System.nanoTime() - MAX_PROBE_INTERVAL_NANOS;
  private volatile boolean isStopping;

  public StopAnnouncement(Duration delay) {
    this.delay = delay;
  }

  /** Fails all later readiness probes, and blocks for the delay if any are expected. */
  public void announceAndWait() {
    isStopping = true;
    if (System.nanoTime() - lastProbeNanos < MAX_PROBE_INTERVAL_NANOS) {
      Uninterruptibles.sleepUninterruptibly(delay);
    }
  }

  void recordProbe() {
    lastProbeNanos = System.nanoTime();
  }

  boolean isStopping() {
    return isStopping;
  }
}
