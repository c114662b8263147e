package com.kavra.search.model.document;

import static com.google.common.collect.ImmutableSet.toImmutableSet;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Maps;
import com.google.common.primitives.Doubles;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.mapping.DynamicMode;
import com.kavra.search.model.mapping.DynamicTemplate;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.FieldType;
import com.kavra.search.model.mapping.LongWidening;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.mapping.MappingBuilder;
import com.kavra.search.model.mapping.MappingOptions;
import com.kavra.search.model.mapping.ObjectMapping;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonToken;
import tools.jackson.core.io.NumberInput;

/** Decides what becomes of the members of one document that the mapping lacks. Not thread-safe. */
final class DynamicUpdateBuilder implements UnmappedMemberHandler {
  private final Mapping mapping;
  private final FeatureVersion version;

  /** Null if the caller needs to know only whether the mapping lacks a field. */
  private final @Nullable InferenceContext inference;

  /** The paths of the added members, and whether each has a value with a fraction. */
  private final Map<String, Boolean> addedPaths = new HashMap<>();

  private @Nullable MappingBuilder update;

  DynamicUpdateBuilder(Mapping mapping, @Nullable InferenceContext inference) {
    this(mapping, inference, inference == null ? FeatureVersion.LATEST : inference.getVersion());
  }

  DynamicUpdateBuilder(
      Mapping mapping, @Nullable InferenceContext inference, FeatureVersion version) {
    this.version = version;
    this.mapping = mapping;
    this.inference = inference;
  }

  @Override
  public boolean isContentMapped(String path) {
    ObjectMapping object = path.isEmpty() ? null : mapping.findObject(path);
    if (object != null) {
      return object.enabled();
    }
    if (path.isEmpty() || path.charAt(0) == '_') {
      MappingBuilder.validatePath(path);
    }
    DynamicMode mode = mapping.getDynamicMode(path);
    if (mode == DynamicMode.STRICT) {
      throw createStrictError(mode, path);
    }
    return mode != DynamicMode.FALSE && (inference != null || update == null);
  }

  @Override
  public boolean enterObject(String path) {
    if (mapping.findObject(path) != null) {
      return true;
    }
    MappingBuilder.validatePath(path);
    // A name with dots stands for objects too.
    if (!enterObject(ObjectMapping.getParentPath(path))) {
      return false;
    }
    DynamicTemplate template = mapping.getOptions().findTemplate(path, null);
    if (template != null) {
      // The template may decide how the members are mapped, so they wait for the next parse.
      changeUpdate(builder -> builder.addAll(template.createMapping(path, null, version)));
    } else if (allowsMemberWithoutTemplate(path)) {
      changeUpdate(builder -> builder.addObject(ObjectMapping.create(path)));
      return true;
    }
    return false;
  }

  @Override
  public void addField(String path, JsonToken token, String text) {
    MappingOptions options = mapping.getOptions();
    if (!addedPaths.containsKey(path)) {
      checkNewField(path);
      if (!enterObject(ObjectMapping.getParentPath(path))) {
        return;
      }
      boolean hasFractions = inference != null && inference.hasFractions(path);
      List<FieldMapping> fields =
          DynamicMapper.inferFields(options, path, token, text, hasFractions, version);
      DynamicTemplate template = findTemplate(path, fields.getFirst().type(), token, text);
      if (template != null) {
        changeUpdate(
            builder -> builder.addAll(template.createMapping(path, fields.getFirst(), version)));
      } else if (allowsMemberWithoutTemplate(path)) {
        changeUpdate(builder -> fields.forEach(builder::addField));
      } else {
        return;
      }
    }
    addedPaths.merge(path, isFraction(token, text), Boolean::logicalOr);
  }

  /**
   * From version 6 on, a string counts without {@code numeric_detection}, since a number field
   * coerces it.
   */
  private boolean isFraction(JsonToken token, String text) {
    return DynamicMapper.detectToken(mapping.getOptions(), token, text)
            == JsonToken.VALUE_NUMBER_FLOAT
        || (token == JsonToken.VALUE_STRING
            && version.isAtLeast(FeatureVersion.V6)
            && NumberInput.looksLikeValidNumber(text)
            && Math.abs(requireNonNullElse(Doubles.tryParse(text), 0.0) % 1) > 0);
  }

