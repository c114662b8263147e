package com.kavra.search.model.document;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.collect.Maps;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.mapping.DynamicMode;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.FieldType;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.mapping.MappingBuilder;
import com.kavra.search.model.mapping.ObjectMapping;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;

/** Validates a JSON document against a mapping, and extracts the values of its mapped fields. */
public final class DocumentParser {
  /** Lucene's limit on the length of a term. */
  private static final int MAX_KEYWORD_BYTES = 32_766;

  private static final int MAX_PREVIEW_CHARS = 100;

  private final Mapping mapping;
  private final JsonParser parser;
  private final boolean isLenient;

  /** Null if the caller needs to know only whether the mapping lacks a field. */
  private final @Nullable InferenceContext inference;

  private final List<FieldValue> values = new ArrayList<>();

  /** The paths of the inferred fields, and whether each has a value with a fraction. */
  private final Map<String, Boolean> inferredPaths = new HashMap<>();

  private @Nullable MappingBuilder dynamicUpdate;
  private boolean hasOnlyMappedScalars = true;
  private int startOffset;

  private DocumentParser(
      Mapping mapping, JsonParser parser, boolean isLenient, @Nullable InferenceContext inference) {
    this.inference = inference;
    this.isLenient = isLenient;
    this.mapping = mapping;
    this.parser = parser;
  }

  /**
   * Parses a document or a patch, or throws a 400 that names the field and value at fault. The
   * dynamic update has only the first unmapped field; {@link InferenceContext} infers them all.
   */
  public static ParsedDocument parse(Mapping mapping, byte[] json) {
    return parse(mapping, json, null);
  }

  static ParsedDocument parse(Mapping mapping, byte[] json, @Nullable InferenceContext inference) {
    return readJson(
        json, parser -> new DocumentParser(mapping, parser, false, inference).parseRoot(json));
  }

  /** Returns the unmapped fields in which {@code json} has a number with a fraction. */
  static Set<String> listFractionalPaths(Mapping mapping, byte[] json, InferenceContext inference) {
    return readJson(
        json,
        parser -> {
          DocumentParser documentParser = new DocumentParser(mapping, parser, false, inference);
          documentParser.parseRoot(json);
          return Maps.filterValues(documentParser.inferredPaths, Boolean::booleanValue).keySet();
        });
  }

  /**
   * Parses a document that was valid under an earlier mapping. A value that is unmapped, or does
   * not fit a field that was added since, stays in the source only.
   */
  public static ParsedDocument parseStored(Mapping mapping, byte[] json) {
    return readJson(
        json, parser -> new DocumentParser(mapping, parser, true, null).parseRoot(json));
  }

  private static <T> T readJson(byte[] json, Function<JsonParser, T> reader) {
    try (JsonParser parser = Json.REQUEST_FACTORY.createParser(ObjectReadContext.empty(), json)) {
      return reader.apply(parser);
    } catch (JacksonException e) {
      throw new KavraException(
          ErrorType.MAPPER_PARSING, "failed to parse: " + e.getOriginalMessage(), e);
    }
  }

  private ParsedDocument parseRoot(byte[] json) {
    if (parser.nextToken() != JsonToken.START_OBJECT || getTokenOffset() < 0) {
      throw ErrorType.MAPPER_PARSING.createException("a document must be a JSON object in UTF-8");
    }
    startOffset = getTokenOffset();
    parseMembers("", /* hasPlainPath= */ true);
    int endOffset = getTokenOffset() + 1;
    if (parser.nextToken() != null) {
      throw ErrorType.MAPPER_PARSING.createException("unexpected content after the document");
    }
    boolean isTrimmed = startOffset == 0 && endOffset == json.length;
    return new ParsedDocument(
        isTrimmed ? json : Arrays.copyOfRange(json, startOffset, endOffset),
        values,
        hasOnlyMappedScalars,
        dynamicUpdate == null ? null : dynamicUpdate.build());
  }

  private void parseMembers(String objectPath, boolean hasPlainPath) {
    String name = parser.nextName();
    hasOnlyMappedScalars &= name != null;
    for (; name != null; name = parser.nextName()) {
      String path = ObjectMapping.joinPath(objectPath, ObjectMapping.trimName(name));
      parseOrSkipValue(path, parser.nextToken(), hasPlainPath && name.indexOf('.') < 0);
    }
  }

  private void parseOrSkipValue(String path, JsonToken token, boolean hasPlainPath) {
    try {
      parseValue(path, token, hasPlainPath);
    } catch (KavraException e) {
      if (!isLenient) {
        throw e;
      }
      parser.skipChildren();
    }
  }

