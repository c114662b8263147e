package com.kavra.search.cli.importer;

import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** One document of an input, and the line on which it starts. */
record Row(String inputName, long lineNumber, ObjectNode document) {
  /** Returns the form in which messages name a line of an input. */
  static boolean isValidId(JsonNode id) {
    return (id.isString() || id.isIntegralNumber()) && !id.asString().isEmpty();
  }

  static String formatLocation(String inputName, long lineNumber) {
    return inputName + ", line " + lineNumber;
  }

  String getLocation() {
    return formatLocation(inputName, lineNumber);
  }
}
