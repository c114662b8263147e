package com.kavra.search.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.net.InetAddresses;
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
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.URI;
import java.net.URLEncoder;
import java.util.Map;
import java.util.Set;
import java.util.UUID;

/**
 * Sends searches through this node's own HTTP code, on a temporary loopback port that accepts only
 * a random key of this object. Thread-safe.
 */
final class WarmUpClient implements AutoCloseable {
  private static final int TIMEOUT_MILLIS = 3000;

  private final String apiKey = UUID.randomUUID().toString();
  private final HttpServer server;

  WarmUpClient(Router router, Scheduler scheduler) throws IOException {
    ApiKeys keys =
        new ApiKeys(Map.of(ApiKeys.computeDigest(apiKey), new Caller("warm-up", Role.SEARCH)));
    HttpServerConfig config =
        HttpServerConfig.of(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            new AccessPolicy(keys, Set.of()));
    server = HttpServer.start(config, router, scheduler, new ResponseCounts());
  }

  /** Blocks until {@code search} is answered, and discards the answer, also if it is an error. */
  void sendSearch(SearchSample.Search search) throws IOException {
    URI uri =
        URI.create(
            "http://%s:%d/%s/_search"
                .formatted(
                    InetAddresses.toUriString(server.getAddress().getAddress()),
                    server.getAddress().getPort(),
                    URLEncoder.encode(search.indexName(), UTF_8)));
    HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
    connection.setConnectTimeout(TIMEOUT_MILLIS);
    connection.setReadTimeout(TIMEOUT_MILLIS);
    connection.setRequestProperty("Authorization", "ApiKey " + apiKey);
    connection.setRequestProperty("Content-Type", "application/json");
    connection.setDoOutput(true);
    connection.getOutputStream().write(search.json());
    try (InputStream body =
        connection.getResponseCode() < 400
            ? connection.getInputStream()
            : connection.getErrorStream()) {
      body.transferTo(OutputStream.nullOutputStream());
    }
  }

  @Override
  public void close() {
    server.close();
  }
}
