package com.kavra.search.model.mapping;

import java.util.Locale;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;

/** The parameters of a field in a mapping, apart from {@code type} and {@code fields}. */
enum FieldParameter {
  ANALYZER,
  SEARCH_ANALYZER,
  IGNORE_ABOVE,
  SCALING_FACTOR,
  FORMAT,
  INDEX,
  DOC_VALUES;

  private final String key = name().toLowerCase(Locale.ROOT);

  /** Returns the parameter {@code key}, or null if a field of {@code type} does not have it. */
  static @Nullable FieldParameter find(String key, FieldType type) {
    for (FieldParameter parameter : values()) {
      if (parameter.key.equals(key) && parameter.appliesTo(type)) {
        return parameter;
      }
    }
    return null;
  }

  /** Returns the canonical form of {@code value}, or throws an unchecked exception. */
  JsonNode parseValue(JsonNode value) {
    JsonNodeFactory nodes = JsonNodeFactory.instance;
    return switch (this) {
      case ANALYZER, SEARCH_ANALYZER -> nodes.stringNode(value.stringValue());
      case IGNORE_ABOVE -> nodes.numberNode(value.asInt());
      case SCALING_FACTOR -> nodes.numberNode(value.asDouble());
      case FORMAT -> nodes.stringNode(DateFormat.checkPattern(value.stringValue()));
      case INDEX, DOC_VALUES -> nodes.booleanNode(value.asBoolean());
    };
  }

  private boolean appliesTo(FieldType type) {
    return switch (this) {
      case INDEX -> true;
      case DOC_VALUES -> type != FieldType.TEXT;
      case ANALYZER, SEARCH_ANALYZER -> type == FieldType.TEXT;
      case IGNORE_ABOVE -> type == FieldType.KEYWORD;
      case SCALING_FACTOR -> type == FieldType.SCALED_FLOAT;
      case FORMAT -> type == FieldType.DATE;
    };
  }
}
