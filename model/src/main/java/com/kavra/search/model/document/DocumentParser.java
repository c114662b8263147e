package com.kavra.search.model.document;

import static java.util.stream.Collectors.toUnmodifiableSet;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.mapping.ObjectMapping;
import com.kavra.search.model.vector.VectorSpace;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.json.JsonFactory;

/** Validates a JSON document against a mapping, and extracts the values of its mapped fields. */
public final class DocumentParser {
  /** The most nested elements in one document, over all levels. */
  public static final int MAX_ELEMENT_COUNT = 100_000;

  /** The size of the largest document. */
  public static final int MAX_DOCUMENT_BYTES = 15 << 20;

  private final Mapping mapping;
  private final JsonParser parser;
  private final boolean isLenient;

  private final FeatureVersion version;
  private final UnmappedMemberHandler dynamicUpdate;

  private final ValueCollector values;

  private int startOffset;

  private DocumentParser(
      Mapping mapping,
      JsonParser parser,
      boolean isLenient,
      FeatureVersion version,
      UnmappedMemberHandler dynamicUpdate) {
    this.dynamicUpdate = dynamicUpdate;
    this.values = new ValueCollector(mapping, isLenient, version);
    this.version = version;
    this.isLenient = isLenient;
    this.mapping = mapping;
    this.parser = parser;
  }

  /**
   * Parses a document or a patch, or throws a 400 that names the field and value at fault. The
   * dynamic update has only the first unmapped field; {@link InferenceContext} infers them all.
   */
  public static ParsedDocument parse(Mapping mapping, byte[] json) {
    return parseLogged(mapping, json, FeatureVersion.LATEST);
  }

  /** Like {@link #parse(Mapping, byte[])}, by the rules of a log entry of {@code version}. */
  public static ParsedDocument parseLogged(Mapping mapping, byte[] json, FeatureVersion version) {
    ParsedDocument flat =
        version == FeatureVersion.V1 ? null : FlatDocumentScanner.tryParse(mapping, json, version);
    return flat != null
        ? flat
        : parseWithoutInference(mapping, json, /* isLenient= */ false, version);
  }

  static ParsedDocument parse(Mapping mapping, byte[] json, @Nullable InferenceContext inference) {
    return readJson(
        json,
        parser ->
            new DocumentParser(
                    mapping,
                    parser,
                    false,
                    inference == null ? FeatureVersion.LATEST : inference.getVersion(),
                    new DynamicUpdateBuilder(mapping, inference))
                .parseRoot(json));
  }

  /** Returns the unmapped fields in which {@code json} has a number with a fraction. */
  static Set<String> listFractionalPaths(Mapping mapping, byte[] json, InferenceContext inference) {
    DynamicUpdateBuilder update = new DynamicUpdateBuilder(mapping, inference);
    readJson(
        json,
        parser ->
            new DocumentParser(mapping, parser, false, inference.getVersion(), update)
                .parseRoot(json));
    return update.getFractionalPaths();
  }

  /**
   * Parses a document that was valid under an earlier mapping. A value that is unmapped, or does
   * not fit a field that was added since, stays in the source only. So do values past the limit on
   * their number, and the result names their fields.
   */
  public static ParsedDocument parseStored(Mapping mapping, byte[] json) {
    return parseStored(mapping, json, FeatureVersion.LATEST);
  }

  /** Like {@link #parseStored(Mapping, byte[])}, by the rules of a log entry of {@code version}. */
  public static ParsedDocument parseStored(Mapping mapping, byte[] json, FeatureVersion version) {
    return parseWithoutInference(mapping, json, /* isLenient= */ true, version);
  }

  /**
   * Like {@link #parseStored(Mapping, byte[], FeatureVersion)}, but never throws, because the
   * target of a move cannot refuse a document. Only callers for which an exception has never been
   * the outcome of a logged write may use it.
   */
  public static ParsedDocument parseAccepted(Mapping mapping, byte[] json, FeatureVersion version) {
    try {
      return parseStored(mapping, json, version);
    } catch (RuntimeException _) {
      // The document is past the limit of tokens, or needs fields that contradict each other.
    }
    try {
      return parseMappedMembers(mapping, json, _ -> true, version);
    } catch (RuntimeException _) {
      return new ParsedDocument(
          json,
          List.of(),
          /* hasOnlyMappedScalars= */ false,
          null,
          mapping.getFields().stream().map(FieldMapping::ordinal).collect(toUnmodifiableSet()),
          0,
          /* hasCopyOfIgnoredValue= */ false);
    }
  }

