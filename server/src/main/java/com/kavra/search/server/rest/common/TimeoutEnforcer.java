package com.kavra.search.server.rest.common;

import static java.util.concurrent.CompletableFuture.failedFuture;

import com.kavra.search.cluster.ClusterAdmin;
import com.kavra.search.model.ErrorType;
import com.kavra.search.server.http.RestHandler;
import com.kavra.search.server.http.RestRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Answers a request at its {@code timeout} while a step that cannot be cancelled still waits, such
 * as a read of a repository. It stops no change, so a handler must also use {@link
 * ClusterAdmin#withTimeout}. Thread-safe.
 */
public final class TimeoutEnforcer {
  /** Lets an operation that ends at the timeout report its own cause. */
  private static final Duration GRACE_PERIOD = Duration.ofMillis(50);

  private static final long MIN_REQUEST_BYTES = 64 << 10;
  private static final long MAX_OVERDUE_BYTES = 4 << 20;

  /** The bodies that steps hold after their answer, when no memory account covers them. */
  private final AtomicLong overdueBytes = new AtomicLong();

  /** Returns the {@code timeout} of {@code request}, or zero if it is absent, 0 or -1. */
  public static Duration getTimeout(RestRequest request) {
    String value = request.findParameter("timeout");
    return "-1".equals(value) || "-1ms".equals(value)
        ? Duration.ZERO
        : request.getDuration("timeout", Duration.ZERO);
  }

  public RestHandler limitHandler(RestHandler handler) {
    return request -> runStep(request, () -> handler.handle(request));
  }

  /**
   * Returns the result of {@code step}, or a 503 once the timeout of {@code request} has passed.
   */
  public <T> CompletableFuture<T> runStep(
      RestRequest request, Supplier<CompletableFuture<T>> step) {
    Duration timeout = getTimeout(request);
    if (timeout.isZero()) {
      return step.get();
    }
    if (overdueBytes.get() >= MAX_OVERDUE_BYTES) {
      throw ErrorType.UNAVAILABLE.createException(
          "too many earlier requests still wait after their [timeout]");
    }
    long requestBytes = Math.max(MIN_REQUEST_BYTES, request.getBody().length);
    CompletableFuture<T> result = step.get();
    return result
        .copy()
        .orTimeout(timeout.plus(GRACE_PERIOD).toNanos(), TimeUnit.NANOSECONDS)
        .exceptionallyCompose(
            failure -> {
              if (!(failure instanceof TimeoutException)) {
                return result;
              }
              overdueBytes.addAndGet(requestBytes);
              var _ = result.whenComplete((_, _) -> overdueBytes.addAndGet(-requestBytes));
              return failedFuture(
                  ErrorType.UNAVAILABLE.createException(
                      "the request did not finish within its [timeout] of %d ms",
                      timeout.toMillis()));
            });
  }
}
