package com.kavra.search.acceptance.upgrade;

import static java.util.stream.Collectors.joining;

import com.kavra.search.acceptance.golden.GoldenFiles;
import com.kavra.search.acceptance.golden.GoldenIndex;
import com.kavra.search.client.RestClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Requests whose answers must not depend on the release that coordinates, leads or answers. */
final class FixedRequests {
  private static final int ID_COUNT = 40;
  private static final int WRITE_COUNT = 200;
  private static final List<String> WORDS =
      List.of(
          "oak", "desk", "desks", "disk", "red", "running", "shoes", "iphone", "phone", "case",
          "pine");

  private FixedRequests() {}

  /** Creates the index anew, and returns the outcome, version and {@code _seq_no} of each write. */
  static List<String> sendWrites(RestClient client) {
    client.delete("/fixed");
    client
        .put(
            "/fixed",
            "{\"settings\":{\"number_of_shards\":2},\"mappings\":%s}"
                .formatted(GoldenIndex.MAPPING))
        .requireSuccess();
    Random random = new Random(1);
    StringBuilder bulk = new StringBuilder();
    for (int i = 0; i < WRITE_COUNT; i++) {
      String title =
          random
              .ints(random.nextInt(1, 7), 0, WORDS.size())
              .mapToObj(WORDS::get)
              .collect(joining(" "));
      String source =
          "{\"title\":\"%s\",\"brand\":\"acme\",\"active\":true,\"price\":%d,\"grade\":%d}"
              .formatted(title, i, random.nextInt(140));
      String action = List.of("index", "create", "update", "delete").get(random.nextInt(7) % 4);
      bulk.append("{\"%s\":{\"_id\":\"%d\"}}\n".formatted(action, random.nextInt(ID_COUNT)));
      bulk.append(
          switch (action) {
            case "update" -> "{\"doc\":{\"stock\":%d}}\n".formatted(random.nextInt(2));
            case "delete" -> "";
            default -> source + "\n";
          });
    }
    List<String> outcomes = new ArrayList<>();
    for (JsonNode item :
        client.post("/fixed/_bulk", bulk.toString()).requireSuccess().get("items")) {
      outcomes.add(
          Stream.of("status", "result", "_version", "_seq_no")
              .map(item::findPath)
              .toList()
              .toString());
    }
    // The fraction widens the inferred field.
    for (String number : List.of("20", "19.99")) {
      outcomes.add(Integer.toString(writeInferredNumber(client, number)));
    }
    return outcomes;
  }

  private static int writeInferredNumber(RestClient client, String number) {
    return client.put("/fixed/_doc/inferred", "{\"inferred\":" + number + "}").status();
  }

  /** Returns the count, aggregations and scores of each search that the goldens compile. */
  static Map<String, String> sendSearches(RestClient client) throws IOException {
    Map<String, String> answers = new TreeMap<>();
    for (String body : GoldenFiles.readInputs("searches.jsonl")) {
      JsonNode response = client.post("/fixed/_search?size=100", body).requireSuccess();
      Map<String, JsonNode> scoresById = new TreeMap<>();
      response
          .at("/hits/hits")
          .forEach(hit -> scoresById.put(hit.get("_id").asString(), hit.get("_score")));
      answers.put(
          body,
          List.of(response.at("/hits/total"), response.path("aggregations"), scoresById)
              .toString());
    }
    return answers;
  }
}
