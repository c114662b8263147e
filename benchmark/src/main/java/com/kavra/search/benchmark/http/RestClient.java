package com.kavra.search.benchmark.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import tools.jackson.databind.JsonNode;

/** A blocking client for untimed requests, which takes the nodes in turn. Thread-safe. */
public final class RestClient implements AutoCloseable {
  private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);
  private static final int MAX_ATTEMPTS = 600;

  private final List<URI> urls;
  private final AtomicInteger requestCount = new AtomicInteger();
  private final HttpClient client =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .connectTimeout(Duration.ofSeconds(5))
          .build();

  public RestClient(List<URI> urls) {
    this.urls = List.copyOf(urls);
  }

  public List<URI> getUrls() {
    return urls;
  }

  /** Returns whether {@code status} means that the request had no effect and may be repeated. */
  public static boolean isRefusal(int status) {
    return status == 429 || status == 503;
  }

  public JsonNode fetchJson(String method, String path, String body) {
    return Json.MAPPER.readTree(fetchBody(method, path, body));
  }

  /** Returns the body of a 2xx response. Retries refusals for about two minutes. */
  public byte[] fetchBody(String method, String path, String body) {
    for (int attempt = 1; ; attempt++) {
      HttpResponse<byte[]> response = sendRequest(method, path, body);
      if (response.statusCode() / 100 == 2) {
        return response.body();
      }
      if (!isRefusal(response.statusCode()) || attempt == MAX_ATTEMPTS) {
        String text = Ascii.truncate(new String(response.body(), UTF_8), 1_000, "...");
        throw new IllegalStateException(
            "%s %s returned %d: %s".formatted(method, response.uri(), response.statusCode(), text));
      }
      Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
    }
  }

  /** Sends to the next node that accepts a connection. */
  public HttpResponse<byte[]> sendRequest(String method, String path, String body) {
    int first = requestCount.getAndIncrement();
    for (int attempt = 1; ; attempt++) {
      URI url = urls.get(Math.floorMod(first + attempt, urls.size())).resolve(path);
      try {
        return sendRequest(method, url, body, REQUEST_TIMEOUT);
      } catch (IOException e) {
        if (!(e instanceof ConnectException) || attempt == urls.size()) {
          throw new UncheckedIOException("%s %s failed: %s".formatted(method, url, e), e);
        }
      }
    }
  }

  public HttpResponse<byte[]> sendRequest(String method, URI url, String body, Duration timeout)
      throws IOException {
    HttpRequest request =
        HttpRequest.newBuilder(url)
            .timeout(timeout)
            .header("Content-Type", "application/json")
            .method(method, HttpRequest.BodyPublishers.ofByteArray(body.getBytes(UTF_8)))
            .build();
    try {
      return client.send(request, HttpResponse.BodyHandlers.ofByteArray());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted during %s %s".formatted(method, url), e);
    }
  }

  @Override
  public void close() {
    client.shutdownNow();
  }
}
