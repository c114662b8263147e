package com.kavra.search.cli.importer;

import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import com.kavra.search.cli.error.CommandException;
import com.kavra.search.client.ErrorResponseException;
import com.kavra.search.client.RestClient;
import com.kavra.search.client.RestResponse;
import com.kavra.search.model.codec.Json;
import java.net.HttpURLConnection;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Sends rows in bulk requests, one request at a time, and resends those that get 429 or 503, or
 * that have an id and an unknown outcome. A request holds an id at most once, so rows with the same
 * id are stored in input order.
 *
 * <p>Called from the reading thread. Each request runs on a virtual thread.
 */
final class BulkSender {
  private static final int MAX_BATCH_ROW_COUNT = 1000;
  private static final int MAX_BATCH_BYTES = 2 << 20;

  private record Item(String location, @Nullable String id, boolean hasVersion, byte[] lines) {}

  private final RestClient client;
  private final String path;
  private final RowSink sink;

  private final List<Item> batch = new ArrayList<>();
  private final Set<String> batchIds = new HashSet<>();

  /** The rows that were sent with an unknown outcome. Such a write may still apply later. */
  private final Map<String, Item> unconfirmedItemsById = new HashMap<>();

  private int batchBytes;
  private CompletableFuture<Void> requestInFlight = CompletableFuture.completedFuture(null);

  BulkSender(RestClient client, String index, RowSink sink) {
    this.client = client;
    this.path = "/" + RestClient.escapePathSegment(index) + "/_bulk";
    this.sink = sink;
  }

  /** Adds a row to the next request, and blocks if that is full while another is in flight. */
  void addRow(Row row, @Nullable String id, @Nullable Long version) {
    ObjectNode action = Json.MAPPER.createObjectNode();
    ObjectNode metadata = action.putObject("index");
    if (id != null) {
      metadata.put("_id", id);
    }
    if (version != null) {
      metadata.put("version", version).put("version_type", "external");
    }
    byte[] lines = Bytes.concat(encodeLine(action), encodeLine(row.document()));
    if (batch.size() == MAX_BATCH_ROW_COUNT
        || batchBytes + lines.length > MAX_BATCH_BYTES
        || batchIds.contains(id)) {
      requestInFlight.join();
      flush();
    }
    batch.add(new Item(row.getLocation(), id, version != null, lines));
    batchBytes += lines.length;
    if (id != null) {
      batchIds.add(id);
    }
  }

  /** Sends the added rows after the request in flight. Fails if a request fails as a whole. */
  CompletableFuture<Void> flush() {
    List<Item> items = List.copyOf(batch);
    batch.clear();
    batchIds.clear();
    batchBytes = 0;
    if (!items.isEmpty()) {
      requestInFlight =
          requestInFlight.thenRunAsync(() -> sendUntilAnswered(items), Thread::startVirtualThread);
    }
    return requestInFlight;
  }

  /** The generator escapes an unpaired surrogate, which {@link String#getBytes} would replace. */
  private static byte[] encodeLine(JsonNode json) {
    return Bytes.concat(Json.MAPPER.writeValueAsBytes(json), new byte[] {'\n'});
  }

  private void sendUntilAnswered(List<Item> items) {
    List<Item> remaining = Retries.retryUntil(sendOnce(items), this::sendOnce, List::isEmpty);
    if (!remaining.isEmpty()) {
      String reason =
          "the cluster was still busy or unavailable after %d s"
              .formatted(Retries.TIMEOUT.toSeconds());
      countUnconfirmedRows(remaining, reason);
      throw new CommandException(remaining.getFirst().location() + ": " + reason);
    }
  }

  /** Returns the items to send again. */
  private List<Item> sendOnce(List<Item> items) {
    JsonNode results;
    try {
      byte[] body = Bytes.concat(items.stream().map(Item::lines).toArray(byte[][]::new));
      RestResponse response =
          Retries.tryRequest(() -> client.send("POST", path, BodyPublishers.ofByteArray(body)));
      if (response.status() == HttpURLConnection.HTTP_ENTITY_TOO_LARGE && items.size() > 1) {
        return Lists.partition(items, Math.ceilDiv(items.size(), 2)).stream()
            .flatMap(half -> sendOnce(half).stream())
            .toList();
      }
      if (response.status() == HttpURLConnection.HTTP_ENTITY_TOO_LARGE
          || response.status() >= HttpURLConnection.HTTP_INTERNAL_ERROR
          || RestResponse.isRetryable(response.status())) {
        String reason = response.getErrorReason();
        return items.stream()
            .filter(item -> handleFailure(item, response.status(), reason))
            .toList();
      }
      results = response.requireSuccess().required("items");
    } catch (ErrorResponseException e) {
      countUnconfirmedRows(items, e.toString());
      throw e;
    }
    List<Item> retries = new ArrayList<>();
    for (int i = 0; i < items.size(); i++) {
      JsonNode result = results.required(i).required("index");
      int status = result.path("status").asInt();
      if (!result.has("error")) {
        countStoredRow(items.get(i), status == HttpURLConnection.HTTP_OK);
      } else if (handleFailure(items.get(i), status, result.at("/error/reason").asString())) {
        retries.add(items.get(i));
      }
    }
    return retries;
  }

  /** Returns true if {@code item} is to be sent again, and otherwise counts it. */
  private boolean handleFailure(Item item, int status, String reason) {
    if (RestResponse.isRetryable(status)) {
      return true;
    }
    if (status == HttpURLConnection.HTTP_CONFLICT && item.hasVersion()) {
      sink.countOutdatedRow(item.equals(unconfirmedItemsById.get(item.id())));
      return false;
    }
    boolean isOutcomeUnknown = status >= HttpURLConnection.HTTP_INTERNAL_ERROR;
    if (isOutcomeUnknown && item.id() != null) {
      // The write of an earlier row can replace a later row only if they have no versions.
      unconfirmedItemsById.merge(
          item.id(), item, (earlier, later) -> later.hasVersion() ? later : earlier);
      return true;
    }
    if (isOutcomeUnknown || unconfirmedItemsById.containsKey(item.id())) {
      sink.countUnknownRow(item.location(), reason);
    } else {
      sink.rejectRow(item.location(), reason);
    }
    return false;
  }

  private void countStoredRow(Item item, boolean isReplacement) {
    Item unconfirmed = unconfirmedItemsById.get(item.id());
    if (unconfirmed == null || unconfirmed.equals(item) || item.hasVersion()) {
      // A row that was sent twice may have replaced only itself.
      sink.countStoredRow(isReplacement && unconfirmed == null);
    } else {
      sink.countUnknownRow(
          item.location(), "an unconfirmed write of " + unconfirmed.location() + " may replace it");
    }
  }

  private void countUnconfirmedRows(List<Item> items, String reason) {
    items.stream()
        .filter(item -> unconfirmedItemsById.containsKey(item.id()))
        .forEach(item -> sink.countUnknownRow(item.location(), reason));
  }
}
