package com.kavra.search.acceptance.differential;

import static com.kavra.search.acceptance.differential.ComparedSystems.REFUSED;

import com.kavra.search.client.RestClient;
import com.kavra.search.client.RestResponse;
import com.kavra.search.model.codec.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Compares the documents that generated update scripts give, with every listed member. */
@Tag("long")
final class ScriptComparisonIT {
  private static final String SOURCE =
      """
      {"count": 7, "big": 5000000000, "price": 19.5, "sold": true, "title": " Oak Table ", "none": null,
       "tags": ["oak", "red", "oak"], "sizes": [1, 2, 3], "details": {"width": 80, "color": "red"}}""";

  /** {@code StrictMath} can differ in the last digit. */
  private static final Comparator<JsonNode> VALUE_COMPARATOR =
      (left, right) ->
          left.equals(right)
                  || (left.isDouble()
                      && right.isDouble()
                      && Math.abs(left.asDouble() - right.asDouble())
                          <= 2 * Math.ulp(left.asDouble()))
              ? 0
              : 1;

  @Test
  void updateScriptsGiveTheSameDocuments(@TempDir Path directory) throws IOException {
    try (ComparedSystems systems = ComparedSystems.start(directory)) {
      systems.createIndex(
          "compared-scripts",
          "{'settings': {'number_of_replicas': 0}, 'mappings': {'dynamic': false}}");
      RequestGrammar grammar = new RequestGrammar(systems.random.nextLong());
      int scriptCount = Integer.getInteger("reads", 4000);
      for (int id = 0; id < scriptCount; id++) {
        String script = grammar.generateJson("update_script").asString();
        Object actual = runScript(systems.kavra, id, script);
        Object expected = runScript(systems.openSearch, id, script);
        boolean isEqual =
            actual instanceof JsonNode left
                && expected instanceof JsonNode right
                && left.equals(VALUE_COMPARATOR, right);
        // OpenSearch stores NaN and the infinities as strings.
        if (!actual.equals(REFUSED) || !expected.toString().matches(".*(NaN|Infinity)\".*")) {
          systems.recordOutcomes(script, isEqual ? expected : actual, expected);
        }
      }
      systems.assertNoDifference(scriptCount / 2);
    }
  }

  /** Returns the members that {@code script} has changed. */
  private static Object runScript(RestClient client, int id, String script) {
    JsonNode source = Json.MAPPER.readTree(SOURCE);
    ObjectNode body =
        Json.MAPPER.createObjectNode().put("scripted_upsert", true).put("_source", true);
    body.set("upsert", source);
    body.putObject("script").put("source", script).set("params", source);
    RestResponse response = client.post("/compared-scripts/_update/" + id, body.toString());
    if (response.status() == 400) {
      return REFUSED;
    }
    ObjectNode result = (ObjectNode) response.requireSuccess().at("/get/_source");
    source.forEachEntry(
        (name, value) -> {
          if (!result.has(name)) {
            result.put(name, "(removed)");
          } else if (result.get(name).equals(value)) {
            result.remove(name);
          }
        });
    return result;
  }
}
