package com.kavra.search.cluster.write;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.scheduler.overload.LoadShedder;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Refuses write requests when the pending ones fill their memory (I12), or when they arrive faster
 * than they finish.
 *
 * <p>Overload is judged by the latency of finished requests, so an election, during which none
 * finishes, refuses nothing. It also takes many concurrent requests, so a loader that waits for
 * each of a few large batches is never refused for being slow. Thread-safe.
 */
final class WriteAdmission {
  static final int MIN_OVERLOAD_REQUEST_COUNT = 128;
  private static final Duration TARGET_LATENCY = Duration.ofMillis(250);

  private final long maxPendingBytes;
  private final IntSupplier maxRequestCount;
  private final LoadShedder loadShedder;
  private final AtomicLong pendingBytes = new AtomicLong();
  private final AtomicInteger pendingRequestCount = new AtomicInteger();
  private volatile long lastLatencyNanos;

  WriteAdmission(long maxPendingBytes, long nowNanos) {
    this(maxPendingBytes, () -> Integer.MAX_VALUE, nowNanos);
  }

  WriteAdmission(long maxPendingBytes, IntSupplier maxRequestCount, long nowNanos) {
    this.maxRequestCount = maxRequestCount;
    this.maxPendingBytes = maxPendingBytes;
    loadShedder = new LoadShedder(TARGET_LATENCY, nowNanos);
  }

  /** Returns the 429 that a request would get now, or null. */
  @Nullable KavraException findRefusal(long nowNanos) {
    long delayNanos = pendingRequestCount.get() < MIN_OVERLOAD_REQUEST_COUNT ? 0 : lastLatencyNanos;
    if (loadShedder.shouldReject(delayNanos, LoadShedder.Tolerance.INTERVAL, nowNanos)
        || pendingRequestCount.get() >= maxRequestCount.getAsInt()) {
      return new KavraException(
          ErrorType.BUSY, "writes arrive faster than the cluster applies them");
    }
    // The request's own size does not count, so that small requests cannot starve a large one.
    if (pendingBytes.get() >= maxPendingBytes) {
      return ErrorType.BUSY.createException(
          "this node has reached its limit of %d bytes of pending writes", maxPendingBytes);
    }
    return null;
  }

  /**
   * Admits a request and returns null, or returns its 429. Each thread can exceed the limit by one
   * request.
   */
  @Nullable KavraException tryAdmit(long sizeBytes, long nowNanos) {
    KavraException refusal = findRefusal(nowNanos);
    if (refusal == null) {
      pendingBytes.addAndGet(sizeBytes);
      pendingRequestCount.incrementAndGet();
    }
    return refusal;
  }

  /** Records that an admitted request has finished after {@code latencyNanos}. */
  void releaseRequest(long sizeBytes, long latencyNanos) {
    pendingBytes.addAndGet(-sizeBytes);
    lastLatencyNanos = pendingRequestCount.decrementAndGet() == 0 ? 0 : latencyNanos;
  }

  long getPendingBytes() {
    return pendingBytes.get();
  }
}
