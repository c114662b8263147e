package com.kavra.search.cluster.search.fanout;

import java.util.Arrays;
import java.util.List;

/**
 * The share of its usual wide reads and frames that a coordinator sends to one node. The other
 * replies to a read show what it should cost, so the weight falls when the node's replies are later
 * than those. That covers its queue, its barrier and its network alike. A slow node keeps the load
 * at which it is nearly as fast as the others. See journal/replica-weights.md.
 *
 * <p>Thread-safe. A racing update loses one sample.
 */
final class ReplicaWeight {
  /** Fewer replies have no useful median. */
  private static final int MIN_REPLY_COUNT = 3;

  /** Added to both sides of a ratio, so that differences of polling intervals do not count. */
  private static final double TOLERATED_NANOS = 2_000_000;

  private static final double MAX_FULL_WEIGHT_RATIO = 1.3;
  private static final double MIN_SLOW_RATIO = 2;

  /** Leaves a slow node 0.5% of its reads, so that its recovery shows. */
  private static final double MAX_SAMPLE_RATIO = 5;

  private static final double MIN_SAMPLE_SHARE = 1.0 / 16;
  private static final double MAX_SAMPLE_SHARE = 0.5;

  /**
   * A sample after a longer interval counts for more, so that a node with few reads recovers soon.
   */
  private static final double SMOOTHING_NANOS = 500_000_000;

  /** Each such percentage of jitter divides the preference by e. */
  private static final double JITTER_DECAY_PERCENT = 3.5;

  /** Leaves an avoided node the reads that bring its reports. */
  private static final double MIN_PREFERENCE = 0.02;

  private volatile long lastSampleNanos;
  private volatile double meanRatio = 1;
  private volatile int jitterPercent;

  /** How long a node took for a request that was abandoned without a reply. */
  record AbandonedRequest(PeerState peer, long elapsedNanos) {}

  /** Updates the weights of the nodes of one completed fan-out. */
  static void recordFanOut(
      List<? extends NodeReply<?>> replies,
      List<AbandonedRequest> abandonedRequests,
      long nowNanos) {
    if (replies.size() < MIN_REPLY_COUNT) {
      return;
    }
    long[] roundTrips = new long[replies.size()];
    Arrays.setAll(roundTrips, i -> replies.get(i).roundTripNanos());
    Arrays.sort(roundTrips);
    long medianNanos = roundTrips[(roundTrips.length - 1) / 2];
    for (NodeReply<?> reply : replies) {
      reply
          .request()
          .getPeer()
          .getWeight()
          .addSample(reply.roundTripNanos(), medianNanos, nowNanos);
    }
    for (AbandonedRequest request : abandonedRequests) {
      // The time is only a lower bound, so a hedge that lost early says nothing.
      if (request.elapsedNanos > medianNanos) {
        request.peer.getWeight().addSample(request.elapsedNanos, medianNanos, nowNanos);
      }
    }
  }

  /** Returns a number above 0 and at most 1, which falls with the fourth power of the latency. */
  double getValue() {
    double speed = Math.min(1, MAX_FULL_WEIGHT_RATIO / meanRatio);
    return speed * speed * speed * speed;
  }

  void recordJitter(int newJitterPercent) {
    jitterPercent = newJitterPercent;
  }

  /**
   * Returns a further factor, above 0 and at most 1, for a shard whose other replicas have time to
   * spare. A wide read waits for its slowest node, so even a few late replies are worth avoiding.
   */
  double computePreference() {
    double value = getValue();
    double preference =
        jitterPercent == 0 ? value : value * StrictMath.exp(-jitterPercent / JITTER_DECAY_PERCENT);
    return Math.max(preference, Math.min(1, MIN_PREFERENCE / value));
  }

  /** Returns whether the node's usual reply is as late as a straggler's. */
  boolean isSlow() {
    return meanRatio > MIN_SLOW_RATIO;
  }

  private void addSample(long roundTripNanos, long medianNanos, long nowNanos) {
    double ratio =
        ((double) roundTripNanos + TOLERATED_NANOS) / ((double) medianNanos + TOLERATED_NANOS);
    double previousRatio = meanRatio;
    double sampleShare =
        Math.clamp(
            (double) (nowNanos - lastSampleNanos) / SMOOTHING_NANOS,
            MIN_SAMPLE_SHARE,
            previousRatio > MAX_FULL_WEIGHT_RATIO ? MAX_SAMPLE_SHARE : MIN_SAMPLE_SHARE);
    lastSampleNanos = nowNanos;
    meanRatio = previousRatio + (Math.min(ratio, MAX_SAMPLE_RATIO) - previousRatio) * sampleShare;
  }
}
