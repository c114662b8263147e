package com.kavra.search.cluster.write;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.document.WriteRequest;
import java.time.Duration;
import java.util.List;

/**
 * Decides which large bulk requests belong to a live feed, and are ordinary writes despite their
 * size. They consist of small updates. While searches are congested they are charged to an
 * allowance. A loader sends as fast as it can and exhausts the allowance, which suspends it, so
 * that the {@link BatchPacer} gets its requests. Thread-safe. See journal/write-latency.md.
 */
final class FeedAllowance {
  /** By {@link PendingWrite#estimateSizeBytes}, about 3,000 small updates. */
  static final int MAX_REQUEST_BYTES = 1 << 20;

  /** Half of this size is the overhead that {@link PendingWrite#estimateSizeBytes} adds. */
  private static final int MAX_MEAN_WRITE_BYTES = 512;

  private static final int MIN_WRITES_PER_WHOLE_DOCUMENT = 4;
  private static final long MAX_BURST_NANOS = Duration.ofMillis(250).toNanos();
  private static final long MIN_SUSPENSION_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long MAX_SUSPENSION_NANOS = Duration.ofMinutes(5).toNanos();

  /** Requests after a pause of this length are those of another client. */
  private static final long MAX_IDLE_NANOS = Duration.ofSeconds(1).toNanos();

  private final long bytesPerSecond;

  /** The time at which the allowance has paid for the charged requests. */
  @GuardedBy("this")
  private long usedUntilNanos;

  @GuardedBy("this")
  private long suspensionEndNanos;

  /** The length of the last suspension of the current client, or 0. */
  @GuardedBy("this")
  private long suspensionNanos;

  @GuardedBy("this")
  private int pendingCount;

  @GuardedBy("this")
  private long lastEndNanos;

  FeedAllowance(long bytesPerSecond, long nowNanos) {
    this.bytesPerSecond = bytesPerSecond;
    usedUntilNanos = nowNanos;
    suspensionEndNanos = nowNanos;
    lastEndNanos = nowNanos;
  }

  /** Returns whether {@code requests}, which have {@code sizeBytes}, are mostly small updates. */
  static boolean hasSmallUpdates(List<WriteRequest> requests, long sizeBytes) {
    if (sizeBytes > Math.min(MAX_REQUEST_BYTES, (long) MAX_MEAN_WRITE_BYTES * requests.size())) {
      return false;
    }
    long documentCount =
        requests.stream()
            .map(WriteRequest::action)
            .filter(
                action ->
                    action instanceof WriteAction.Index || action instanceof WriteAction.Create)
            .count();
    return MIN_WRITES_PER_WHOLE_DOCUMENT * documentCount <= requests.size();
  }

  /** Returns whether an unparsed body of {@code bodyBytes} may be that of an ordinary write. */
  synchronized boolean mayAdmit(long sizeBytes, int bodyBytes, long nowNanos) {
    return sizeBytes <= MAX_REQUEST_BYTES
        && 2L * bodyBytes <= sizeBytes
        && nowNanos - suspensionEndNanos >= 0;
  }

  /** Returns whether a request with small updates is an ordinary write. */
  synchronized boolean tryAdmit(long sizeBytes, boolean areSearchesCongested, long nowNanos) {
    if (pendingCount == 0 && nowNanos - lastEndNanos > MAX_IDLE_NANOS) {
      suspensionNanos = 0;
      suspensionEndNanos = nowNanos;
    }
    if (nowNanos - suspensionEndNanos < 0) {
      return false;
    }
    long debtNanos = Math.max(0, usedUntilNanos - nowNanos);
    if (debtNanos > MAX_BURST_NANOS) {
      boolean isRepeated = nowNanos - suspensionEndNanos < MIN_SUSPENSION_NANOS;
      suspensionNanos =
          Math.clamp(
              isRepeated ? 4 * suspensionNanos : 0, MIN_SUSPENSION_NANOS, MAX_SUSPENSION_NANOS);
      suspensionEndNanos = nowNanos + suspensionNanos;
      return false;
    }
    if (areSearchesCongested) {
      usedUntilNanos = nowNanos + debtNanos + 1_000_000_000 * sizeBytes / bytesPerSecond;
    }
    return true;
  }

  /** Records the start of a request with small updates, whether or not it was admitted. */
  synchronized void recordRequestStart() {
    pendingCount++;
  }

  synchronized void recordRequestEnd(long nowNanos) {
    pendingCount--;
    lastEndNanos = nowNanos;
  }
}
