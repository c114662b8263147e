package com.kavra.search.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.kavra.search.model.codec.Json;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Serves {@code _mapping} and {@code _bulk} for the index "listings", with scripted failures. */
final class FakeBulkServer implements AutoCloseable {
  static final int MAX_LINE_LENGTH = 100_000;

  /** The status of a bulk request whose connection is closed. */
  static final int NO_RESPONSE = 0;

  private final HttpServer server;
  private final List<String> mappingUpdates = new CopyOnWriteArrayList<>();
  private final Queue<Integer> mappingStatuses = new ConcurrentLinkedQueue<>();
  private final List<List<String>> bulkBodies = new CopyOnWriteArrayList<>();
  private final Map<String, String> documents = new HashMap<>();
  private final Queue<Integer> requestStatuses = new ArrayDeque<>();
  private final Map<String, Queue<Integer>> itemStatuses = new HashMap<>();

  private final Map<String, Long> versions = new HashMap<>();
  private volatile int mappingUpdateStatus = 200;

  FakeBulkServer() {
    try {
      server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    server.createContext("/listings/_bulk", this::handleBulk);
    server.start();
  }

  String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  void setMapping(String json) {
    JsonNode mapping = Json.MAPPER.readTree(json);
    server.createContext(
        "/listings/_mapping",
        exchange -> {
          if (!mappingStatuses.isEmpty()) {
            respond(exchange, mappingStatuses.remove(), "{}");
            return;
          }
          if (exchange.getRequestMethod().equals("PUT")) {
            if (mappingUpdateStatus != 200) {
              respond(exchange, mappingUpdateStatus, "{}");
              return;
            }
            mappingUpdates.add(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
            Json.MAPPER.readerForUpdating(mapping).readValue(mappingUpdates.getLast());
          }
          respond(exchange, 200, "{\"listings\":{\"mappings\":" + mapping + "}}");
        });
  }

  /** Accepts the creation of the index, and returns the bodies of those requests. */
  List<String> recordIndexCreations() {
    List<String> bodies = new CopyOnWriteArrayList<>();
    server.createContext(
        "/listings",
        exchange -> {
          boolean isCreation = exchange.getRequestURI().getPath().equals("/listings");
          if (isCreation) {
            bodies.add(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
          }
          respond(exchange, isCreation ? 200 : 404, "{}");
        });
    return bodies;
  }

  /** Answers every request for {@code path} and below with 200 and {@code json}. */
  void serveJson(String path, String json) {
    server.createContext(path, exchange -> respond(exchange, 200, json.replace('\'', '"')));
  }

  /** Gives the index {@code json} as its mapping once a write creates it. */
  void setTemplate(String json) {
    serveJson("/_template", "{'all':{'index_patterns':['list*']}}");
    server.createContext(
        "/listings/_update",
        exchange -> {
          setMapping(json);
          respond(exchange, 404, "{}");
        });
  }

  synchronized void setVersion(String id, long version) {
    versions.put(id, version);
  }

  void refuseMappingUpdates(int status) {
    mappingUpdateStatus = status;
  }

  List<String> getMappingUpdates() {
    return List.copyOf(mappingUpdates);
  }

  void queueMappingStatuses(Integer... statuses) {
    mappingStatuses.addAll(List.of(statuses));
  }

  /** Returns the lines of each bulk request, in order of arrival. */
  List<List<String>> getBulkBodies() {
    return List.copyOf(bulkBodies);
  }

  synchronized void queueRequestStatuses(Integer... statuses) {
    requestStatuses.addAll(List.of(statuses));
  }

  synchronized void queueItemStatuses(String id, Integer... statuses) {
    itemStatuses.put(id, new ArrayDeque<>(List.of(statuses)));
  }

  synchronized Map<String, String> getDocuments() {
    return Map.copyOf(documents);
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private synchronized void handleBulk(HttpExchange exchange) throws IOException {
    List<String> lines =
        new String(exchange.getRequestBody().readAllBytes(), UTF_8).lines().toList();
    bulkBodies.add(lines);
    if (lines.stream().anyMatch(line -> line.length() > MAX_LINE_LENGTH)) {
      respond(exchange, 413, "{\"error\":{\"reason\":\"too large\"}}");
      return;
    }
    if (Objects.equals(requestStatuses.peek(), NO_RESPONSE)) {
      requestStatuses.remove();
      exchange.close();
      return;
    }
    if (!requestStatuses.isEmpty()) {
      respond(exchange, requestStatuses.remove(), "{}");
      return;
    }
    ObjectNode response = Json.MAPPER.createObjectNode();
    ArrayNode items = response.putArray("items");
    for (int i = 0; i < lines.size(); i += 2) {
      String id = Json.MAPPER.readTree(lines.get(i)).at("/index/_id").asString(lines.get(i + 1));
      int status =
          Objects.requireNonNullElse(itemStatuses.getOrDefault(id, new ArrayDeque<>()).poll(), 201);
      JsonNode metadata = Json.MAPPER.readTree(lines.get(i)).get("index");
      if (metadata.path("version_type").asString("").equals("external")
          && metadata.get("version").asLong() <= versions.getOrDefault(id, -1L)) {
        status = 409;
      }
      ObjectNode item = items.addObject().putObject("index").put("status", status);
      if (status == 201) {
        item.put("status", documents.put(id, lines.get(i + 1)) == null ? 201 : 200);
      } else {
        item.putObject("error").put("reason", "status " + status);
      }
    }
    respond(exchange, 200, response.toString());
  }

  private static void respond(HttpExchange exchange, int status, String body) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(status, 0);
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }
}
