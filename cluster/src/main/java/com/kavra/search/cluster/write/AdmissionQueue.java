package com.kavra.search.cluster.write;

import com.kavra.search.model.KavraException;
import com.kavra.search.scheduler.SerialExecutor;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Lets a few requests wait for {@link WriteAdmission}. The concurrent requests of one loader exceed
 * its limit on an idle cluster. Thread-safe.
 */
final class AdmissionQueue {
  private static final int MAX_WAITING_REQUEST_COUNT = 8;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  private final WriteAdmission admission;

  private final SerialExecutor executor;
  private final Semaphore waitingPermits = new Semaphore(MAX_WAITING_REQUEST_COUNT);

  AdmissionQueue(WriteAdmission admission, SerialExecutor executor) {
    this.admission = admission;

    this.executor = executor;
  }

  /** Completes once a request is admitted, or fails with its 429, within {@code timeout}. */
  CompletableFuture<Void> requestAdmission(long sizeBytes, Duration timeout) {
    long nowNanos = executor.getMonotonicNanos();
    KavraException refusal = admission.tryAdmit(sizeBytes, nowNanos);
    if (refusal == null) {
      return CompletableFuture.completedFuture(null);
    }
    if (!waitingPermits.tryAcquire()) {
      return CompletableFuture.failedFuture(refusal);
    }
    CompletableFuture<Void> result = new CompletableFuture<>();
    executor.schedule(
        POLL_INTERVAL, () -> pollAdmission(sizeBytes, nowNanos + timeout.toNanos(), result));
    return result.whenComplete((_, _) -> waitingPermits.release());
  }

  WriteAdmission getAdmission() {
    return admission;
  }

  /** Returns the 429 that a request would get without waiting, or null. */
  @Nullable KavraException findRefusal() {
    return waitingPermits.availablePermits() == 0
        ? admission.findRefusal(executor.getMonotonicNanos())
        : null;
  }

  private void pollAdmission(long sizeBytes, long deadlineNanos, CompletableFuture<Void> result) {
    long nowNanos = executor.getMonotonicNanos();
    KavraException refusal = admission.tryAdmit(sizeBytes, nowNanos);
    if (refusal == null) {
      result.complete(null);
    } else if (nowNanos - deadlineNanos >= 0) {
      result.completeExceptionally(refusal);
    } else {
      executor.schedule(POLL_INTERVAL, () -> pollAdmission(sizeBytes, deadlineNanos, result));
    }
  }
}
