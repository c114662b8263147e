package com.kavra.search.cli.importer;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import com.kavra.search.client.RestResponse;
import com.kavra.search.model.codec.Json;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.time.Duration;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import tools.jackson.databind.node.ObjectNode;

/** Repeats a request with a growing delay, for about 90 seconds in all. */
final class Retries {
  static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final Duration BACKOFF_STEP = Duration.ofMillis(50);

  private Retries() {}

  /**
   * Returns the first result that is final, or the last one. {@code retry} gets the previous one.
   */
  static <T> T retryUntil(T firstResult, UnaryOperator<T> retry, Predicate<T> isFinal) {
    Stopwatch stopwatch = Stopwatch.createStarted();
    T result = firstResult;
    for (int attempt = 1;
        stopwatch.elapsed().compareTo(TIMEOUT) < 0 && !isFinal.test(result);
        attempt++) {
      Uninterruptibles.sleepUninterruptibly(BACKOFF_STEP.multipliedBy(attempt));
      result = retry.apply(result);
    }
    return result;
  }

  /**
   * Sends a request. A refused connection gives 503, since nothing was applied, and a missing
   * response gives 500, which is an unknown outcome.
   */
  static RestResponse tryRequest(Supplier<RestResponse> request) {
    try {
      return request.get();
    } catch (UncheckedIOException e) {
      ObjectNode body = Json.MAPPER.createObjectNode();
      body.putObject("error").put("reason", e.getMessage());
      return new RestResponse(
          e.getCause() instanceof ConnectException ? 503 : 500, body.toString());
    }
  }

  /** Repeats an idempotent request while it gets 429, 500, 503 or no response. */
  static RestResponse sendWithRetries(Supplier<RestResponse> request) {
    return retryUntil(
        tryRequest(request),
        _ -> tryRequest(request),
        response -> response.status() != 500 && !RestResponse.isRetryable(response.status()));
  }
}
