package com.kavra.search.cluster.search.fanout;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.time.Duration;

/**
 * Limits the searches that one coordinator starts on one index to slightly more than its shards
 * have recently accepted. A search that one shard refuses has wasted the work of all others.
 * Thread-safe. See journal/bug-searches-refused-after-counting.md.
 */
final class SearchThrottle {
  /** The excess lets the admitted rate rise when the shards' capacity does. */
  private static final double ADMITTED_PER_ACCEPTED_SEARCH = 1.2;

  /** The time constant of the counts. A garbage collection is much shorter. */
  private static final double DECAY_NANOS = (double) Duration.ofMillis(250).toNanos();

  @GuardedBy("this")
  private double offeredCount;

  /** The admitted searches, less those that a shard has refused. */
  @GuardedBy("this")
  private double acceptedCount;

  /** Accumulates the admitted share, which spaces the admitted searches evenly. */
  @GuardedBy("this")
  private double admissionCredit;

  @GuardedBy("this")
  private long lastOfferNanos;

  SearchThrottle(long nowNanos) {
    lastOfferNanos = nowNanos;
  }

  /** Counts a search, and returns whether to start it: always, unless {@code isShardShedding}. */
  synchronized boolean tryAdmitSearch(boolean isShardShedding, long nowNanos) {
    if (nowNanos - lastOfferNanos > 0) {
      double decayFactor = StrictMath.exp((double) (lastOfferNanos - nowNanos) / DECAY_NANOS);
      offeredCount *= decayFactor;
      acceptedCount *= decayFactor;
      lastOfferNanos = nowNanos;
    }
    offeredCount++;
    if (isShardShedding) {
      admissionCredit +=
          Math.min(1, (ADMITTED_PER_ACCEPTED_SEARCH * acceptedCount + 1) / offeredCount);
      if (admissionCredit < 1) {
        return false;
      }
      admissionCredit--;
    }
    acceptedCount++;
    return true;
  }

  /** Records that an overloaded node has refused an admitted search. */
  synchronized void recordRefusal() {
    acceptedCount = Math.max(0, acceptedCount - 1);
  }
}
