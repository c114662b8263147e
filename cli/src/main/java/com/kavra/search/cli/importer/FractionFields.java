package com.kavra.search.cli.importer;

import java.util.Set;
import java.util.TreeSet;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.DecimalNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The fields of a JSON input that hold a fraction in some row. Most programs write 5.0 as 5, from
 * which dynamic mapping would choose an integer type that truncates a later 5.99. Every document is
 * passed to {@link #observeDocument} before any is converted.
 */
final class FractionFields {
  /** Far more than an index maps. It bounds the memory for inputs whose keys are data. */
  private static final int MAX_PATH_COUNT = 100_000;

  private final Set<String> paths = new TreeSet<>();

  /** Returns the value to keep in place of {@code number}, which is at the dotted {@code path}. */
  private interface NumberVisitor {
    JsonNode visitNumber(String path, JsonNode number);
  }

  void observeDocument(ObjectNode document) {
    visitNumbers(
        "",
        document,
        (path, number) -> {
          if (!number.isIntegralNumber() && paths.size() < MAX_PATH_COUNT) {
            paths.add(path);
          }
          return number;
        });
  }

  /** Reports the fields that {@code mapping} truncates, and forgets those that have a type. */
  void applyMapping(IndexMapping mapping, String inputName, RowSink sink) {
    paths.forEach(path -> mapping.checkAcceptsFractions(inputName, path, sink));
    paths.removeIf(path -> !mapping.isMappedDynamically(path));
  }

  /** Rewrites each integer in these fields with one decimal place. */
  void convertDocument(ObjectNode document) {
    if (!paths.isEmpty()) {
      visitNumbers(
          "",
          document,
          (path, number) ->
              number.isIntegralNumber() && paths.contains(path)
                  ? DecimalNode.valueOf(number.decimalValue().setScale(1))
                  : number);
    }
  }

  private static JsonNode visitNumbers(String path, JsonNode value, NumberVisitor visitor) {
    if (value instanceof ObjectNode object) {
      String prefix = path.isEmpty() ? "" : path + ".";
      object
          .properties()
          .forEach(
              member ->
                  member.setValue(
                      visitNumbers(prefix + member.getKey(), member.getValue(), visitor)));
    } else if (value instanceof ArrayNode array) {
      for (int i = 0; i < array.size(); i++) {
        array.set(i, visitNumbers(path, array.get(i), visitor));
      }
    }
    return value.isNumber() ? visitor.visitNumber(path, value) : value;
  }
}