  /**
   * Returns the values of {@link #parseAccepted}. Each is kept only if {@code selector} accepts its
   * field.
   */
  public static List<FieldValue> parseStoredFields(
      Mapping mapping, byte[] json, Predicate<FieldMapping> selector, FeatureVersion version) {
    return parseMappedMembers(mapping, json, selector, version).values();
  }

  /** Like {@link #parseStoredFields}, with the rest of the document. */
  public static ParsedDocument parseMappedMembers(
      Mapping mapping, byte[] json, Predicate<FieldMapping> selector, FeatureVersion version) {
    return readStoredJson(
        json,
        parser -> {
          DocumentParser document =
              new DocumentParser(
                  mapping,
                  parser,
                  /* isLenient= */ true,
                  version,
                  new UnmappedMemberSkipper(mapping));
          document.values.selectFields(selector);
          document.values.recordOtherMember();
          return document.parseRoot(json);
        });
  }

  private static ParsedDocument parseWithoutInference(
      Mapping mapping, byte[] json, boolean isLenient, FeatureVersion version) {
    UnmappedMemberHandler handler =
        version == FeatureVersion.V1
            ? new Version1MemberValidator(mapping)
            : new DynamicUpdateBuilder(mapping, null, version);
    return readJson(
        json,
        parser -> new DocumentParser(mapping, parser, isLenient, version, handler).parseRoot(json));
  }

  static <T> T readJson(byte[] json, Function<JsonParser, T> reader) {
    return readJson(Json.REQUEST_FACTORY, json, reader);
  }

  /** Has no limit on tokens, which an update in place before version 5 can have exceeded. */
  static <T> T readStoredJson(byte[] json, Function<JsonParser, T> reader) {
    return readJson(Json.MAPPER.tokenStreamFactory(), json, reader);
  }

  /** Returns whether the valid {@code json} has more tokens than a new document may have. */
  public static boolean exceedsTokenLimit(byte[] json) {
    try (JsonParser parser = Json.REQUEST_FACTORY.createParser(ObjectReadContext.empty(), json)) {
      parser.nextToken();
      parser.skipChildren();
      return false;
    } catch (StreamConstraintsException _) {
      return true;
    }
  }

  private static <T> T readJson(JsonFactory factory, byte[] json, Function<JsonParser, T> reader) {
    try (JsonParser parser = factory.createParser(ObjectReadContext.empty(), json)) {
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
    values.getFieldChanges().forEach(dynamicUpdate::changeField);
    boolean isTrimmed = startOffset == 0 && endOffset == json.length;
    return values.createDocument(
        isTrimmed ? json : Arrays.copyOfRange(json, startOffset, endOffset), dynamicUpdate.build());
  }

  private void parseMembers(String objectPath, boolean hasPlainPath) {
    String name = parser.nextName();
    if (name == null) {
      values.recordOtherMember();
    }
    for (; name != null; name = parser.nextName()) {
      String path =
          ObjectMapping.joinPath(
              objectPath, version == FeatureVersion.V1 ? name : ObjectMapping.trimName(name));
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
      if (version.isAtLeast(FeatureVersion.V3)) {
        values.recordOtherMember();
      }
      parser.skipChildren();
    }
  }

  private void parseValue(String path, JsonToken token, boolean hasPlainPath) {
    List<FieldMapping> fields = mapping.findFieldsAt(path);
    int valueCount = values.getValueCount();
    if (fields.isEmpty() && !dynamicUpdate.isContentMapped(path)) {
      values.recordOtherMember();
      parser.skipChildren();
    } else if (token.isStructStart() && !fields.isEmpty() && fields.getFirst().hasVectors()) {
      parseVector(fields.getFirst());
    } else if (token.isStructStart()
        && !fields.isEmpty()
        && fields.getFirst().getHandler().hasStructuredValues()) {
      parseStructuredValues(path, fields, hasPlainPath);
    } else if (token == JsonToken.START_ARRAY) {
      values.recordOtherMember();
      if (fields.isEmpty() && dynamicUpdate.tryAddArrayField(path)) {
        parser.skipChildren();
        return;
      }
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        parseOrSkipValue(path, parser.currentToken(), /* hasPlainPath= */ false);
      }
    } else if (token == JsonToken.VALUE_NULL) {
      values.recordOtherMember();
      addNullValues(fields);
      copyValue(fields, /* isIgnored= */ values.getValueCount() == valueCount);
    } else if (token == JsonToken.START_OBJECT) {
      if (!fields.isEmpty()) {
        values.addMalformedObject(fields);
        parser.skipChildren();
      } else if (mapping.getLevels().isNested(path)) {
        values.recordOtherMember();
        values.getElements().enterElement(path);
        parseMembers(path, /* hasPlainPath= */ false);
        values.getElements().leaveElement();
      } else if (dynamicUpdate.enterObject(path)) {
        parseMembers(path, hasPlainPath);
      } else {
        values.recordOtherMember();
        parser.skipChildren();
      }
    } else if (fields.isEmpty()) {
      values.recordOtherMember();
      dynamicUpdate.addField(path, token, parser.getString());
    } else {
      addScalar(fields, hasPlainPath);
      copyValue(fields, /* isIgnored= */ values.getValueCount() == valueCount);
    }
  }

