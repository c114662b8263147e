package com.kavra.search.server.http.admission;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.kavra.search.scheduler.overload.ArrivalRate;
import java.time.Duration;

/**
 * Decides which write requests an overloaded node refuses. The write path outranks the search
 * workers, so a surge of writes would take all of the CPU. Writes keep their usual rate and some
 * more; beyond that they are refused while searches are. Thread-safe.
 */
final class WriteShedder {
  private static final double GUARANTEED_MULTIPLE_OF_BASELINE = 1.5;

  /** Writes at this rate take about a fifth of a core, so they are never what starves searches. */
  private static final double MIN_GUARANTEED_BYTES_PER_CORE_SECOND = 256 << 10;

  /** Stands for the fixed cost of a request. */
  private static final int REQUEST_BYTES = 256;

  private static final long MAX_BURST_NANOS = Duration.ofMillis(200).toNanos();

  /** One large request excludes the others for at most this long. */
  private static final long MAX_REQUEST_NANOS = Duration.ofSeconds(2).toNanos();

  static final long OVERLOAD_MEMORY_NANOS = Duration.ofSeconds(1).toNanos();

  private final double minGuaranteedBytesPerSecond;

  /** In bytes. */
  private final ArrivalRate acceptedRate;

  /** The time at which the guaranteed rate has paid for the accepted writes. */
  @GuardedBy("this")
  private long guaranteeUsedUntilNanos;

  WriteShedder(int coreCount, long nowNanos) {
    minGuaranteedBytesPerSecond = coreCount * MIN_GUARANTEED_BYTES_PER_CORE_SECOND;
    acceptedRate = new ArrivalRate(nowNanos);
    guaranteeUsedUntilNanos = nowNanos;
  }

  /** {@code bodyLength} is -1 if it is unknown. */
  boolean shouldReject(long bodyLength, boolean isNodeOverloaded, long nowNanos) {
    long byteCount = REQUEST_BYTES + bodyLength;
    boolean isRejected = isNodeOverloaded && !tryUseGuarantee(byteCount, nowNanos);
    acceptedRate.recordArrivals(isRejected ? 0 : byteCount, nowNanos);
    return isRejected;
  }

  private synchronized boolean tryUseGuarantee(long byteCount, long nowNanos) {
    acceptedRate.freezeBaseline(nowNanos + OVERLOAD_MEMORY_NANOS);
    long usedNanos = Math.max(0, guaranteeUsedUntilNanos - nowNanos);
    if (usedNanos > MAX_BURST_NANOS) {
      return false;
    }
    double bytesPerSecond =
        Math.max(
            minGuaranteedBytesPerSecond,
            GUARANTEED_MULTIPLE_OF_BASELINE * acceptedRate.getBaselinePerSecond());
    guaranteeUsedUntilNanos =
        nowNanos
            + usedNanos
            + Math.min(MAX_REQUEST_NANOS, (long) (1e9 * byteCount / bytesPerSecond));
    return true;
  }
}
