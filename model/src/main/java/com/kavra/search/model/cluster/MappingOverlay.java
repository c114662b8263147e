package com.kavra.search.model.cluster;

import com.google.common.collect.Iterables;
import com.kavra.search.model.codec.Json;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** OpenSearch's two rules for combining the JSON mappings of templates and of a request. */
enum MappingOverlay {
  /**
   * Object fields are merged, and other fields and {@code _source} replaced. Dynamic templates are
   * merged by name.
   */
  COMPOSABLE,
  /** A later top-level field or list of dynamic templates replaces the earlier one. */
  LEGACY;

  /** Returns {@code base} with {@code overrides} taking precedence, and modifies neither. */
  JsonNode mergeMappings(JsonNode base, JsonNode overrides) {
    return mergeMembers(
        base,
        overrides,
        key ->
            switch (key) {
              case "properties" ->
                  (first, second) -> mergeMembers(first, second, _ -> this::mergeField);
              case "dynamic_templates" -> this::mergeDynamicTemplates;
              case "_source" ->
                  this == LEGACY ? MappingOverlay::mergeRecursively : (_, second) -> second;
              default -> MappingOverlay::mergeRecursively;
            });
  }

  private JsonNode mergeField(JsonNode base, JsonNode overrides) {
    return this == COMPOSABLE && isObjectField(base) && isObjectField(overrides)
        ? mergeMappings(base, overrides)
        : overrides;
  }

  private static boolean isObjectField(JsonNode field) {
    return List.of("object", "nested").contains(field.path("type").asString("object"));
  }

  private JsonNode mergeDynamicTemplates(JsonNode base, JsonNode overrides) {
    if (this == LEGACY || !overrides.isArray()) {
      return overrides;
    }
    Map<List<String>, JsonNode> entriesByName = new LinkedHashMap<>();
    for (JsonNode entry : Iterables.concat(base, overrides)) {
      entriesByName.put(List.copyOf(entry.propertyNames()), entry);
    }
    return Json.MAPPER.createArrayNode().addAll(entriesByName.values());
  }

  private static JsonNode mergeRecursively(JsonNode base, JsonNode overrides) {
    return mergeMembers(base, overrides, _ -> MappingOverlay::mergeRecursively);
  }

  private static JsonNode mergeMembers(
      JsonNode base, JsonNode overrides, Function<String, BinaryOperator<JsonNode>> getMerger) {
    if (!(base instanceof ObjectNode baseObject) || !overrides.isObject()) {
      return overrides;
    }
    ObjectNode merged = Json.MAPPER.createObjectNode().setAll(baseObject);
    overrides.forEachEntry(
        (key, value) ->
            merged.set(
                key, base.has(key) ? getMerger.apply(key).apply(base.get(key), value) : value));
    return merged;
  }
}
