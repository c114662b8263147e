package com.kavra.search.server.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.net.InetAddresses;
import com.google.common.util.concurrent.RateLimiter;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.kavra.search.cluster.search.query.SearchSample;
import com.kavra.search.scheduler.Scheduler;
import com.kavra.search.server.http.AccessPolicy;
import com.kavra.search.server.http.ApiKeys;
import com.kavra.search.server.http.Caller;
import com.kavra.search.server.http.HttpServerConfig;
import com.kavra.search.server.http.ResponseCounts;
import com.kavra.search.server.http.Role;
import com.kavra.search.server.http.Router;
import com.kavra.search.server.http.connection.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.URI;
import java.net.URLEncoder;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;

/**
 * Sends requests through this node's own HTTP code, on a temporary loopback port that accepts only
 * a random key of this object. Thread-safe.
 */
final class WarmUpClient implements AutoCloseable {
  private static final int TIMEOUT_MILLIS = 10_000;
  private static final int CONNECTION_COUNT = 8;

  private final String apiKey = UUID.randomUUID().toString();
  private final ExecutorService executor =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().name("kavra-warm-up-", 0).daemon().factory());
  private final HttpServer server;
  private final LongAdder sentCount = new LongAdder();

  WarmUpClient(Router router, Scheduler scheduler, Role role) throws IOException {
    ApiKeys keys = new ApiKeys(Map.of(ApiKeys.computeDigest(apiKey), new Caller("warm-up", role)));
    HttpServerConfig config =
        HttpServerConfig.of(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            new AccessPolicy(keys, Set.of()));
    server = HttpServer.start(config, router, scheduler, new ResponseCounts());
  }

  /** Blocks until {@code search} is answered, and returns the answer, also if it is an error. */
  @CanIgnoreReturnValue
  byte[] sendSearch(SearchSample.Search search) throws IOException {
    sentCount.increment();
    return postRequest(search.indexName(), "_search", search.json());
  }

  /** Blocks until the request to {@code endpoint} of an index is answered, and returns the body. */
  @CanIgnoreReturnValue
  byte[] postRequest(String indexName, String endpoint, byte[] requestBody) throws IOException {
    URI uri =
        URI.create(
            "http://%s:%d/%s/%s"
                .formatted(
                    InetAddresses.toUriString(server.getAddress().getAddress()),
                    server.getAddress().getPort(),
                    URLEncoder.encode(indexName, UTF_8),
                    endpoint));
    HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
    connection.setConnectTimeout(TIMEOUT_MILLIS);
    connection.setReadTimeout(TIMEOUT_MILLIS);
    connection.setRequestProperty("Authorization", "ApiKey " + apiKey);
    connection.setRequestProperty("Content-Type", "application/json");
    connection.setDoOutput(true);
    connection.getOutputStream().write(requestBody);
    try (InputStream body =
        connection.getResponseCode() < 400
            ? connection.getInputStream()
            : connection.getErrorStream()) {
      return body.readAllBytes();
    }
  }

  /**
   * Sends {@code searches} while {@code mayContinue} holds, and blocks until those sent are
   * answered. A search of an unavailable shard takes seconds, so the whole list could take minutes.
   */
  void sendSearches(
      List<SearchSample.Search> searches, double searchesPerSecond, BooleanSupplier mayContinue)
      throws ExecutionException, InterruptedException {
    RateLimiter limiter = RateLimiter.create(searchesPerSecond);
    Queue<SearchSample.Search> pending = new ConcurrentLinkedQueue<>(searches);
    Callable<Boolean> sender =
        () -> {
          for (SearchSample.Search search;
              mayContinue.getAsBoolean() && (search = pending.poll()) != null; ) {
            limiter.acquire();
            sendSearch(search);
          }
          return true;
        };
    for (Future<Boolean> result :
        executor.invokeAll(Collections.nCopies(CONNECTION_COUNT, sender))) {
      result.get();
    }
  }

  long getSentCount() {
    return sentCount.sum();
  }

  @Override
  public void close() {
    executor.shutdownNow();
    server.close();
  }
}
