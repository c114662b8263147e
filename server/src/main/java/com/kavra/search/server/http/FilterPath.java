package com.kavra.search.server.http;

import com.kavra.search.model.search.NamePatterns;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Applies the {@code filter_path} parameter: comma-separated dotted paths, with {@code *} within a
 * name, {@code **} for any number of names and a leading {@code -} to exclude.
 */
final class FilterPath {
  private FilterPath() {}

  static JsonNode apply(String filterPath, JsonNode response) {
    Set<List<String>> includes = new HashSet<>();
    Set<List<String>> excludes = new HashSet<>();
    for (String path : filterPath.split(",", -1)) {
      boolean isExclude = path.startsWith("-");
      List<String> names = List.of(path.substring(isExclude ? 1 : 0).split("\\.", -1));
      (isExclude ? excludes : includes).add(names);
    }
    if (includes.isEmpty()) {
      includes.add(List.of());
    }
    JsonNode filtered = filter(response, includes, excludes);
    return filtered == null ? JsonNodeFactory.instance.objectNode() : filtered;
  }

  /** Each set holds the rest of the paths that lead to {@code node}; an empty rest is a match. */
  private static @Nullable JsonNode filter(
      JsonNode node, Set<List<String>> includes, Set<List<String>> excludes) {
    boolean isIncluded = includes.contains(List.of());
    if (includes.isEmpty() || excludes.contains(List.of())) {
      return null;
    }
    if (isIncluded && (excludes.isEmpty() || node.isEmpty())) {
      return node;
    }
    if (node.isArray()) {
      ArrayNode elements = JsonNodeFactory.instance.arrayNode();
      for (JsonNode element : node) {
        JsonNode filtered = filter(element, includes, excludes);
        if (filtered != null) {
          elements.add(filtered);
        }
      }
      return elements.isEmpty() ? null : elements;
    }
    ObjectNode fields = JsonNodeFactory.instance.objectNode();
    for (var field : node.properties()) {
      String name = field.getKey();
      JsonNode filtered =
          filter(
              field.getValue(),
              isIncluded ? includes : advance(includes, name),
              advance(excludes, name));
      if (filtered != null) {
        fields.set(name, filtered);
      }
    }
    return fields.isEmpty() ? null : fields;
  }

  private static Set<List<String>> advance(Set<List<String>> paths, String name) {
    Set<List<String>> advanced = new HashSet<>();
    for (List<String> path : paths) {
      int index = 0;
      for (; index < path.size() - 1 && path.get(index).equals("**"); index++) {
        advanced.add(path.subList(index, path.size()));
      }
      if (NamePatterns.matches(path.get(index), name)) {
        advanced.add(path.subList(index + 1, path.size()));
      }
    }
    return advanced;
  }
}
