package com.kavra.search.server.http;

import com.kavra.search.scheduler.ArrivalRate;
import java.time.Duration;

/**
 * Decides which write requests an overloaded node refuses. The write path outranks the search
 * workers, so a surge of writes would take all of the CPU. Writes keep their usual rate and some
 * more; beyond that they are refused while searches are. Thread-safe.
 */
final class WriteShedder {
  private static final double GUARANTEED_MULTIPLE_OF_BASELINE = 1.5;

  /** Keeps occasional writes from counting as a surge. */
  private static final double MIN_GUARANTEED_PER_SECOND = 20;

  static final long OVERLOAD_MEMORY_NANOS = Duration.ofSeconds(1).toNanos();

  private final ArrivalRate acceptedRate;

  WriteShedder(long nowNanos) {
    acceptedRate = new ArrivalRate(nowNanos);
  }

  boolean shouldReject(boolean isNodeOverloaded, long nowNanos) {
    boolean isRejected = false;
    if (isNodeOverloaded) {
      acceptedRate.freezeBaseline(nowNanos + OVERLOAD_MEMORY_NANOS);
      isRejected =
          acceptedRate.getRecentPerSecond()
              > Math.max(
                  MIN_GUARANTEED_PER_SECOND,
                  GUARANTEED_MULTIPLE_OF_BASELINE * acceptedRate.getBaselinePerSecond());
    }
    acceptedRate.recordArrivals(isRejected ? 0 : 1, nowNanos);
    return isRejected;
  }
}
