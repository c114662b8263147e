package com.kavra.search.cluster.search.query;

import com.kavra.search.model.codec.Json;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;

/** Groups searches that one template of an application produces, for fair queueing. */
final class SearchShape {
  private static final int MAX_HASHED_BYTES = 8192;

  private SearchShape() {}

  /**
   * Hashes the first keys of a valid search body, which name its query types and fields, and no
   * value. {@code costClass} separates the costly values of a template from its ordinary ones.
   */
  static int computeShape(byte[] json, int costClass) {
    int hash = costClass;
    try (JsonParser parser = Json.DERIVED_FACTORY.createParser(ObjectReadContext.empty(), json)) {
      for (JsonToken token = parser.nextToken();
          token != null && parser.currentLocation().getByteOffset() < MAX_HASHED_BYTES;
          token = parser.nextToken()) {
        if (token == JsonToken.PROPERTY_NAME) {
          hash = 31 * hash + parser.currentName().hashCode();
        }
      }
    }
    return hash;
  }
}
