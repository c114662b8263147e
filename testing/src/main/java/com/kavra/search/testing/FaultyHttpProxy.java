package com.kavra.search.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ProxySelector;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.regex.Pattern;

/** Forwards HTTP requests on loopback with their signed headers intact, and fails chosen ones. */
public final class FaultyHttpProxy implements AutoCloseable {
  public static final int PADDING_CHUNK_COUNT = 100;

  private static final Pattern CONNECTION_HEADERS =
      Pattern.compile("(?i)connection|content-length|expect|host|transfer-encoding");

  /** What happens to one request. */
  public enum Fault {
    NONE,
    /** A 503 whose message quotes the {@code Authorization} header. */
    UNAVAILABLE,
    /** The same with a 403. */
    FORBIDDEN,
    /** The same with a 409, as for one of two concurrent conditional writes. */
    CONFLICT,
    /** The same with a 429. */
    THROTTLED,
    /** The same with a 502. */
    BAD_GATEWAY,
    /** The same with a 400, as for an upload whose connection was idle. */
    REQUEST_TIMEOUT,
    /** A 200 with an error in its body, as for a completion that fails after its headers. */
    LATE_ERROR,
    /** A 400 unless the request has a {@code Content-MD5}, as in a bucket with Object Lock. */
    CHECKSUM_REQUIRED,
    /** No response. */
    TIMEOUT,
    /** The request takes effect, and the client receives a 500. */
    LOST_RESPONSE,
    /** The connection closes after half of the response body. */
    TRUNCATED_RESPONSE,
    /** A 200 whatever the {@code If-*} headers say, without any effect. */
    IGNORED_CONDITION,
    /** A 200 with a well-formed page that is not the result, without any effect. */
    GATEWAY_PAGE,
    /** A 200 with {@link #PADDING_CHUNK_COUNT} delayed chunks of white space in its body. */
    PADDED_RESPONSE
  }

  private final HttpServer server;
  private final HttpClient client;
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private volatile Function<String, Fault> faultSelector = _ -> Fault.NONE;

  public FaultyHttpProxy(URI target) throws IOException {
    // With the target as its proxy, the client keeps the Host header.
    client =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(ProxySelector.of(new InetSocketAddress(target.getHost(), target.getPort())))
            .build();
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::handleRequest);
    server.setExecutor(executor);
    server.start();
  }

  public URI getEndpoint() {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  /** {@code selector} receives the method and the target of each request, with a space between. */
  public void setFaultSelector(Function<String, Fault> selector) {
    faultSelector = selector;
  }

  @Override
  public void close() {
    server.stop(0);
    client.shutdownNow();
    executor.shutdownNow();
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    byte[] body = exchange.getRequestBody().readAllBytes();
    switch (faultSelector.apply(exchange.getRequestMethod() + " " + exchange.getRequestURI())) {
      case NONE -> relayResponse(exchange, forwardRequest(exchange, body), 1);
      case UNAVAILABLE -> sendError(exchange, 503, "SlowDown");
      case FORBIDDEN -> sendError(exchange, 403, "AccessDenied");
      case CONFLICT -> sendError(exchange, 409, "ConditionalRequestConflict");
      case THROTTLED -> sendError(exchange, 429, "TooManyRequests");
      case BAD_GATEWAY -> sendError(exchange, 502, "BadGateway");
      case REQUEST_TIMEOUT -> sendError(exchange, 400, "RequestTimeout");
      case LATE_ERROR -> sendError(exchange, 200, "InternalError");
      case CHECKSUM_REQUIRED -> {
        if (exchange.getRequestHeaders().containsKey("Content-MD5")) {
          relayResponse(exchange, forwardRequest(exchange, body), 1);
        } else {
          sendError(exchange, 400, "InvalidRequest");
        }
      }
      case TIMEOUT -> {
        return;
      }
      case LOST_RESPONSE -> {
        forwardRequest(exchange, body);
        sendError(exchange, 500, "InternalError");
      }
      case TRUNCATED_RESPONSE -> relayResponse(exchange, forwardRequest(exchange, body), 0.5);
      case IGNORED_CONDITION -> exchange.sendResponseHeaders(200, -1);
      case GATEWAY_PAGE ->
          sendResponse(exchange, 200, "<html><p>Wait</p></html>".getBytes(UTF_8), 1);
      case PADDED_RESPONSE -> sendPaddedResponse(exchange, forwardRequest(exchange, body).body());
    }
    exchange.close();
  }

  private HttpResponse<byte[]> forwardRequest(HttpExchange exchange, byte[] body) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(getEndpoint().resolve(exchange.getRequestURI()))
            .method(exchange.getRequestMethod(), HttpRequest.BodyPublishers.ofByteArray(body));
    copyHeaders(exchange.getRequestHeaders(), request::header);
    return client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray()).join();
  }

  private static void relayResponse(
      HttpExchange exchange, HttpResponse<byte[]> response, double sentShare) throws IOException {
    copyHeaders(response.headers().map(), exchange.getResponseHeaders()::add);
    response
        .headers()
        .firstValue("Content-Length")
        .ifPresent(length -> exchange.getResponseHeaders().set("Content-Length", length));
    sendResponse(exchange, response.statusCode(), response.body(), sentShare);
  }

  private static void sendPaddedResponse(HttpExchange exchange, byte[] body) throws IOException {
    exchange.sendResponseHeaders(200, 0);
    exchange.getResponseBody().write(body);
    for (int i = 0; i < PADDING_CHUNK_COUNT; i++) {
      exchange.getResponseBody().write(' ');
      exchange.getResponseBody().flush();
      LockSupport.parkNanos(10_000_000);
    }
  }

  private static void sendError(HttpExchange exchange, int status, String code) throws IOException {
    String body =
        "<Error><Code>%s</Code><Message>%s</Message></Error>"
            .formatted(code, exchange.getRequestHeaders().getFirst("Authorization"));
    sendResponse(exchange, status, body.getBytes(UTF_8), 1);
  }

  private static void sendResponse(HttpExchange exchange, int status, byte[] body, double sentShare)
      throws IOException {
    if (body.length == 0 || exchange.getRequestMethod().equals("HEAD")) {
      exchange.sendResponseHeaders(status, -1);
    } else {
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body, 0, (int) (body.length * sentShare));
      exchange.getResponseBody().flush();
    }
  }

  private static void copyHeaders(
      Map<String, List<String>> headers, BiConsumer<String, String> target) {
    headers.forEach(
        (name, values) -> {
          if (!CONNECTION_HEADERS.matcher(name).matches()) {
            values.forEach(value -> target.accept(name, value));
          }
        });
  }
}
