package com.kavra.search.cli.importer;

import com.google.common.util.concurrent.Uninterruptibles;
import com.kavra.search.cli.error.CommandException;
import com.kavra.search.client.RestClient;
import com.kavra.search.client.RestResponse;
import com.kavra.search.model.codec.Json;
import java.net.HttpURLConnection;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Sends rows in bulk requests, one request at a time, and resends those that get 429 or 503. A
 * request holds an id at most once, so rows with the same id are stored in input order.
 *
 * <p>Called from the reading thread. Each request runs on a virtual thread.
 */
final class BulkSender {
  private static final int MAX_BATCH_ROW_COUNT = 1000;
  private static final int MAX_BATCH_BYTES = 2 << 20;
  private static final int MAX_ATTEMPT_COUNT = 60;
  private static final Duration BACKOFF_STEP = Duration.ofMillis(50);

  private record Item(String location, byte[] lines) {}

  private final RestClient client;
  private final String path;
  private final RowSink sink;

  private final List<Item> batch = new ArrayList<>();
  private final Set<String> batchIds = new HashSet<>();
  private int batchBytes;
  private CompletableFuture<Void> requestInFlight = CompletableFuture.completedFuture(null);

  BulkSender(RestClient client, String index, RowSink sink) {
    this.client = client;
    this.path = "/" + RestClient.escapePathSegment(index) + "/_bulk";
    this.sink = sink;
  }

  /** Adds a row to the next request, and blocks if that is full while another is in flight. */
  void addRow(Row row, @Nullable String id) {
    ObjectNode action = Json.MAPPER.createObjectNode();
    ObjectNode metadata = action.putObject("index");
    if (id != null) {
      metadata.put("_id", id);
    }
    byte[] lines = (action + "\n" + row.document() + "\n").getBytes(StandardCharsets.UTF_8);
    if (batch.size() == MAX_BATCH_ROW_COUNT
        || batchBytes + lines.length > MAX_BATCH_BYTES
        || batchIds.contains(id)) {
      flush();
    }
    batch.add(new Item(row.getLocation(), lines));
    batchBytes += lines.length;
    if (id != null) {
      batchIds.add(id);
    }
  }

  /** Waits for the request in flight, then starts the next. */
  void flush() {
    waitForRequest();
    List<Item> items = List.copyOf(batch);
    batch.clear();
    batchIds.clear();
    batchBytes = 0;
    requestInFlight =
        CompletableFuture.runAsync(() -> sendUntilAnswered(items), Thread::startVirtualThread);
  }

  /** Throws {@link java.util.concurrent.CompletionException} if the request as a whole failed. */
  void waitForRequest() {
    requestInFlight.join();
  }

  private void sendUntilAnswered(List<Item> items) {
    List<Item> remaining = items;
    for (int attempt = 0; !remaining.isEmpty(); attempt++) {
      if (attempt == MAX_ATTEMPT_COUNT) {
        throw new CommandException(
            "%s: the cluster was still busy or unavailable after %d attempts"
                .formatted(remaining.getFirst().location(), attempt));
      }
      Uninterruptibles.sleepUninterruptibly(BACKOFF_STEP.multipliedBy(attempt));
      remaining = sendOnce(remaining);
    }
  }

  /** Returns the items to send again. */
  private List<Item> sendOnce(List<Item> items) {
    ByteBuffer body = ByteBuffer.allocate(items.stream().mapToInt(i -> i.lines().length).sum());
    items.forEach(item -> body.put(item.lines()));
    RestResponse response = client.send("POST", path, BodyPublishers.ofByteArray(body.array()));
    if (RestResponse.isRetryable(response.status())) {
      return items;
    }
    JsonNode results = response.requireSuccess().required("items");
    List<Item> retries = new ArrayList<>();
    for (int i = 0; i < items.size(); i++) {
      JsonNode result = results.required(i).required("index");
      if (!result.has("error")) {
        sink.countStoredRow(result.path("status").asInt() == HttpURLConnection.HTTP_OK);
      } else if (RestResponse.isRetryable(result.path("status").asInt())) {
        retries.add(items.get(i));
      } else {
        sink.rejectRow(items.get(i).location(), result.at("/error/reason").asString());
      }
    }
    return retries;
  }
}
