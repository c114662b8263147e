package com.kavra.search.benchmark;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.function.BiFunction;

/** A single-threaded HTTP server on a free loopback port. */
public final class FakeServer implements AutoCloseable {
  /** A status of 0 closes the connection without an answer. */
  public record Reply(int status, String body) {}

  private final HttpServer server;

  /** {@code handler} receives the path and the body of each request. */
  public FakeServer(BiFunction<String, String, Reply> handler) throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1_024);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
            Reply reply = handler.apply(exchange.getRequestURI().getPath(), body);
            if (reply.status() != 0) {
              exchange.sendResponseHeaders(reply.status(), 0);
              exchange.getResponseBody().write(reply.body().getBytes(UTF_8));
            }
          }
        });
    server.start();
  }

  public URI getUrl() {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