  private void parseValue(String path, JsonToken token, boolean hasPlainPath) {
    List<FieldMapping> fields = mapping.findFieldsAt(path);
    if (fields.isEmpty() && !isContentMapped(path)) {
      hasOnlyMappedScalars = false;
      parser.skipChildren();
    } else if (token == JsonToken.START_ARRAY) {
      hasOnlyMappedScalars = false;
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        parseOrSkipValue(path, parser.currentToken(), /* hasPlainPath= */ false);
      }
    } else if (token == JsonToken.VALUE_NULL) {
      hasOnlyMappedScalars = false;
    } else if (token == JsonToken.START_OBJECT) {
      if (!fields.isEmpty()) {
        throw createValueError(fields.getFirst(), "{...}", "expected a value, got an object");
      }
      if (mapping.findObject(path) == null) {
        getDynamicUpdate().addObject(ObjectMapping.create(path));
        checkFieldLimit();
      }
      parseMembers(path, hasPlainPath);
    } else if (fields.isEmpty()) {
      hasOnlyMappedScalars = false;
      inferScalar(path, token);
    } else {
      addScalar(fields, hasPlainPath);
    }
  }

  /** Returns whether {@code path}, which is not a field, holds or will hold mapped fields. */
  private boolean isContentMapped(String path) {
    ObjectMapping object = path.isEmpty() ? null : mapping.findObject(path);
    if (object != null) {
      return object.enabled();
    }
    if (path.isEmpty() || path.charAt(0) == '_') {
      MappingBuilder.validatePath(path);
    }
    DynamicMode mode = mapping.getDynamicMode(path);
    if (mode == DynamicMode.STRICT) {
      throw ErrorType.STRICT_DYNAMIC_MAPPING.createException(
          "mapping set to strict, dynamic introduction of [%s] is not allowed", path);
    }
    return mode == DynamicMode.TRUE && (inference != null || dynamicUpdate == null);
  }

  /** Adds a field to the dynamic update, unless an earlier value has added it. */
  private void inferScalar(String path, JsonToken token) {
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
    String text = parser.getString();
    if (!inferredPaths.containsKey(path)) {
      boolean hasFractions = inference != null && inference.hasFractions(path);
      DynamicMapper.inferFields(path, token, text, hasFractions)
          .forEach(getDynamicUpdate()::addField);
      checkFieldLimit();
    }
    inferredPaths.merge(path, token == JsonToken.VALUE_NUMBER_FLOAT, Boolean::logicalOr);
  }

  private void checkFieldLimit() {
    if (inference != null) {
      getDynamicUpdate().checkFieldLimit(inference.getFieldLimit());
    }
  }

  private void addScalar(List<FieldMapping> fields, boolean hasPlainPath) {
    String text = parser.getString();
    int offset = getTokenOffset();
    int length =
        parser.currentToken() == JsonToken.VALUE_STRING
            ? (int) parser.currentLocation().getByteOffset() - offset
            : text.length();
    for (FieldMapping field : fields) {
      if (isIgnored(field, text)) {
        hasOnlyMappedScalars = false;
        continue;
      }
      if (field.type() == FieldType.KEYWORD) {
        checkKeywordLength(field, text);
      }
      long number = field.type().isNumeric() ? encodeNumber(field, text) : 0;
      values.add(new FieldValue(field, text, number, offset - startOffset, length, hasPlainPath));
    }
  }

  private static boolean isIgnored(FieldMapping field, String text) {
    return switch (field.type()) {
      case TEXT, BOOLEAN, DATE -> false;
      case KEYWORD -> {
        Integer ignoreAbove = field.options().ignoreAbove();
        yield ignoreAbove != null && text.length() > ignoreAbove;
      }
      default -> text.isEmpty();
    };
  }

  private static void checkKeywordLength(FieldMapping field, String text) {
    if (text.length() > MAX_KEYWORD_BYTES / 3 && text.getBytes(UTF_8).length > MAX_KEYWORD_BYTES) {
      throw createValueError(field, text, "expected at most " + MAX_KEYWORD_BYTES + " bytes");
    }
  }

  private static long encodeNumber(FieldMapping field, String text) {
    try {
      return field.encodeValue(text);
    } catch (IllegalArgumentException e) {
      throw createValueError(field, text, String.valueOf(e.getMessage()));
    }
  }

  private static KavraException createValueError(FieldMapping field, String text, String cause) {
    return ErrorType.MAPPER_PARSING.createException(
        "failed to parse field [%s] of type [%s] with value [%s]: %s",
        field.name(), field.type(), Ascii.truncate(text, MAX_PREVIEW_CHARS, "..."), cause);
  }

  private MappingBuilder getDynamicUpdate() {
    if (dynamicUpdate == null) {
      dynamicUpdate = new MappingBuilder(Mapping.EMPTY);
    }
    return dynamicUpdate;
  }

  private int getTokenOffset() {
    return (int) parser.currentTokenLocation().getByteOffset();
  }
}
