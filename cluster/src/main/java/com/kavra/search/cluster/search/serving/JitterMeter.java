package com.kavra.search.cluster.search.serving;

import com.kavra.search.cluster.search.protocol.ReadResponse;
import java.time.Duration;

/**
 * Estimates how likely this node's replies are to be late although its queue is short. Measured on
 * the node, it needs no traffic to be known. See journal/forwarding.md. Samples come from one
 * thread, and any may read the result.
 */
public final class JitterMeter {
  /** The weight of the samples before the newest. */
  private static final double RETAINED_SHARE = 0.75;

  /** Added to the requested share, since the losses of an idle process are mostly noise. */
  private static final double IDLE_REQUESTED_SHARE = 0.1;

  /** Up to this loss, a virtual machine is rarely the slowest of a wide read. */
  private static final int USUAL_LOST_PERCENT = 10;

  /** Coordinating for other nodes delays as many replies as losing this much CPU time does. */
  private static final int COORDINATOR_PERCENT = 7;

  private static final long COORDINATOR_LIFETIME_NANOS = Duration.ofSeconds(1).toNanos();

  private double requestedSum;
  private double lostSum;
  private volatile int lostPercent;
  private volatile long coordinatorExpiryNanos;

  JitterMeter(long nowNanos) {
    coordinatorExpiryNanos = nowNanos;
  }

  /**
   * Records half a second of CPU time.
   *
   * @param requestedShare the share of the cores' time that was used or lost
   * @param receivedShare the share of the requested time that was not lost
   */
  public void recordCpuSample(double requestedShare, double receivedShare) {
    requestedSum = RETAINED_SHARE * requestedSum + requestedShare;
    lostSum = RETAINED_SHARE * lostSum + requestedShare * (1 - receivedShare);
    lostPercent = (int) (100 * lostSum / (requestedSum + IDLE_REQUESTED_SHARE));
  }

  public void recordForwardedSearch(long nowNanos) {
    coordinatorExpiryNanos = nowNanos + COORDINATOR_LIFETIME_NANOS;
  }

  /** Returns the lost percentage of the requested CPU time beyond the usual one. */
  public int getExcessLossPercent() {
    return Math.max(0, lostPercent - USUAL_LOST_PERCENT);
  }

  /** See {@link ReadResponse#jitterPercent}. */
  int computeJitterPercent(long nowNanos) {
    return getExcessLossPercent()
        + (nowNanos - coordinatorExpiryNanos < 0 ? COORDINATOR_PERCENT : 0);
  }
}
