package com.kavra.search.server.http;

import com.kavra.search.model.KavraException;
import com.kavra.search.model.codec.Json;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import tools.jackson.core.JsonGenerator;

/**
 * The answer to a request. A JSON body is a function that the server calls once, later, on its own
 * thread, so the function may read only immutable values.
 *
 * @param isLarge whether the body takes so long to write that an event loop must not do it
 */
public record RestResponse(int status, Body body, Map<String, String> headers, boolean isLarge) {
  /** The content of a response. */
  public sealed interface Body {}

  /** Writes one JSON value straight into the network buffer. */
  @FunctionalInterface
  public non-sealed interface JsonBody extends Body {
    void writeTo(JsonGenerator json);
  }

  /** Content that is already encoded. */
  public record BytesBody(String contentType, byte[] bytes) implements Body {}

  public static RestResponse ofJson(int status, JsonBody body) {
    return new RestResponse(status, body, Map.of(), false);
  }

  /** Returns a 200 with a record, map or {@code JsonNode} as Jackson serializes it. */
  public static RestResponse ofValue(Object value) {
    return ofJson(200, json -> Json.MAPPER.writeValue(json, value)).withLarge(true);
  }

  public static RestResponse ofBytes(int status, String contentType, byte[] bytes) {
    return new RestResponse(status, new BytesBody(contentType, bytes), Map.of(), false);
  }

  /** Returns OpenSearch's error response for {@code error}. */
  public static RestResponse ofError(KavraException error) {
    int status = error.getType().getHttpStatus();
    RestResponse response =
        ofJson(
            status,
            json -> {
              json.writeStartObject();
              ErrorJson.writeErrorWithRootCause(json, error);
              json.writeNumberProperty("status", status).writeEndObject();
            });
    return switch (status) {
      case 401 -> response.withHeader("www-authenticate", "Basic realm=\"Kavra Search\"");
      case 429, 503 -> response.withHeader("retry-after", "1");
      default -> response;
    };
  }

  public RestResponse withHeader(String name, String value) {
    Map<String, String> combined = new HashMap<>(headers);
    combined.put(name, value);
    return new RestResponse(status, body, combined, isLarge);
  }

  public RestResponse withLarge(boolean large) {
    return large == isLarge ? this : new RestResponse(status, body, headers, large);
  }

  /** Returns this response as the result of a handler that has nothing to wait for. */
  public CompletableFuture<RestResponse> toFuture() {
    return CompletableFuture.completedFuture(this);
  }
}
