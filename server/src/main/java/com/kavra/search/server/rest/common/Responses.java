package com.kavra.search.server.rest.common;

import com.kavra.search.server.http.RestResponse;
import tools.jackson.core.JsonGenerator;

/** Response fragments that several endpoints share. */
public final class Responses {
  public static final RestResponse ACKNOWLEDGED =
      RestResponse.ofJson(
          200,
          json ->
              json.writeStartObject().writeBooleanProperty("acknowledged", true).writeEndObject());

  private Responses() {}

  /** Returns the answer to a {@code HEAD} request. */
  public static RestResponse ofExistence(boolean exists) {
    return RestResponse.ofBytes(exists ? 200 : 404, "application/json", new byte[0]);
  }

  /** Writes {@code _shards}. None ever fails: a request without every shard is an error. */
  public static void writeShards(JsonGenerator json, int shardCount) {
    json.writeObjectPropertyStart("_shards")
        .writeNumberProperty("total", shardCount)
        .writeNumberProperty("successful", shardCount)
        .writeNumberProperty("skipped", 0)
        .writeNumberProperty("failed", 0)
        .writeEndObject();
  }

  /** Returns {@code took} for a request that began at {@code startNanos}. */
  public static long computeTookMillis(long startNanos) {
    return (System.nanoTime() - startNanos) / 1_000_000;
  }
}
