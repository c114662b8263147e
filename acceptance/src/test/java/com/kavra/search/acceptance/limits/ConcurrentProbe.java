package com.kavra.search.acceptance.limits;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.client.RestClient;
import com.kavra.search.client.RestResponse;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * Another client, which sends simple searches, health checks and metrics requests at a fixed rate.
 * Closing it checks that all were answered, and prints the latency of the searches.
 */
final class ConcurrentProbe implements AutoCloseable {
  private static final long PERIOD_NANOS = Duration.ofMillis(5).toNanos();
  private static final int SEARCHES_PER_MONITORING_REQUEST = 20;
  private static final String SEARCH = "{\"query\": {\"match\": {\"title\": \"lamp\"}}}";

  private final String label;
  private final RestClient client;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final Queue<Long> latencyNanos = new ConcurrentLinkedQueue<>();
  private final Queue<String> failures = new ConcurrentLinkedQueue<>();
  private final CompletableFuture<Void> sending;
  private volatile boolean isClosed;

  ConcurrentProbe(String label, RestClient client) {
    this.label = label;
    this.client = client;
    sending = CompletableFuture.runAsync(this::sendRequests, threads);
  }

  /** Sends searches one after another, so that the nodes compile their path. */
  static void warmUp(RestClient client, int searchCount) {
    for (int i = 0; i < searchCount; i++) {
      client.post("/probe/_search", SEARCH).requireSuccess();
    }
  }

  @Override
  public void close() {
    isClosed = true;
    sending.join();
    threads.close();
    List<Long> sorted = latencyNanos.stream().sorted().toList();
    System.out.printf(
        "%s: %d concurrent searches, p99 %.1f ms, maximum %.1f ms%n",
        label, sorted.size(), sorted.get(sorted.size() * 99 / 100) / 1e6, sorted.getLast() / 1e6);
    assertThat(Set.copyOf(failures)).isEmpty();
  }

  private void sendRequests() {
    long startNanos = System.nanoTime();
    for (int i = 0; i == 0 || !isClosed; i++) {
      long dueNanos = startNanos + i * PERIOD_NANOS;
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      threads.execute(
          () -> {
            recordFailure(() -> client.post("/probe/_search", SEARCH));
            latencyNanos.add(System.nanoTime() - dueNanos);
          });
      if (i % SEARCHES_PER_MONITORING_REQUEST == 0) {
        threads.execute(() -> recordFailure(() -> client.get("/_cluster/health")));
        threads.execute(() -> recordFailure(() -> client.get("/metrics")));
      }
    }
  }

  private void recordFailure(Supplier<RestResponse> request) {
    try {
      RestResponse response = request.get();
      if (response.status() != 200) {
        failures.add(response.body());
      }
    } catch (UncheckedIOException e) {
      failures.add(e.toString());
    }
  }
}
