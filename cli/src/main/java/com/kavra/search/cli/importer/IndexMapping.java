package com.kavra.search.cli.importer;

import static com.kavra.search.cli.importer.Retries.sendWithRetries;

import com.google.common.base.Splitter;
import com.kavra.search.cli.error.CommandException;
import com.kavra.search.client.ErrorResponseException;
import com.kavra.search.client.RestClient;
import com.kavra.search.client.RestResponse;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.document.InferenceContext;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.FieldType;
import com.kavra.search.model.mapping.IndexSetting;
import com.kavra.search.model.mapping.IndexSettings;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.mapping.MappingBuilder;
import com.kavra.search.model.mapping.MappingOptions;
import com.kavra.search.model.mapping.MappingParser;
import com.kavra.search.model.mapping.MappingRenderer;
import com.kavra.search.model.mapping.ObjectMapping;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.IntNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.node.StringNode;

/** The mapping of the target index, which is empty if the index does not exist. */
record IndexMapping(RestClient client, String indexPath, Mapping mapping) {
  /** A cluster that is not finalized infers the narrowest types, which must hold the values too. */
  static final FeatureVersion INFERENCE_VERSION = FeatureVersion.V3;

  static final JsonNode TEXT_SAMPLE = StringNode.valueOf("text");
  static final JsonNode INTEGER_SAMPLE = IntNode.valueOf(1);

  /** A float cannot hold this fraction. */
  static final JsonNode DOUBLE_SAMPLE = Scalar.createNumberNode("16777216.5");

  /** More fields suggest keys that are data, which the default limit is meant to stop. */
  private static final int MAX_RAISED_FIELD_LIMIT = 20_000;

  static IndexMapping fetchMapping(RestClient client, String index) {
    TargetIndex target = TargetIndex.fetchTarget(client, index);
    JsonNode json = target.mappings();
    if (json == null) {
      return new IndexMapping(client, target.path(), Mapping.EMPTY);
    }
    // An existing field may have a date pattern that a new mapping must not. Only its type matters.
    removeDateFormats(json.path("properties"));
    return new IndexMapping(client, target.path(), MappingParser.parseWithStoredOptions(json));
  }

  /**
   * Returns the field that {@code value} selects for the dotted {@code path}, followed by its
   * sub-fields, or none. The field may refuse {@code value}.
   */
  List<FieldMapping> predictFields(String path, JsonNode value) {
    return predictMapping(path, value).findFieldsAt(path);
  }

  /** Returns the first of {@link #predictFields}, or null for none. */
  @Nullable FieldMapping predictField(String path, JsonNode value) {
    return predictMapping(path, value).findField(path);
  }

  /**
   * Returns whether {@code value} selects a template of another type for the unmapped {@code path},
   * which then rejects it. A number is exempt, since a fraction may select another template.
   */
  boolean isRejectedByTemplate(String path, JsonNode value) {
    Scalar scalar = Scalar.fromNode(value);
    FieldType inferredType = scalar.inferField(mapping.getOptions()).type();
    if (scalar.token().isNumeric()
        || mapping.findField(path) != null
        || mapping.getOptions().findTemplate(path, inferredType) == null) {
      return false;
    }
    FieldMapping field = predictField(path, value);
    return field != null
        && field.type() != inferredType
        && field.type().isNumeric()
        && !field.options().ignoresMalformed()
        && !scalar.text().isEmpty()
        && !scalar.isValidFor(field);
  }

  /** Returns whether a string field or a copy would index the text of a number at {@code path}. */
  boolean indexesNumberText(String path) {
    return Stream.of(INTEGER_SAMPLE, DOUBLE_SAMPLE)
        .flatMap(sample -> predictFields(path, sample).stream())
        .anyMatch(
            field -> !ObservedField.isNumber(field) || !field.options().getCopyTargets().isEmpty());
  }

  /** Returns whether an integer and a fraction at {@code path} match the same dynamic template. */
  boolean hasOneNumberTemplate(String path) {
    MappingOptions options = mapping.getOptions();
    return Objects.equals(
        options.findTemplate(path, FieldType.LONG), options.findTemplate(path, FieldType.DOUBLE));
  }

