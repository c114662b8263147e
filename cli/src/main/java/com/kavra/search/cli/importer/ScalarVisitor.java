package com.kavra.search.cli.importer;

import com.kavra.search.model.mapping.ObjectMapping;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Inspects or replaces the scalars of a JSON document. */
interface ScalarVisitor {
  /** Returns the value to keep in place of {@code scalar}, which is at the dotted {@code path}. */
  JsonNode visitScalar(String path, JsonNode scalar);

  static void visitDocument(ObjectNode document, ScalarVisitor visitor) {
    visitor.visitValue("", document);
  }

  private JsonNode visitValue(String path, JsonNode value) {
    switch (value) {
      case ObjectNode object -> {
        String prefix = path.isEmpty() ? "" : path + ".";
        object
            .properties()
            .forEach(
                member ->
                    member.setValue(
                        visitValue(
                            prefix + ObjectMapping.trimName(member.getKey()), member.getValue())));
      }
      case ArrayNode array -> {
        for (int i = 0; i < array.size(); i++) {
          array.set(i, visitValue(path, array.get(i)));
        }
      }
      default -> {
        return visitScalar(path, value);
      }
    }
    return value;
  }
}
