package com.kavra.search.model.document;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.legacy.Version1Values;
import com.kavra.search.model.mapping.DateFormat;
import com.kavra.search.model.mapping.DynamicMode;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.FieldOptions;
import com.kavra.search.model.mapping.FieldType;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.mapping.MappingBuilder;
import com.kavra.search.model.mapping.ObjectMapping;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonToken;

/**
 * Refuses the unmapped members that release 0.1.0 refused, for log entries of format version 1. Its
 * replicas inferred a type for every such member of an updated document, and failed the update if a
 * value did not fit. Its results must never change. Not thread-safe.
 */
final class Version1MemberValidator implements UnmappedMemberHandler {
  private static final Pattern DATE_PREFIX = Pattern.compile("\\d{4}[-/]\\d\\d[-/]\\d\\d");
  private static final List<String> DATE_PATTERNS =
      List.of(DateFormat.DEFAULT_PATTERN, "yyyy/MM/dd HH:mm:ss||yyyy/MM/dd||epoch_millis");

  private final Mapping mapping;
  private final Map<String, FieldMapping> inferredFields = new HashMap<>();
  private final Set<String> objectPaths = new HashSet<>();

  Version1MemberValidator(Mapping mapping) {
    this.mapping = mapping;
  }

  @Override
  public boolean isContentMapped(String path) {
    ObjectMapping object = path.isEmpty() ? null : mapping.findObject(path);
    if (object != null) {
      return object.enabled();
    }
    if (path.isEmpty() || path.charAt(0) == '_') {
      MappingBuilder.validatePathOfAnyLength(path);
    }
    DynamicMode mode = getDynamicMode(path);
    if (mode == DynamicMode.STRICT) {
      throw createError(path, "the mapping is strict");
    }
    return mode == DynamicMode.TRUE;
  }

  @Override
  public boolean enterObject(String path) {
    if (mapping.findObject(path) == null) {
      addObject(path);
    }
    return true;
  }

  @Override
  public void addField(String path, JsonToken token, String text) {
    if (mapping.findObject(path) != null || objectPaths.contains(path)) {
      throw createError(path, "it is an object");
    }
    MappingBuilder.validatePathOfAnyLength(path);
    for (String prefix = path; !prefix.isEmpty(); prefix = ObjectMapping.getParentPath(prefix)) {
      if (mapping.findField(prefix) != null) {
        throw createError(path, "[" + prefix + "] is a field");
      }
    }
    addObject(ObjectMapping.getParentPath(path));
    FieldMapping field = inferredFields.computeIfAbsent(path, _ -> inferField(path, token, text));
    if (field.type() == FieldType.TEXT) {
      MappingBuilder.validatePathOfAnyLength(path + ".keyword");
    } else if (!text.isEmpty()) {
      try {
        Version1Values.encodeValue(field, text);
      } catch (IllegalArgumentException e) {
        throw ValueCollector.createValueError(field, text, String.valueOf(e.getMessage()));
      }
    }
  }

  /** A replica never changes the mapping. */
  @Override
  public @Nullable Mapping build() {
    return null;
  }

  private void addObject(String path) {
    if (path.isEmpty() || objectPaths.contains(path)) {
      return;
    }
    MappingBuilder.validatePathOfAnyLength(path);
    if (inferredFields.containsKey(path)) {
      throw createError(path, "it is a field");
    }
    addObject(ObjectMapping.getParentPath(path));
    objectPaths.add(path);
  }

  /** The nearest object with a mode decides, even below one that is not enabled. */
  private DynamicMode getDynamicMode(String path) {
    DynamicMode mode = DynamicMode.TRUE;
    for (ObjectMapping object : mapping.getObjects()) {
      if (object.path().isEmpty() || path.startsWith(object.path() + ".")) {
        mode =
            object.enabled()
                ? Objects.requireNonNullElse(object.dynamic(), mode)
                : DynamicMode.FALSE;
      }
    }
    return mode;
  }

  private static FieldMapping inferField(String path, JsonToken token, String text) {
    for (String pattern : DATE_PATTERNS) {
      if (DATE_PREFIX.matcher(text).lookingAt()
          && Version1Values.tryParseMillis(pattern, text) != null) {
        return new FieldMapping(
            0, path, FieldType.DATE, FieldOptions.DEFAULTS.withFormat(pattern), null);
      }
    }
    FieldType type =
        switch (token) {
          case VALUE_NUMBER_INT -> FieldType.LONG;
          case VALUE_NUMBER_FLOAT -> FieldType.FLOAT;
          case VALUE_TRUE, VALUE_FALSE -> FieldType.BOOLEAN;
          default -> FieldType.TEXT;
        };
    return new FieldMapping(0, path, type, FieldOptions.DEFAULTS, null);
  }

  private static KavraException createError(String path, String cause) {
    return ErrorType.MAPPER_PARSING.createException("cannot map [%s], because %s", path, cause);
  }
}