  /**
   * Maps {@code path} as the index's dynamic rules map {@code sample}, and creates the index if
   * that is missing. Returns false if the index refuses the field.
   *
   * @param isOptional whether to return false, instead of throwing, if the key lacks the permission
   */
  boolean tryAddField(String path, JsonNode sample, boolean isOptional, RowSink sink) {
    Mapping extended = predictMapping(path, sample);
    FieldType type = Objects.requireNonNull(extended.findField(path)).type();
    MappingBuilder update = new MappingBuilder(Mapping.EMPTY);
    extended.getObjects().stream()
        .filter(
            object ->
                mapping.findObject(object.path()) == null || path.startsWith(object.path() + "."))
        .forEach(update::addObject);
    extended.getVisibleFields().stream()
        .filter(field -> mapping.findField(field.name()) == null)
        .forEach(update::addField);
    String body = MappingRenderer.render(update.build()).toString();
    RestResponse response =
        sendWithRetries(
            () -> {
              RestResponse updated = client.put(indexPath + "/_mapping", body);
              return updated.status() == 404
                  ? client.put(indexPath, "{\"mappings\":" + body + "}")
                  : updated;
            });
    if (isOptional && response.status() == 403) {
      return false;
    }
    try {
      response.requireSuccess();
    } catch (ErrorResponseException e) {
      String message =
          "[%s] must be mapped as %s to hold all its values, but %s"
              .formatted(path, type, e.getMessage());
      if (response.status() != 400) {
        throw new CommandException(message, e);
      }
      // At the field limit, or below a scalar, the server rejects only the rows with this field.
      sink.printNote(message);
      return false;
    }
    return true;
  }

  /**
   * Creates a missing index with a higher field limit, if the default may not hold the fields at
   * {@code paths} and their objects.
   */
  void createIndexForFields(Set<String> paths, RowSink sink) {
    IndexSetting setting = IndexSetting.TOTAL_FIELDS_LIMIT;
    long defaultLimit = IndexSettings.DEFAULTS.getValue(setting);
    long objectCount =
        paths.stream()
            .flatMap(
                path ->
                    Stream.iterate(
                        ObjectMapping.getParentPath(path),
                        parent -> !parent.isEmpty(),
                        ObjectMapping::getParentPath))
            .distinct()
            .limit(MAX_RAISED_FIELD_LIMIT)
            .count();
    // A string gives a text and a keyword field.
    long fieldCount = 2L * paths.size() + objectCount;
    long limit = fieldCount + defaultLimit;
    if (fieldCount <= defaultLimit
        || limit > MAX_RAISED_FIELD_LIMIT
        || !mapping.equals(Mapping.EMPTY)) {
      return;
    }
    String body = "{\"settings\":{\"%s\":%d}}".formatted(setting.getKey(), limit);
    // An existing index keeps its limit, and rejects the rows that exceed it.
    if (sendWithRetries(() -> client.put(indexPath, body)).isSuccess()) {
      sink.printNote(
          "The rows have %d distinct fields, so the index is created with %s %d"
              .formatted(paths.size(), setting.getKey(), limit));
    }
  }

  /** Tells the user if the field at {@code path}, which receives fractions, holds only integers. */
  void checkAcceptsFractions(String inputName, String path, RowSink sink) {
    FieldMapping field = mapping.findField(path);
    if (field != null && ObservedField.isNumber(field) && field.type().isIntegral()) {
      sink.printNote(
          "%s: [%s] has fractions, but is mapped as %s; unless that type was inferred, searches and sorts ignore them, so map it as double in a new index"
              .formatted(inputName, path, field.type()));
    }
  }

  private Mapping predictMapping(String path, JsonNode value) {
    JsonNode document = value;
    for (String name : Splitter.on('.').splitToList(path).reversed()) {
      document = Json.MAPPER.createObjectNode().set(name, document);
    }
    try {
      MappingBuilder.validatePath(path);
      // INFERENCE_VERSION would refuse a template with a newer type or parameter.
      return new InferenceContext(Integer.MAX_VALUE, FeatureVersion.LATEST)
          .extendMappingToField(mapping, Json.MAPPER.writeValueAsBytes(document), path);
    } catch (KavraException _) {
      // The server refuses the row, and names the cause.
      return mapping;
    }
  }

  private static void removeDateFormats(JsonNode json) {
    if (json instanceof ObjectNode field && field.path("format").isString()) {
      field.remove(List.of("format", "null_value"));
    }
    json.forEach(IndexMapping::removeDateFormats);
  }
}
