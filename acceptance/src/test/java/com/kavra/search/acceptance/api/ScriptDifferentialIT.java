package com.kavra.search.acceptance.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.client.RestClient;
import com.kavra.search.model.codec.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Compares the status, result and stored document of generated scripts with OpenSearch's. */
@Tag("long")
final class ScriptDifferentialIT {
  private static final String INDEX_PATH = "/generated-scripts";
  private static final int BATCH_SIZE = 100;

  /**
   * OpenSearch fails to compile these valid scripts, the first because it emits invalid bytecode.
   */
  private static final Pattern OPENSEARCH_LIMITATIONS =
      Pattern.compile("Bad type on operand stack|Elvis operator cannot return primitives");

  @Test
  void generatedScriptsGiveTheResultsOfOpenSearch(@TempDir Path directory) throws IOException {
    RestClient openSearch = IcecatIndex.requireOpenSearch();
    ScriptGenerator generator = new ScriptGenerator(Long.getLong("kavra.fuzz.seed", 1));
    int scriptCount = Integer.getInteger("kavra.fuzz.scripts", 5_000);
    List<String> differences = new ArrayList<>();
    int refusalCount = 0;
    int skippedCount = 0;
    try (ApiTarget target = ApiTarget.open(directory, 1)) {
      for (RestClient client : List.of(openSearch, target.client())) {
        client.put(INDEX_PATH, "{\"mappings\":{\"dynamic\":false}}").requireSuccess();
      }
      for (int count = 0; count < scriptCount; count += BATCH_SIZE) {
        List<String> scripts =
            Stream.generate(generator::generateScript).limit(BATCH_SIZE).toList();
        List<Outcome> expected = executeScripts(openSearch, scripts);
        List<Outcome> actual = executeScripts(target.client(), scripts);
        for (int i = 0; i < BATCH_SIZE; i++) {
          refusalCount += actual.get(i).response.has("error") ? 1 : 0;
          if (OPENSEARCH_LIMITATIONS.matcher(expected.get(i).toString()).find()) {
            skippedCount++;
          } else if (!actual.get(i).agreesWith(expected.get(i))) {
            differences.add(
                "%s%n  expected %s%n  actual   %s"
                    .formatted(scripts.get(i), expected.get(i), actual.get(i)));
          }
        }
      }
    } finally {
      openSearch.delete(INDEX_PATH);
    }
    differences.forEach(System.out::println);
    System.out.printf(
        "%d scripts, %d refused, %d skipped, %d different%n",
        scriptCount, refusalCount, skippedCount, differences.size());
    assertThat(differences.size()).isZero();
    assertThat(refusalCount + skippedCount).isLessThan(scriptCount / 4);
  }

  private record Outcome(JsonNode response, JsonNode source) {
    boolean agreesWith(Outcome expected) {
      // OpenSearch stores such a number as a string.
      if (response.at("/error/reason").asString("").contains("not a JSON number")) {
        return Stream.of("NaN\"", "Infinity\"").anyMatch(expected.source.toString()::contains);
      }
      return source.equals(expected.source)
          && Stream.of("status", "result")
              .allMatch(name -> response.path(name).equals(expected.response.path(name)));
    }

    @Override
    public String toString() {
      return response.has("error")
          ? response.findValuesAsString("reason")
              + " "
              + response.at("/error/caused_by/caused_by/reason")
          : response.get("result") + " " + source;
    }
  }

  private static List<Outcome> executeScripts(RestClient client, List<String> scripts) {
    StringBuilder body = new StringBuilder();
    for (int id = 0; id < scripts.size(); id++) {
      body.append(
          """
          {"index":{"_id":"%1$d"}}
          %2$s
          {"update":{"_id":"%1$d"}}
          {"script":{"source":%3$s,"params":%4$s}}
          """
              .formatted(
                  id,
                  ScriptGenerator.DOCUMENT,
                  Json.MAPPER.writeValueAsString(scripts.get(id)),
                  ScriptGenerator.PARAMS));
    }
    JsonNode items =
        client.post(INDEX_PATH + "/_bulk", body.toString()).requireSuccess().get("items");
    List<String> ids = IntStream.range(0, scripts.size()).mapToObj(Integer::toString).toList();
    JsonNode documents =
        client
            .post(INDEX_PATH + "/_mget", Json.MAPPER.writeValueAsString(Map.of("ids", ids)))
            .requireSuccess()
            .get("docs");
    return IntStream.range(0, scripts.size())
        .mapToObj(
            id ->
                new Outcome(items.get(2 * id + 1).get("update"), documents.get(id).path("_source")))
        .toList();
  }
}
