package com.kavra.search.cli.importer;

import com.kavra.search.cli.client.CommandException;
import com.kavra.search.model.codec.Json;
import java.io.IOException;
import java.util.function.LongConsumer;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.node.ObjectNode;

/** Reads a sequence of JSON objects, or of arrays of them, keeping every digit of each number. */
final class JsonRowReader {
  private static final ObjectReader READER =
      Json.MAPPER
          .readerFor(JsonNode.class)
          .with(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .without(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES);

  private JsonRowReader() {}

  static void readRows(Input input, LongConsumer progress, RowSink sink) throws IOException {
    try (JsonParser parser = READER.createParser(input.openReader(progress))) {
      try {
        while (parser.nextToken() != null) {
          if (!parser.isExpectedStartArrayToken()) {
            readRow(input, parser, sink);
            continue;
          }
          while (parser.nextToken() != JsonToken.END_ARRAY) {
            readRow(input, parser, sink);
          }
        }
      } catch (JacksonIOException e) {
        throw e.getCause();
      } catch (JacksonException e) {
        String location = Row.formatLocation(input.name(), parser.currentLocation().getLineNr());
        throw new CommandException(location + ": invalid JSON: " + e.getOriginalMessage(), e);
      }
    }
  }

  private static void readRow(Input input, JsonParser parser, RowSink sink) {
    int lineNumber = parser.currentTokenLocation().getLineNr();
    JsonNode value = READER.readValue(parser);
    if (value instanceof ObjectNode document) {
      sink.acceptRow(new Row(input.name(), lineNumber, document));
    } else {
      sink.rejectRow(Row.formatLocation(input.name(), lineNumber), "expected a JSON object");
    }
  }
}
