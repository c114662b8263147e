package com.kavra.search.model.mapping;

import com.kavra.search.model.codec.Json;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.databind.node.ObjectNode;

/** Renders a mapping in the JSON form that {@link MappingParser} reads, with members sorted. */
public final class MappingRenderer {
  private MappingRenderer() {}

  /** Returns the definition of the root object. */
  public static ObjectNode render(Mapping mapping) {
    Map<String, ObjectNode> definitions = new TreeMap<>();
    Map<String, String> multiFieldParents = new HashMap<>();
    mapping.getObjects().forEach(object -> definitions.put(object.path(), renderObject(object)));
    for (FieldMapping field : mapping.getVisibleFields()) {
      if (field.options().getShingleSize() > 1) {
        continue;
      }
      definitions.put(field.name(), renderField(field));
      if (field.parentName() != null) {
        multiFieldParents.put(field.name(), field.parentName());
      }
    }
    ObjectNode root =
        renderObject(mapping.getObjects().getFirst()).setAll(mapping.getOptions().toJson());
    definitions.remove("");
    definitions.forEach(
        (path, definition) -> {
          String parentPath =
              multiFieldParents.getOrDefault(path, ObjectMapping.getParentPath(path));
          ObjectNode parent = definitions.getOrDefault(parentPath, root);
          boolean isMultiField = multiFieldParents.containsKey(path);
          if (parent.path("type").asString("").equals("object")) {
            parent.remove("type");
          }
          parent
              .withObjectProperty(isMultiField ? "fields" : "properties")
              .set(path.substring(parentPath.isEmpty() ? 0 : parentPath.length() + 1), definition);
        });
    return root;
  }

  static ObjectNode renderField(FieldMapping field) {
    return Json.MAPPER
        .createObjectNode()
        .put("type", field.type().toString())
        .setAll(field.options().toJson());
  }

  static ObjectNode renderObject(ObjectMapping object) {
    ObjectNode definition = Json.MAPPER.createObjectNode();
    ObjectMapping.Nesting nesting = object.nesting();
    if (!object.path().isEmpty()) {
      definition.put("type", nesting == null ? "object" : "nested");
    }
    if (nesting != null && nesting.includeInParent()) {
      definition.put("include_in_parent", true);
    }
    if (nesting != null && nesting.includeInRoot()) {
      definition.put("include_in_root", true);
    }
    if (object.dynamic() != null) {
      definition.put("dynamic", object.dynamic().name().toLowerCase(Locale.ROOT));
    }
    return object.enabled() ? definition : definition.put("enabled", false);
  }
}
