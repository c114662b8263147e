package com.kavra.search.cli.importer;

import com.google.common.primitives.Longs;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** One document of an input, and the line on which it starts. */
record Row(String inputName, long lineNumber, ObjectNode document) {
  static boolean isValidId(JsonNode id) {
    return (id.isString() || id.isIntegralNumber()) && !id.asString().isEmpty();
  }

  /** Returns the form in which messages name a line of an input. */
  static String formatLocation(String inputName, long lineNumber) {
    return inputName + ", line " + lineNumber;
  }

  String getLocation() {
    return formatLocation(inputName, lineNumber);
  }

  /** Returns {@code value} as an external version, or null if it is not one. */
  static @Nullable Long parseVersion(@Nullable JsonNode value) {
    Long version = value != null && isValidId(value) ? Longs.tryParse(value.asString()) : null;
    return version == null || version < 0 ? null : version;
  }
}
