package com.kavra.search.cli.importer;

import java.util.Set;
import java.util.TreeSet;
import tools.jackson.databind.node.DecimalNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The fields of a JSON input that hold a fraction in some row. Most programs write 5.0 as 5, from
 * which dynamic mapping would choose an integer type that cannot hold a later 5.99. Every fraction
 * is passed to {@link #observeFraction} before any document is converted.
 */
final class FractionFields {

  private final Set<String> paths = new TreeSet<>();

  void observeFraction(String path) {
    if (paths.size() < IndexMapping.MAX_OBSERVED_PATH_COUNT) {
      paths.add(path);
    }
  }

  /** Reports the fields that {@code mapping} truncates, and forgets those that have a type. */
  void applyMapping(IndexMapping mapping, String inputName, RowSink sink) {
    paths.forEach(path -> mapping.checkAcceptsFractions(inputName, path, sink));
    paths.removeIf(path -> !mapping.isMappedDynamically(path));
  }

  /** Rewrites each integer in these fields with one decimal place. */
  void convertDocument(ObjectNode document) {
    if (!paths.isEmpty()) {
      ScalarVisitor.visitDocument(
          document,
          (path, number) ->
              number.isIntegralNumber() && paths.contains(path)
                  ? DecimalNode.valueOf(number.decimalValue().setScale(1))
                  : number);
    }
  }
}
