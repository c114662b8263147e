package com.kavra.search.model.codec;

import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/**
 * Reads a request into a tree that is edited and then written as JSON again. A number keeps its
 * text, since {@code 1.10} and {@code 1.1} are different keywords.
 */
public final class RequestTrees {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  private RequestTrees() {}

  /** Returns the object in {@code json}, with numbers as raw values, or throws a 400. */
  public static ObjectNode parseObject(byte[] json) {
    return JsonCursor.parse(json, RequestTrees::readObject);
  }

  /** Like {@link #parseObject}, for the object on which {@code cursor} stands. */
  public static ObjectNode readObject(JsonCursor cursor) {
    ObjectNode object = NODES.objectNode();
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      object.set(key, readValue(cursor));
    }
    return object;
  }

  private static JsonNode readValue(JsonCursor cursor) {
    return switch (cursor.getToken()) {
      case START_OBJECT -> readObject(cursor);
      case START_ARRAY -> NODES.arrayNode().addAll(cursor.readArray(() -> readValue(cursor)));
      case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT ->
          NODES.rawValueNode(new RawValue(cursor.readString()));
      case VALUE_TRUE, VALUE_FALSE -> NODES.booleanNode(cursor.readBoolean());
      case VALUE_NULL -> NODES.nullNode();
      default -> NODES.stringNode(cursor.readString());
    };
  }
}
