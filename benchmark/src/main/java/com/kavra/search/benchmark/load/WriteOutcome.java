package com.kavra.search.benchmark.load;

import com.kavra.search.benchmark.http.Json;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** The status and, on success, the {@code _version} of one write. */
record WriteOutcome(int status, int version) {
  boolean isSuccess() {
    return status / 100 == 2;
  }

  /** Parses the response to a single-document request. */
  static WriteOutcome parseResponse(int status, byte[] body) {
    try (JsonParser parser = Json.MAPPER.createParser(body)) {
      parser.nextToken();
      return new WriteOutcome(status, parseObject(parser).version());
    }
  }

  /** Parses the items of a bulk response. It streams, because there can be 600,000 a second. */
  static List<WriteOutcome> parseBulkResponse(byte[] body, int expectedCount) {
    List<WriteOutcome> outcomes = new ArrayList<>(expectedCount);
    try (JsonParser parser = Json.MAPPER.createParser(body)) {
      parser.nextToken();
      for (String name = parser.nextName(); name != null; name = parser.nextName()) {
        parser.nextToken();
        if (!name.equals("items")) {
          parser.skipChildren();
          continue;
        }
        while (parser.nextToken() == JsonToken.START_OBJECT) {
          parser.nextName(); // The action.
          parser.nextToken();
          outcomes.add(parseObject(parser));
          parser.nextToken();
        }
      }
    }
    if (outcomes.size() != expectedCount) {
      throw new IllegalStateException(
          "bulk response has %d items, expected %d".formatted(outcomes.size(), expectedCount));
    }
    return outcomes;
  }

  private static WriteOutcome parseObject(JsonParser parser) {
    int status = 0;
    int version = 0;
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      parser.nextToken();
      switch (name) {
        case "status" -> status = parser.getIntValue();
        case "_version" -> version = parser.getIntValue();
        default -> parser.skipChildren();
      }
    }
    return new WriteOutcome(status, version);
  }
}
