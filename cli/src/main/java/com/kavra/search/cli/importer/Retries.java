package com.kavra.search.cli.importer;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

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
}