  /**
   * Parses an object or an array that is one value, such as a point, or else an array of values.
   */
  private void parseStructuredValues(String path, List<FieldMapping> fields, boolean hasPlainPath) {
    int offset = getTokenOffset();
    int depth = parser.streamReadContext().getNestingDepth();
    boolean isArray = parser.currentToken() == JsonToken.START_ARRAY;
    if (isArray && !parser.nextToken().isNumeric()) {
      values.recordOtherMember();
      for (; parser.currentToken() != JsonToken.END_ARRAY; parser.nextToken()) {
        parseOrSkipValue(path, parser.currentToken(), /* hasPlainPath= */ false);
      }
      return;
    }
    String text;
    try {
      text = fields.getFirst().getHandler().readStructuredValue(parser, isArray);
    } catch (IllegalArgumentException e) {
      skipToDepth(depth - 1);
      values.addMalformedStructure(fields.getFirst(), String.valueOf(e.getMessage()));
      return;
    }
    values.addScalar(
        fields,
        new ValueCollector.Literal(
            text, /* isQuoted= */ true, offset - startOffset, getTokenOffset() + 1 - offset),
        hasPlainPath);
  }

  private void parseVector(FieldMapping field) {
    if (!values.isSelected(field)) {
      parser.skipChildren();
      return;
    }
    int offset = getTokenOffset();
    int depth = parser.streamReadContext().getNestingDepth();
    try {
      float[] vector = VectorSpace.readValues(parser, field.getVectorSpace().dimension());
      field.getVectorSpace().checkVector(vector);
      values.addVector(field, vector, offset - startOffset, getTokenOffset() + 1 - offset);
    } catch (IllegalArgumentException e) {
      skipToDepth(depth - 1);
      values.addMalformedStructure(field, String.valueOf(e.getMessage()));
    }
  }

  private void skipToDepth(int depth) {
    while (parser.streamReadContext().getNestingDepth() > depth) {
      parser.nextToken();
    }
  }

  /** Adds the current scalar to the {@code copy_to} targets of the first of {@code fields}. */
  private void copyValue(List<FieldMapping> fields, boolean isIgnored) {
    int valueCount = values.getValueCount();
    List<String> targets =
        fields.isEmpty() ? List.of() : fields.getFirst().options().getCopyTargets();
    for (int i = 0; i < targets.size(); i++) {
      values.recordOtherMember();
      List<FieldMapping> targetFields = mapping.findFieldsAt(targets.get(i));
      if (parser.currentToken() == JsonToken.VALUE_NULL) {
        addNullValues(targetFields);
      } else if (!targetFields.isEmpty()) {
        addScalar(targetFields, /* hasPlainPath= */ false);
      } else if (!values.skipsInvalidValues() && dynamicUpdate.isContentMapped(targets.get(i))) {
        dynamicUpdate.addField(targets.get(i), parser.currentToken(), parser.getString());
      }
    }
    if (isIgnored && values.getValueCount() > valueCount) {
      values.recordCopyOfIgnoredValue();
    }
  }

  private void addNullValues(List<FieldMapping> fields) {
    values.addNullValues(fields, getTokenOffset() - startOffset);
  }

  private void addScalar(List<FieldMapping> fields, boolean hasPlainPath) {
    String text = parser.getString();
    boolean isQuoted = parser.currentToken() == JsonToken.VALUE_STRING;
    int offset = getTokenOffset();
    int length = isQuoted ? (int) parser.currentLocation().getByteOffset() - offset : text.length();
    values.addScalar(
        fields,
        new ValueCollector.Literal(text, isQuoted, offset - startOffset, length),
        hasPlainPath);
  }

  private int getTokenOffset() {
    return (int) parser.currentTokenLocation().getByteOffset();
  }
}
