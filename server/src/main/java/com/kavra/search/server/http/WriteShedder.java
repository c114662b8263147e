package com.kavra.search.server.http;

import com.kavra.search.scheduler.ArrivalRate;
import java.time.Duration;

/**
 * Decides which write requests an overloaded node refuses. The write path outranks the search
 * workers, so a surge of writes would take all of the CPU. Writes keep their usual rate and some
 * more; beyond that they are refused while searches are. Thread-safe.
 */
final class WriteShedder {
  private static final double GUARANTEED_MULTIPLE_OF_BASELINE = 2;

  /** Writes at this rate take about a fifth of a core, so they are never what starves searches. */
  private static final double MIN_GUARANTEED_BYTES_PER_CORE_SECOND = 256 << 10;

  /** Stands for the fixed cost of a request. */
  private static final int REQUEST_BYTES = 256;

  static final long OVERLOAD_MEMORY_NANOS = Duration.ofSeconds(1).toNanos();

  private final double minGuaranteedBytesPerSecond;

  /** In bytes. */
  private final ArrivalRate acceptedRate;

  WriteShedder(int coreCount, long nowNanos) {
    minGuaranteedBytesPerSecond = coreCount * MIN_GUARANTEED_BYTES_PER_CORE_SECOND;
    acceptedRate = new ArrivalRate(nowNanos);
  }

  /** {@code bodyLength} is -1 if it is unknown. */
  boolean shouldReject(long bodyLength, boolean isNodeOverloaded, long nowNanos) {
    boolean isRejected = false;
    if (isNodeOverloaded) {
      acceptedRate.freezeBaseline(nowNanos + OVERLOAD_MEMORY_NANOS);
      isRejected =
          acceptedRate.getRecentPerSecond()
              > Math.max(
                  minGuaranteedBytesPerSecond,
                  GUARANTEED_MULTIPLE_OF_BASELINE * acceptedRate.getBaselinePerSecond());
    }
    acceptedRate.recordArrivals(isRejected ? 0 : REQUEST_BYTES + bodyLength, nowNanos);
    return isRejected;
  }
}
