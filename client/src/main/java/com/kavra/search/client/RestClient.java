package com.kavra.search.client;

import com.google.common.net.UrlEscapers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Sends blocking requests to one node. Thread-safe. A request that gets no response throws {@link
 * UncheckedIOException}.
 *
 * @param baseUrl the scheme and authority, with no trailing slash
 */
public record RestClient(
    HttpClient httpClient, String baseUrl, @Nullable String apiKey, Duration timeout) {
  public static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(2);

  private static final HttpClient SHARED_HTTP_CLIENT = createHttpClientBuilder().build();

  /** Returns a client for a node without security. */
  public static RestClient create(String baseUrl) {
    return new RestClient(SHARED_HTTP_CLIENT, baseUrl, null, DEFAULT_TIMEOUT);
  }

  /** Returns a builder with the settings that this class expects. */
  public static HttpClient.Builder createHttpClientBuilder() {
    return HttpClient.newBuilder()
        .version(HttpClient.Version.HTTP_1_1)
        .connectTimeout(Duration.ofSeconds(10));
  }

  /** Escapes a user's text for use as one segment of a path. */
  public static String escapePathSegment(String segment) {
    return UrlEscapers.urlPathSegmentEscaper().escape(segment).replace("+", "%2B");
  }

  public RestClient withTimeout(Duration newTimeout) {
    return new RestClient(httpClient, baseUrl, apiKey, newTimeout);
  }

  public RestResponse get(String path) {
    return send("GET", path, BodyPublishers.noBody());
  }

  public RestResponse delete(String path) {
    return send("DELETE", path, BodyPublishers.noBody());
  }

  public RestResponse put(String path, String json) {
    return send("PUT", path, BodyPublishers.ofString(json));
  }

  public RestResponse post(String path, String json) {
    return send("POST", path, BodyPublishers.ofString(json));
  }

  /** Sends {@code body} as JSON. {@code path} is already escaped, and may have a query. */
  public RestResponse send(String method, String path, BodyPublisher body) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(baseUrl + path))
            .method(method, body)
            .header("Content-Type", "application/json")
            .timeout(timeout);
    if (apiKey != null) {
      request.header("Authorization", "Bearer " + apiKey);
    }
    try {
      HttpResponse<String> response = httpClient.send(request.build(), BodyHandlers.ofString());
      return new RestResponse(response.statusCode(), response.body());
    } catch (ConnectException e) {
      throw new UncheckedIOException(
          "cannot connect to " + baseUrl + "; is a node running there?", e);
    } catch (IOException e) {
      throw new UncheckedIOException("no response from " + baseUrl + ": " + e, e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted while waiting for " + baseUrl, e);
    }
  }

  /** Omits the API key. */
  @Override
  public String toString() {
    return baseUrl;
  }
}
