package com.kavra.search.acceptance.limits;

import static org.awaitility.Awaitility.await;

import com.google.common.base.Ascii;
import com.google.common.collect.Sets;
import com.kavra.search.acceptance.limits.NodeMeter.Reading;
import com.kavra.search.client.RestResponse;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Sends {@link LimitRequest}s to a {@link MeteredNode}, and collects what they violate. */
final class LimitChecker {

  /** A 400 that shows that the request was understood. */
  private static final Pattern EXCEEDED_LIMIT =
      Pattern.compile("too many|more than \\d+ characters\"|fewer than \\d+ tokens");

  private static final long MIN_CONCURRENT_BYTES = 4 << 20;
  private static final int CONCURRENT_COPY_COUNT = 6;

  /** A short run sends copies of one in this many of the requests that reserve much. */
  private static final int SHORT_RUN_CONCURRENCY_PERIOD = 5;

  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  private final MeteredNode node;
  private final List<String> violations = new ArrayList<>();
  private final Set<String> strainedSubjects = new TreeSet<>();
  private final Set<String> answeredSubjects = new TreeSet<>();

  private final boolean isLongRun;
  private final int concurrencyPeriod;
  private int largeRequestCount;

  LimitChecker(MeteredNode node, boolean isLongRun) {
    this.node = node;
    this.isLongRun = isLongRun;
    concurrencyPeriod = isLongRun ? 1 : SHORT_RUN_CONCURRENCY_PERIOD;
  }

  List<String> getViolations() {
    return violations;
  }

  /** Returns the subjects with a successful request. */
  Set<String> getAnsweredSubjects() {
    return answeredSubjects;
  }

  /** Returns the subjects with a successful request, and with a valid one at the limits. */
  Set<String> getCoveredSubjects() {
    return Sets.intersection(answeredSubjects, strainedSubjects);
  }

  /**
   * Sends {@code request} alone. If it reserves much, its copies follow at once, and if it works
   * for long, it is sent again with a timeout.
   */
  void checkRequest(LimitRequest request) throws IOException {
    try {
      if (request.context().equals(LimitRequest.PLAIN_CONTEXT)) {
        checkPlainRequest(request);
        return;
      }
      Reading reading = sendCopies(request, request.path(), 1);
      if (request.isRepeatable()
          && reading.reservedBytes() >= MIN_CONCURRENT_BYTES
          && largeRequestCount++ % concurrencyPeriod == 0) {
        sendCopies(request, request.path(), CONCURRENT_COPY_COUNT);
      }
      if (reading.searchUnits() >= getDisconnectUnits(request)
          && request.path().endsWith("/_search")) {
        sendCopies(request, request.path() + "?timeout=30ms", 1);
      }
    } catch (UncheckedIOException e) {
      LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
      node.assertRunning(request);
      throw e;
    }
  }

  /** Returns the work after which a read loses its client. Analyzers take long to grow. */
  private long getDisconnectUnits(LimitRequest request) {
    return isLongRun || request.path().equals("/words/_analyze") ? 60_000_000 : 6_000_000;
  }

  /** Repeats {@code request} while the node is busy. */
  private void checkPlainRequest(LimitRequest request) {
    HttpResponse<String> response =
        await()
            .pollInSameThread()
            .pollDelay(Duration.ZERO)
            .atMost(TIMEOUT)
            .until(
                () -> sendRequest(request, request.path()).join(),
                last -> !RestResponse.isRetryable(last.statusCode()));
    if (response.statusCode() < 300) {
      answeredSubjects.add(request.subject());
    } else {
      addViolation(request, response.body());
    }
  }

  private Reading sendCopies(LimitRequest request, String path, int copyCount) {
    long startNanos = System.nanoTime();
    node.startMeasurement();
    List<CompletableFuture<HttpResponse<String>>> responses =
        Stream.generate(() -> sendRequest(request, path)).limit(copyCount).toList();
    CompletableFuture<?> allResponses =
        CompletableFuture.allOf(responses.toArray(CompletableFuture[]::new));
    await()
        .pollInSameThread()
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(5))
        .atMost(TIMEOUT)
        .until(
            () ->
                allResponses.isDone()
                    || (request.isRepeatable()
                        && node.readMeasurement().searchUnits() >= getDisconnectUnits(request)));
    List<String> outcomes =
        responses.stream().map(response -> checkResponse(request, response)).toList();
    Reading reading =
        await(request + " ends and releases its memory")
            .pollInSameThread()
            .pollDelay(Duration.ZERO)
            .pollInterval(Duration.ofMillis(5))
            .atMost(TIMEOUT)
            .until(
                node::readMeasurement, last -> last.areWorkersIdle() && last.requestBytes() == 0);
    reading.violations().forEach(violation -> addViolation(request, violation));
    if (reading.lateUnits() > NodeMeter.MAX_LATE_UNITS) {
      addViolation(request, reading.lateUnits() + " units after a timeout or disconnect");
    }
    System.out.printf(
        "%s, %d at once: %d ms, %d KB reserved, %dM units, %dM in one step, %dM late: %s%n",
        request,
        copyCount,
        (System.nanoTime() - startNanos) / 1_000_000,
        reading.reservedBytes() >> 10,
        reading.searchUnits() / 1_000_000,
        reading.longestStepUnits() / 1_000_000,
        reading.lateUnits() / 1_000_000,
        outcomes.getFirst());
    return reading;
  }

  /** Closes the connection if {@code future} is incomplete. Returns a description. */
  private String checkResponse(
      LimitRequest request, CompletableFuture<HttpResponse<String>> future) {
    if (!future.isDone()) {
      future.cancel(/* mayInterruptIfRunning= */ true);
      strainedSubjects.add(request.subject());
      return "disconnected";
    }
    if (future.isCompletedExceptionally()) {
      throw new UncheckedIOException(request.toString(), new IOException(future.exceptionNow()));
    }
    HttpResponse<String> response = future.join();
    String outcome =
        response.statusCode()
            + (response.statusCode() < 300 ? "" : " " + Ascii.truncate(response.body(), 1000, ""));
    // Another 5xx is a timeout, which a busy machine can cause.
    if (response.body().contains("internal_server_error")) {
      addViolation(request, outcome);
    } else if ((response.statusCode() != 400 && response.statusCode() != 404)
        || EXCEEDED_LIMIT.matcher(response.body()).find()) {
      strainedSubjects.add(request.subject());
    }
    if (response.statusCode() < 300) {
      answeredSubjects.add(request.subject());
    }
    return outcome;
  }

  private void addViolation(LimitRequest request, String description) {
    System.out.printf("Violation by %s: %s%n", request, description);
    violations.add(request + ": " + description);
  }

  private CompletableFuture<HttpResponse<String>> sendRequest(LimitRequest request, String path) {
    return node.getClient()
        .httpClient()
        .sendAsync(
            HttpRequest.newBuilder(URI.create(node.getClient().baseUrl() + path))
                .method(request.method(), BodyPublishers.ofString(request.body()))
                .header("Content-Type", "application/json")
                .build(),
            BodyHandlers.ofString());
  }
}