  /** As in OpenSearch, a template for objects also maps a point that is an array. */
  @Override
  public boolean tryAddArrayField(String path) {
    if (!version.isAtLeast(FeatureVersion.V5) || mapping.findObject(path) != null) {
      return false;
    }
    DynamicTemplate template = mapping.getOptions().findTemplate(path, null);
    if (template == null || !template.mapsStructuredValues()) {
      return false;
    }
    var _ = enterObject(path);
    return true;
  }

  @Override
  public void changeField(ValueCollector.FieldChange change) {
    FieldMapping field =
        inference != null && LongWidening.isWidened(change.field())
            ? inference.resolveWidening(change.field(), change.text())
            : change.field();
    changeUpdate(builder -> builder.addField(field));
  }

  /**
   * From version 5 on, includes the unmapped {@code copy_to} targets that a template gives them.
   */
  Set<String> getFractionalPaths() {
    Set<String> paths = Maps.filterValues(addedPaths, Boolean::booleanValue).keySet();
    Mapping added = paths.isEmpty() || !version.isAtLeast(FeatureVersion.V5) ? null : build();
    if (added == null) {
      return paths;
    }
    Stream<String> targets =
        paths.stream()
            .map(added::findField)
            .filter(Objects::nonNull)
            .flatMap(field -> field.options().getCopyTargets().stream())
            .filter(target -> mapping.findField(target) == null);
    return Stream.concat(paths.stream(), targets).collect(toImmutableSet());
  }

  @Override
  public @Nullable Mapping build() {
    return update == null ? null : update.build();
  }

  /**
   * Where only a template adds a field, an integer beside a fraction falls back to the template for
   * integers, because a parse without inference has asked for the field by that one.
   */
  private @Nullable DynamicTemplate findTemplate(
      String path, FieldType type, JsonToken token, String text) {
    MappingOptions options = mapping.getOptions();
    DynamicTemplate template = options.findTemplate(path, type);
    return template == null
            && mapping.getDynamicMode(path) != DynamicMode.TRUE
            && DynamicMapper.detectToken(options, token, text) == JsonToken.VALUE_NUMBER_INT
        ? options.findTemplate(path, FieldType.LONG)
        : template;
  }

  private void checkNewField(String path) {
    if (mapping.findObject(path) != null) {
      throw ErrorType.MAPPER_PARSING.createException(
          "object mapping for [%s] tried to parse it as an object, but found a concrete value",
          path);
    }
    MappingBuilder.validatePath(path);
    for (String prefix = path; !prefix.isEmpty(); prefix = ObjectMapping.getParentPath(prefix)) {
      if (mapping.findField(prefix) != null) {
        throw ErrorType.MAPPER_PARSING.createException(
            "cannot add field [%s], because [%s] is mapped and is not an object", path, prefix);
      }
    }
  }

  private boolean allowsMemberWithoutTemplate(String path) {
    DynamicMode mode = mapping.getDynamicMode(path);
    if (mode == DynamicMode.STRICT_ALLOW_TEMPLATES) {
      throw createStrictError(mode, path);
    }
    return mode == DynamicMode.TRUE;
  }

  private void changeUpdate(Consumer<MappingBuilder> change) {
    if (update == null) {
      update = new MappingBuilder(Mapping.EMPTY);
    }
    change.accept(update);
    if (inference != null) {
      update.checkFieldLimit(inference.getFieldLimit());
    }
  }

  private static KavraException createStrictError(DynamicMode mode, String path) {
    String parentPath = ObjectMapping.getParentPath(path);
    return ErrorType.STRICT_DYNAMIC_MAPPING.createException(
        "mapping set to %s, dynamic introduction of [%s] within [%s] is not allowed",
        mode.name().toLowerCase(Locale.ROOT),
        path.substring(path.lastIndexOf('.') + 1),
        parentPath.isEmpty() ? "_doc" : parentPath);
  }
}
