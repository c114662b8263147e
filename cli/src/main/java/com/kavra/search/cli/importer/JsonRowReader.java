package com.kavra.search.cli.importer;

import com.kavra.search.cli.error.CommandException;
import com.kavra.search.model.codec.Json;
import java.io.IOException;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.ObjLongConsumer;
import java.util.regex.Pattern;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.node.ObjectNode;

/**
 * Reads a sequence of JSON objects, or of arrays of them, keeping every digit of each number. It
 * reads the input twice: to find its {@link FractionFields}, then to convert the rows.
 */
final class JsonRowReader {
  private static final ObjectReader READER =
      Json.MAPPER
          .readerFor(JsonNode.class)
          .with(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .without(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES);

  private static final Set<String> BULK_ACTIONS = Set.of("index", "create", "update", "delete");

  /** The end of a Jackson message that tells a programmer which parser feature to enable. */
  private static final Pattern FEATURE_HINT =
      Pattern.compile("(: enable `| \\(not recognized as one since).*");

  private final Input input;
  private final IndexMapping mapping;
  private final RowSink sink;
  private final FractionFields fractionFields = new FractionFields();
  private final StringFields stringFields = new StringFields();
  private long valueCount;

  JsonRowReader(Input input, IndexMapping mapping, RowSink sink) {
    this.input = input;
    this.mapping = mapping;
    this.sink = sink;
  }

  void readRows(LongConsumer progress) throws IOException {
    try {
      forEachValue(_ -> {}, this::observeValue);
    } catch (CommandException | IOException _) {
      // The second pass stores the rows before this error, and then reports it.
    }
    fractionFields.applyMapping(mapping, input.name(), sink);
    stringFields.mapMixedFields(mapping, input.name(), sink);
    forEachValue(progress, this::convertValue);
  }

  private void observeValue(JsonNode value, long lineNumber) {
    valueCount++;
    if (value instanceof ObjectNode document) {
      ScalarVisitor.visitDocument(document, this::observeScalar);
    }
  }

  private JsonNode observeScalar(String path, JsonNode scalar) {
    if (scalar.isString()) {
      stringFields.observeString(path, scalar.stringValue());
    } else if (scalar.isFloatingPointNumber()) {
      fractionFields.observeFraction(path);
    }
    return scalar;
  }

  private void convertValue(JsonNode value, long lineNumber) {
    String location = Row.formatLocation(input.name(), lineNumber);
    if (!(value instanceof ObjectNode document)) {
      sink.rejectRow(location, "expected a JSON object");
      return;
    }
    if (isBulkAction(document)) {
      throw new CommandException(
          "%s: %s is an action of the bulk API; post this file to /_bulk with curl --data-binary"
              .formatted(location, document));
    }
    if (valueCount == 1) {
      recordWrappedRows(document);
    }
    fractionFields.convertDocument(document);
    sink.acceptRow(new Row(input.name(), lineNumber, document));
  }

  private static boolean isBulkAction(ObjectNode document) {
    return document.size() == 1
        && BULK_ACTIONS.stream()
            .map(document::path)
            .anyMatch(
                metadata ->
                    metadata.isObject()
                        && (metadata.isEmpty() || metadata.has("_id") || metadata.has("_index")));
  }

  /** An API response usually has its rows in one member, as in {@code {"products": [...]}}. */
  private void recordWrappedRows(ObjectNode document) {
    document.forEachEntry(
        (name, member) -> {
          if (member.isArray() && member.size() > 1 && member.get(0).isObject()) {
            sink.printNote(
                "%s is one object, and so one row; to import the %d objects in [%s], extract them first, as with jq '.%s'"
                    .formatted(input.name(), member.size(), name, name));
          }
        });
  }

  /** Passes each value, or each element of a value that is an array, with its line number. */
  private void forEachValue(LongConsumer progress, ObjLongConsumer<JsonNode> action)
      throws IOException {
    try (JsonParser parser = READER.createParser(input.openReader(progress))) {
      try {
        while (parser.nextToken() != null) {
          if (!parser.isExpectedStartArrayToken()) {
            readValue(parser, action);
            continue;
          }
          while (parser.nextToken() != JsonToken.END_ARRAY) {
            readValue(parser, action);
          }
        }
      } catch (JacksonIOException e) {
        throw e.getCause();
      } catch (JacksonException e) {
        String location = Row.formatLocation(input.name(), parser.currentLocation().getLineNr());
        String reason = FEATURE_HINT.matcher(e.getOriginalMessage()).replaceFirst("");
        throw new CommandException(location + ": invalid JSON: " + reason, e);
      }
    }
  }

  private static void readValue(JsonParser parser, ObjLongConsumer<JsonNode> action) {
    int lineNumber = parser.currentTokenLocation().getLineNr();
    action.accept(READER.readValue(parser), lineNumber);
  }
}
