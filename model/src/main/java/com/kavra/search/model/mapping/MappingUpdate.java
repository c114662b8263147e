package com.kavra.search.model.mapping;

import com.kavra.search.model.ErrorType;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/**
 * The body of a request to change a mapping. An object parameter that it omits keeps its value.
 *
 * @param parameters the object parameters that it gives, since {@code mapping} cannot tell those
 *     from defaults
 */
public record MappingUpdate(Mapping mapping, List<ObjectParameter> parameters) {
  private static final List<String> BOOLEAN_KEYS =
      List.of("enabled", "include_in_parent", "include_in_root");

  /** A parameter of the object at {@code path} that cannot change. */
  public record ObjectParameter(String path, String key, String value) {}

  /** Parses {@code definition}, or throws a 400. */
  public static MappingUpdate parse(JsonNode definition) {
    MappingUpdate update = new MappingUpdate(MappingParser.parse(definition), new ArrayList<>());
    update.collectParameters("", definition);
    return update;
  }

  /**
   * Like {@link Mapping#merge}, and throws a 400 for a change of an object or of {@code _source}.
   */
  public Mapping applyTo(Mapping base, int fieldLimit) {
    for (ObjectParameter parameter : parameters) {
      ObjectMapping object = base.findObject(parameter.path());
      String current = object == null ? parameter.value() : getValue(object, parameter.key());
      if (!current.equals(parameter.value())) {
        throw ErrorType.ILLEGAL_ARGUMENT.createException(
            "the [%s] parameter of object [%s] cannot be changed from [%s] to [%s]",
            parameter.key(),
            parameter.path().isEmpty() ? "_doc" : parameter.path(),
            current,
            parameter.value());
      }
    }
    Mapping merged = base.merge(mapping, fieldLimit);
    SourceFilter current = base.getOptions().getSourceFilter();
    SourceFilter requested = merged.getOptions().getSourceFilter();
    checkSourcePatterns("includes", current.includes(), requested.includes());
    checkSourcePatterns("excludes", current.excludes(), requested.excludes());
    return merged;
  }

  private void collectParameters(String path, JsonNode definition) {
    if (definition.path("type").asString("").equals("object")) {
      parameters.add(new ObjectParameter(path, "type", "object"));
    }
    for (String key : BOOLEAN_KEYS) {
      if (definition.has(key)) {
        parameters.add(
            new ObjectParameter(path, key, String.valueOf(definition.get(key).asBoolean())));
      }
    }
    definition
        .path("properties")
        .forEachEntry(
            (name, member) ->
                collectParameters(
                    ObjectMapping.joinPath(path, ObjectMapping.trimName(name)), member));
  }

  private static String getValue(ObjectMapping object, String key) {
    ObjectMapping.Nesting nesting = object.nesting();
    return switch (key) {
      case "type" -> nesting == null ? "object" : "nested";
      case "enabled" -> String.valueOf(object.enabled());
      case "include_in_parent" -> String.valueOf(nesting != null && nesting.includeInParent());
      default -> String.valueOf(nesting != null && nesting.includeInRoot());
    };
  }

  private static void checkSourcePatterns(
      String key, List<String> current, List<String> requested) {
    if (!Set.copyOf(current).equals(Set.copyOf(requested))) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "the [%s] parameter of [_source] cannot be changed from %s to %s",
          key, current, requested);
    }
  }
}
