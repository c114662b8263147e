package com.kavra.search.acceptance.differential;

import com.kavra.search.model.codec.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * An index, the writes that fill it, and the requests that read it.
 *
 * @param writes each is an array with the one or two lines of a bulk action
 * @param reads each has a {@code path} below the index and a {@code body}
 */
record Scenario(JsonNode definition, List<JsonNode> writes, List<JsonNode> reads) {
  private static final int WRITE_COUNT = 70;
  private static final int ID_COUNT = 40;

  static Scenario generate(long seed, String readRule, int readCount) throws IOException {
    RequestGrammar grammar = new RequestGrammar(seed);
    JsonNode definition = grammar.generateJson("index");
    List<JsonNode> writes = new ArrayList<>();
    for (int id : new Random(seed).ints(WRITE_COUNT, 0, ID_COUNT).toArray()) {
      writes.add(
          Json.MAPPER.readTree(grammar.generateJson("write").toString().replace("$ID", "" + id)));
    }
    return new Scenario(
        definition,
        writes,
        Stream.generate(() -> grammar.generateJson(readRule)).limit(readCount).toList());
  }
}
