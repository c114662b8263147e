package com.kavra.search.cli.importer;

import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.FieldType;
import com.kavra.search.model.mapping.ObjectMapping;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Gives each field that an import adds a type that holds all its values, and that does not depend
 * on the order in which concurrent requests arrive. Every value is passed to {@link #observeValue}
 * before any document is converted.
 */
final class NewFields {
  /** Far more than an index maps. It bounds the memory for inputs whose keys are data. */
  private static final int MAX_OBSERVED_PATH_COUNT = 100_000;

  private final Map<String, ObservedField> fieldsByPath = new LinkedHashMap<>();
  private final Set<String> fractionalPaths = new HashSet<>();

  /** The paths whose mapping depends on a first value that has not been sent. */
  private final Set<String> undecidedPaths = new HashSet<>();

  void observeValue(IndexMapping mapping, String path, JsonNode value) {

    if (!value.isNull()
        && (fieldsByPath.size() < MAX_OBSERVED_PATH_COUNT || fieldsByPath.containsKey(path))) {
      fieldsByPath
          .computeIfAbsent(path, _ -> new ObservedField(mapping, path, value))
          .observeValue(value);
    }
  }

  /** Maps the fields whose inferred type would not hold every value, and reports what it does. */
  void applyMapping(IndexMapping mapping, String inputName, RowSink sink) {
    mapping.createIndexForFields(fieldsByPath.keySet(), sink);
    fractionalPaths.clear();
    undecidedPaths.clear();
    fieldsByPath.forEach(
        (path, field) -> {
          if (mapping.mapping().findField(path) != null) {
            return;
          }
          String parentPath = ObjectMapping.getParentPath(path);
          if (fieldsByPath.containsKey(parentPath)) {
            undecidedPaths.addAll(List.of(path, parentPath));
          }
          if (field.isMixed()) {
            resolveMixedField(mapping, path, field, inputName, sink);
          }
        });
  }

  /**
   * Rewrites 5 as 5.0 where dynamic mapping would choose an integer type that cannot hold a later
   * 5.99. Returns whether {@code document} decides a type, and must be stored before later ones.
   */
  boolean convertDocument(ObjectNode document) {
    int undecidedCount = undecidedPaths.size();
    if (undecidedCount > 0 || !fractionalPaths.isEmpty()) {
      ScalarVisitor.visitDocument(
          document,
          (path, value) -> {
            if (!value.isNull()) {
              undecidedPaths.remove(path);
            }
            return value.isIntegralNumber()
                    && !Scalar.isUnsafeInteger(value)
                    && fractionalPaths.contains(path)
                ? Scalar.createFractionNode(value.asString() + ".0")
                : value;
          });
    }
    return undecidedPaths.size() < undecidedCount;
  }

  private void resolveMixedField(
      IndexMapping mapping, String path, ObservedField field, String inputName, RowSink sink) {
    FieldMapping predicted = mapping.predictField(path, field.getSampleValue());
    if (predicted == null) {
      return;
    }
    FieldType requiredType = field.findRequiredType();
    if (requiredType != null
        && predicted.type() == field.getInferredType()
        && mapping.tryAddField(path, predicted.type(), requiredType, sink)) {
      sink.printNote(
          "%s: not every value of [%s] fits the type %s of the first, so it is mapped as %s"
              .formatted(inputName, path, predicted.type(), requiredType));
      return;
    }
    undecidedPaths.add(path);
    if (field.hasFractions() && predicted.options().isInferred()) {
      fractionalPaths.add(path);
    }
  }
}
