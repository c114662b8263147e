package com.kavra.search.benchmark.load;

import com.google.common.base.Ascii;
import com.kavra.search.benchmark.check.CheckResults;
import com.kavra.search.benchmark.check.ExpectedState;
import com.kavra.search.benchmark.check.ResponseChecker;
import com.kavra.search.benchmark.http.Exchange;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the threads of one run share. Every component is immutable or thread-safe. */
record RunContext(
    LoadSettings settings,
    TrafficPlan plan,
    ExpectedState state,
    CheckResults checks,
    Recorder recorder,
    Executor checkExecutor,
    long startNanos) {

  private static final Logger LOGGER = LoggerFactory.getLogger(RunContext.class);

  /** Returns the time since the run's start. It is negative during the lead-in. */
  long getOffsetNanos() {
    return System.nanoTime() - startNanos;
  }

  ResponseChecker createResponseChecker() {
    return new ResponseChecker(state.getListings(), checks);
  }

  Exchange.Request createSearchRequest(String body, boolean needsBody, Duration timeout) {
    return new Exchange.Request(
        "POST", "/" + settings.index() + "/_search", body, needsBody, timeout);
  }

  void recordFailure(RequestClass requestClass, Exchange.Failure failure, int operationCount) {
    recorder.recordError(
        requestClass, failure.name().toLowerCase(Locale.ROOT), getOffsetNanos(), operationCount);
  }

  /** Counts an error response, and logs the first one of each status. */
  void recordErrorResponse(RequestClass requestClass, int status, int operationCount, byte[] body) {
    if (recorder.recordError(
        requestClass, Integer.toString(status), getOffsetNanos(), operationCount)) {
      String text = Ascii.truncate(new String(body, StandardCharsets.UTF_8), 600, "...");
      LOGGER.warn("First {} for {} in this run: {}", status, requestClass, text);
    }
  }
}
