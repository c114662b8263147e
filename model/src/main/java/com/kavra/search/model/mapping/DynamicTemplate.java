package com.kavra.search.model.mapping;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.NamePatterns;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.codec.RegularExpressions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * One entry of {@code dynamic_templates}: the mapping of the new fields that meet its conditions.
 */
public final class DynamicTemplate {
  private static final String NAME_VARIABLE = "{name}";
  private static final String TYPE_VARIABLE = "{dynamic_type}";
  private static final int REGEX_CHARS_PER_COST_UNIT = 4;

  private final String name;
  private final String valueType;
  private final ObjectNode mapping;
  private final int matchingCost;
  private final List<Predicate<String>> pathConditions = new ArrayList<>();
  private final List<String> regularExpressions = new ArrayList<>();

  /** Parses an object with the template's name as its only key, or throws a 400. */
  DynamicTemplate(JsonNode entry) {
    name = String.join(", ", entry.propertyNames());
    JsonNode definition = entry.path(name);
    if (entry.size() != 1 || !(definition.path("mapping") instanceof ObjectNode fieldMapping)) {
      throw createError("expected one name, whose value has a [mapping]");
    }
    mapping = fieldMapping;
    valueType =
        definition.has("match_mapping_type")
            ? definition.get("match_mapping_type").asString("")
            : "*";
    boolean isRegex = definition.path("match_pattern").asString("").equals("regex");
    matchingCost = isRegex ? definition.toString().length() / REGEX_CHARS_PER_COST_UNIT : 1;
    definition.forEachEntry((key, value) -> parseParameter(key, value, isRegex));
  }

  /**
   * Returns a mapping with the member at {@code path}, or throws a 400.
   *
   * @param inferred the field that the value would get without a template; null for an object
   */
  public Mapping createMapping(
      String path, @Nullable FieldMapping inferred, FeatureVersion version) {
    String inferredType = inferred == null ? "object" : inferred.type().toString();
    String quotedName = Json.MAPPER.writeValueAsString(getLastName(path));
    String escapedName = quotedName.substring(1, quotedName.length() - 1);
    ObjectNode definition =
        (ObjectNode)
            Json.MAPPER.readTree(replaceVariables(mapping.toString(), inferredType, escapedName));
    if (!hasFixedType()) {
      definition.put("type", inferredType);
    }
    if (inferred == null && !hasFixedType()) {
      // A template for every type may have parameters of fields, such as [index].
      definition.retain(MappingParser.OBJECT_PARAMETERS);
    }
    if (inferred != null
        && inferred.options().getFormat() != null
        && definition.path("type").asString("").equals("date")
        && !definition.has("format")) {
      definition.put("format", inferred.options().getFormat());
    }
    Mapping member =
        MappingParser.parseMember(path, definition, /* isTypeInferred= */ !hasFixedType())
            .applyDateRules(Mapping.EMPTY, version);
    member.checkSupported(version);
    if (inferred == null) {
      return member;
    }
    MappingBuilder builder = new MappingBuilder(member);
    for (FieldMapping field : member.getVisibleFields()) {
      if (hasDynamicType(field, inferredType, version)) {
        builder.replaceField(
            LongWidening.isWidened(inferred)
                ? LongWidening.widenField(markInferred(field))
                : markInferred(field));
      }
    }
    return builder.build();
  }

  /** Returns false if no field of this template indexes a null or copies it to another field. */
  boolean mayIndexNull() {
    return mapping.findValue("null_value") != null || mapping.findValue("copy_to") != null;
  }

  /** Returns whether the template's type {@link TypeHandler#hasStructuredValues}. */
  public boolean mapsStructuredValues() {
    FieldType type = FieldType.findByName(mapping.path("type").asString(""));
    return type != null && type.getHandler().hasStructuredValues();
  }

