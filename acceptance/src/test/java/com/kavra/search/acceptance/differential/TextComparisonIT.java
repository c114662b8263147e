package com.kavra.search.acceptance.differential;

import static com.kavra.search.acceptance.differential.ComparedSystems.REFUSED;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.client.RestClient;
import com.kavra.search.client.RestResponse;
import com.kavra.search.model.codec.Json;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Compares {@code more_like_this} and {@code search_as_you_type} over several fields. */
@Tag("long")
final class TextComparisonIT {
  private static final String DEFINITION =
      """
      {'settings': {'number_of_replicas': 0}, 'mappings': {'properties': {
        'name': {'type': 'search_as_you_type'}, 'maker': {'type': 'search_as_you_type', 'max_shingle_size': 2},
        'title': {'type': 'text'}, 'body': {'type': 'text', 'analyzer': 'english'}, 'tag': {'type': 'keyword'}}}}""";

  @ParameterizedTest
  @CsvSource({"similar_query, true", "typed_query, true", "typed_phrase_query, false"})
  void queriesHaveTheSameHits(String rule, boolean comparesScores, @TempDir Path directory)
      throws IOException {
    try (ComparedSystems systems = ComparedSystems.start(directory)) {
      systems.createIndex("compared-texts", DEFINITION);
      RequestGrammar grammar = new RequestGrammar(systems.random.nextLong());
      StringBuilder bulk = new StringBuilder();
      for (int id = 0; id < 60; id++) {
        bulk.append(
            "{'index': {'_id': '%d'}}\n%s\n".formatted(id, grammar.generateJson("product")));
      }
      systems.postToBoth("/compared-texts/_bulk?refresh", bulk.toString());
      int queryCount = Integer.getInteger("reads", 1000);
      int nonEmptyCount = 0;
      for (int i = 0; i < queryCount; i++) {
        JsonNode query = grammar.generateJson(rule);
        Object actual = search(systems.kavra, query, comparesScores);
        Object expected = search(systems.openSearch, query, comparesScores);
        if (actual instanceof JsonNode hits && expected instanceof JsonNode expectedHits) {
          nonEmptyCount += expectedHits.isEmpty() ? 0 : 1;
          systems.recordOutcomes(
              query.toString(),
              ResponseComparator.findDifference(hits, expectedHits)
                  .map(Object::toString)
                  .orElse("equal hits"),
              "equal hits");
        } else {
          systems.recordOutcomes(query.toString(), actual, expected);
        }
      }
      systems.assertNoDifference(queryCount * 3 / 4);
      assertThat(nonEmptyCount).isGreaterThan(queryCount / 4);
    }
  }

  /** Returns the hits by id. */
  private static Object search(RestClient client, JsonNode query, boolean includesScores) {
    RestResponse response =
        client.post("/compared-texts/_search", "{\"size\": 100, \"query\": " + query + "}");
    if (response.status() == 400) {
      return REFUSED;
    }
    ObjectNode hitsById = Json.MAPPER.createObjectNode();
    for (JsonNode hit : response.requireSuccess().at("/hits/hits")) {
      hitsById
          .putObject(hit.get("_id").asString())
          .put("_score", includesScores ? hit.get("_score").asDouble() : 0);
    }
    return hitsById;
  }
}
