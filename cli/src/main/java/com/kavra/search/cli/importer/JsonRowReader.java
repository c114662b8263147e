package com.kavra.search.cli.importer;

import com.kavra.search.cli.error.CommandException;
import com.kavra.search.model.codec.Json;
import java.io.IOException;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import java.util.function.ObjLongConsumer;
import java.util.regex.Pattern;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Reads a sequence of JSON objects, or of arrays of them, keeping every digit of each number. It
 * reads the input twice: to observe its values, then to convert the rows.
 */
final class JsonRowReader {

  private static final Set<String> BULK_ACTIONS = Set.of("index", "create", "update", "delete");

  /** The end of a Jackson message that tells a programmer which parser feature to enable. */
  private static final Pattern FEATURE_HINT =
      Pattern.compile("(: enable `| \\(not recognized as one since).*");

  private final Input input;
  private final RowSink sink;
  private long valueCount;

  private JsonRowReader(Input input, RowSink sink) {
    this.input = input;
    this.sink = sink;
  }

  /** Makes the first pass over {@code input}. */
  static RowReader scanInput(
      Input input,
      ImportOptions options,
      BiConsumer<String, JsonNode> valueObserver,
      RowSink sink) {
    JsonRowReader reader = new JsonRowReader(input, sink);
    try {
      reader.forEachValue(
          _ -> {}, (value, _) -> reader.observeValue(value, options, valueObserver));
    } catch (CommandException | IOException _) {
      // The second pass stores the rows before this error, and then reports it.
    }
    return progress -> reader.forEachValue(progress, reader::convertValue);
  }

  private void observeValue(
      JsonNode value, ImportOptions options, BiConsumer<String, JsonNode> valueObserver) {
    valueCount++;
    String idField = options.idField();
    String versionField = options.versionField();
    if (value instanceof ObjectNode document
        && (idField == null || Row.isValidId(document.path(idField)))
        && (versionField == null || Row.parseVersion(document.get(versionField)) != null)) {
      ScalarVisitor.visitDocument(
          document,
          (path, scalar) -> {
            valueObserver.accept(path, scalar);
            return scalar;
          });
    }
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
    try (JsonParser parser = Json.MAPPER.createParser(input.openReader(progress))) {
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
    action.accept(readTree(parser), lineNumber);
  }

  private static JsonNode readTree(JsonParser parser) {
    JsonNodeFactory nodes = Json.MAPPER.getNodeFactory();
    return switch (parser.currentToken()) {
      case START_OBJECT -> {
        ObjectNode object = nodes.objectNode();
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
          parser.nextToken();
          object.set(name, readTree(parser));
        }
        yield object;
      }
      case START_ARRAY -> {
        ArrayNode array = nodes.arrayNode();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          array.add(readTree(parser));
        }
        yield array;
      }
      case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> Scalar.createNumberNode(parser.getString());
      case VALUE_STRING -> nodes.stringNode(parser.getString());
      case VALUE_NULL -> nodes.nullNode();
      default -> nodes.booleanNode(parser.getBooleanValue());
    };
  }
}