  /**
   * Returns {@code mapping} with the mark that release 0.3.0 omitted on a {@code {dynamic_type}}
   * sub-field of an inferred long. Without it, the sub-field truncates a fraction that widens its
   * parent.
   */
  public static Mapping markInferredSubFields(Mapping mapping) {
    MappingBuilder builder = new MappingBuilder(mapping);
    for (FieldMapping field : mapping.getVisibleFields()) {
      FieldMapping parent =
          field.parentName() == null ? null : mapping.findField(field.parentName());
      if (parent == null
          || !parent.options().isInferred()
          || field.type() != FieldType.LONG
          || field.options().isInferred()) {
        continue;
      }
      DynamicTemplate template = mapping.getOptions().findTemplate(parent.name(), FieldType.LONG);
      if (template != null
          && template.hasDynamicType(field, FieldType.LONG.toString(), FeatureVersion.V5)) {
        builder.replaceField(markInferred(field));
      }
    }
    return builder.build();
  }

  private static String replaceVariables(String text, String inferredType, String fieldName) {
    return text.replace(TYPE_VARIABLE, inferredType).replace(NAME_VARIABLE, fieldName);
  }

  private boolean hasDynamicType(FieldMapping field, String inferredType, FeatureVersion version) {
    if (field.parentName() == null) {
      return !hasFixedType();
    }
    String parentName = getLastName(field.parentName());
    return version.isAtLeast(FeatureVersion.V4)
        && mapping.path("fields").properties().stream()
            .filter(entry -> entry.getValue().path("type").asString("").equals(TYPE_VARIABLE))
            .map(entry -> replaceVariables(entry.getKey(), inferredType, parentName))
            .anyMatch(getLastName(field.name())::equals);
  }

  private static FieldMapping markInferred(FieldMapping field) {
    return new FieldMapping(
        field.ordinal(),
        field.name(),
        field.type(),
        field.options().asInferred(),
        field.parentName());
  }

  /** Returns the time to match one byte of a path, relative to that of parsing it. */
  int getMatchingCost() {
    return matchingCost;
  }

  /** Throws a 400 for a pattern that only a stored template may have. */
  void checkJavaSyntax() {
    regularExpressions.forEach(RegularExpressions::checkJavaSyntax);
  }

  boolean matches(String path, @Nullable FieldType type) {
    String typeName =
        switch (type) {
          case null -> "object";
          case TEXT -> "string";
          case FLOAT -> "double";
          default -> type.toString();
        };
    return (valueType.equals("*") || valueType.equals(typeName))
        && pathConditions.stream().allMatch(condition -> condition.test(path));
  }

  List<FieldMapping> listSampleFields() {
    String text = mapping.toString();
    return hasFixedType() && !text.contains(NAME_VARIABLE) && !text.contains(TYPE_VARIABLE)
        ? createMapping("template " + name.replace('.', ' '), null, FeatureVersion.LATEST)
            .getFields()
        : List.of();
  }

  private boolean hasFixedType() {
    return mapping.has("type") && !mapping.get("type").asString("").equals(TYPE_VARIABLE);
  }

  private static Predicate<String> compileCondition(String expression) {
    var pattern = RegularExpressions.compile(expression);
    return name -> RegularExpressions.runMatching(pattern, () -> pattern.matches(name));
  }

  private void parseParameter(String key, JsonNode value, boolean isRegex) {
    String text = value.asString("");
    boolean isValid =
        switch (key) {
          case "mapping" -> true;
          case "match_mapping_type" ->
              text.matches("\\*|string|long|double|boolean|date|object|binary");
          case "match_pattern" -> text.matches("simple|regex");
          case "match", "unmatch", "path_match", "path_unmatch" -> {
            if (isRegex) {
              regularExpressions.add(text);
            }
            Predicate<String> pattern =
                isRegex
                    ? compileCondition(text)
                    : candidate -> NamePatterns.matches(text, candidate);
            pathConditions.add(
                path ->
                    pattern.test(key.startsWith("path_") ? path : getLastName(path))
                        != key.endsWith("unmatch"));
            yield value.isString();
          }
          default -> false;
        };
    if (!isValid) {
      throw createError("unsupported parameter [" + key + "] with value [" + value + "]");
    }
  }

  private static String getLastName(String path) {
    return path.substring(path.lastIndexOf('.') + 1);
  }

  private KavraException createError(String reason) {
    return ErrorType.MAPPER_PARSING.createException("dynamic template [%s]: %s", name, reason);
  }
}
