package com.kavra.search.server.http;

import com.google.common.primitives.Ints;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.codec.Json;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.SerializationFeature;

/**
 * The answer to a request. A JSON body is a function that the server calls later, on any thread and
 * possibly twice, so the function may read only immutable values.
 *
 * @param expectedBytes about how long a JSON body is, so that its buffer need not grow
 * @param isSlow whether the body takes so long to write that an event loop must not do it
 */
public record RestResponse(
    int status, Body body, Map<String, String> headers, int expectedBytes, boolean isSlow) {
  private static final int DEFAULT_EXPECTED_BYTES = 256;

  /** An event loop writes this much JSON in well under a millisecond. */
  private static final int MAX_FAST_BYTES = 256 << 10;

  /** Passes on a refusal of the memory budget as it is. */
  private static final ObjectWriter VALUE_WRITER =
      Json.MAPPER.rebuild().disable(SerializationFeature.WRAP_EXCEPTIONS).build().writer();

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
    return new RestResponse(status, body, Map.of(), DEFAULT_EXPECTED_BYTES, false);
  }

  /** Returns a 200 with a record, map or {@code JsonNode} as Jackson serializes it. */
  public static RestResponse ofValue(Object value) {
    return ofJson(200, json -> VALUE_WRITER.writeValue(json, value)).asSlow();
  }

  public static RestResponse ofBytes(int status, String contentType, byte[] bytes) {
    return new RestResponse(
        status, new BytesBody(contentType, bytes), Map.of(), bytes.length, false);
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
    return new RestResponse(status, body, combined, expectedBytes, isSlow);
  }

  /** Returns this response with an estimate of its length. A long one is slow. */
  public RestResponse withExpectedBytes(long byteCount) {
    return new RestResponse(
        status, body, headers, Ints.saturatedCast(byteCount), isSlow || byteCount > MAX_FAST_BYTES);
  }

  public RestResponse asSlow() {
    return new RestResponse(status, body, headers, expectedBytes, true);
  }

  /** Returns this response as the result of a handler that has nothing to wait for. */
  public CompletableFuture<RestResponse> toFuture() {
    return CompletableFuture.completedFuture(this);
  }
}
