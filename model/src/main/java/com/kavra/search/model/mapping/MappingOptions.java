package com.kavra.search.model.mapping;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.codec.Json;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.node.ObjectNode;

/** The parameters that only the root of a mapping has. Immutable. */
public final class MappingOptions {
  static final MappingOptions DEFAULTS = new MappingOptions(Json.MAPPER.createObjectNode());
  static final Set<String> KEYS =
      Set.of(
          "_meta",
          "_source",
          "_routing",
          "dynamic_templates",
          "date_detection",
          "numeric_detection");

  private static final int MAX_TEMPLATE_COUNT = 1000;

  private final ObjectNode parameters;
  private final List<DynamicTemplate> templates;
  private final SourceFilter sourceFilter;

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  MappingOptions(ObjectNode parameters) {
    this.parameters = parameters;
    templates =
        parameters.path("dynamic_templates").valueStream().map(DynamicTemplate::new).toList();
    sourceFilter =
        new SourceFilter(
            true, listPatterns(parameters, "includes"), listPatterns(parameters, "excludes"));
  }

  /** Extracts the options of an existing index, without the checks of a request. */
  static MappingOptions parseStored(ObjectNode root) {
    return new MappingOptions(selectParameters(root));
  }

  private static ObjectNode selectParameters(ObjectNode root) {
    return Json.MAPPER.createObjectNode().setAll(root).retain(KEYS);
  }

  /** Extracts the options from the root of a mapping, or throws a 400. */
  static MappingOptions parse(ObjectNode root) {
    ObjectNode parameters = selectParameters(root);
    parameters.forEachEntry(
        (key, value) -> {
          boolean isSupported =
              switch (key) {
                case "_meta" -> value.isObject();
                case "_source" -> isSupportedSource(value);
                case "_routing" -> hasAtMost(value, "required", false);
                case "dynamic_templates" -> value.isArray() && value.size() <= MAX_TEMPLATE_COUNT;
                default -> value.asString("").matches("true|false");
              };
          if (!isSupported) {
            throw ErrorType.MAPPER_PARSING.createException(
                "unsupported value [%.200s] for parameter [%s] of the mapping", value, key);
          }
        });
    MappingOptions options = new MappingOptions(parameters);
    options.listSampleFields();
    options.templates.forEach(DynamicTemplate::checkJavaSyntax);
    return options;
  }

  /**
   * Returns what responses may show of a source. The whole source is stored, since updates index it
   * again.
   */
  public SourceFilter getSourceFilter() {
    return sourceFilter;
  }

  /** Returns whether an unmapped string that looks like a date gives a date field. */
  public boolean detectsDates() {
    return parameters.path("date_detection").asBoolean(true);
  }

  /** Returns whether an unmapped string that is a number gives a numeric field. */
  public boolean detectsNumbers() {
    return parameters.path("numeric_detection").asBoolean(false);
  }

  /**
   * Returns the first template for a value at {@code path} that has {@code type}, or null for an
   * object.
   */
  public @Nullable DynamicTemplate findTemplate(String path, @Nullable FieldType type) {
    return templates.stream()
        .filter(template -> template.matches(path, type))
        .findFirst()
        .orElse(null);
  }

  /** Returns whether a dynamic field may index a null, which adds no field by itself. */
  public boolean mayIndexUnmappedNull() {
    return templates.stream().anyMatch(DynamicTemplate::mayIndexNull);
  }

  /** Returns the time of {@link #findTemplate} for one byte, relative to that of parsing it. */
  public long estimateTemplateCost() {
    return templates.stream().mapToLong(DynamicTemplate::getMatchingCost).sum();
  }

  /** Returns the fields of the templates that do not depend on a document, or throws a 400. */
  public List<FieldMapping> listSampleFields() {
    return templates.stream().flatMap(template -> template.listSampleFields().stream()).toList();
  }

  /** Returns these options with each one that {@code update} has replaced as a whole. */
  MappingOptions merge(MappingOptions update) {
    return update.parameters.isEmpty()
        ? this
        : new MappingOptions(toJson().setAll(update.parameters));
  }

  /** Returns the templates and detection options, as the same text for all equal instances. */
  String renderDynamicRules() {
    return Json.MAPPER
        .writer()
        .with(JsonNodeFeature.WRITE_PROPERTIES_SORTED)
        .writeValueAsString(
            toJson().retain("dynamic_templates", "date_detection", "numeric_detection"));
  }

  @JsonValue
  ObjectNode toJson() {
    return parameters.deepCopy();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof MappingOptions that && parameters.equals(that.parameters);
  }

  @Override
  public int hashCode() {
    return parameters.hashCode();
  }

  private static List<String> listPatterns(ObjectNode parameters, String key) {
    return parameters.path("_source").path(key).valueStream().map(JsonNode::asString).toList();
  }

  private static boolean isSupportedSource(JsonNode source) {
    return source.isObject()
        && source
            .propertyStream()
            .allMatch(
                member ->
                    switch (member.getKey()) {
                      case "enabled" -> member.getValue().asBoolean(false);
                      case "includes", "excludes" ->
                          member.getValue().isArray()
                              && member.getValue().valueStream().allMatch(JsonNode::isString);
                      default -> false;
                    });
  }

  private static boolean hasAtMost(JsonNode object, String key, boolean value) {
    return object.isObject()
        && object.size() == (object.path(key).asBoolean(!value) == value ? 1 : 0);
  }
}
