package com.kavra.search.acceptance.differential;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.client.RestClient;
import com.kavra.search.model.codec.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Hits, their order, scores and errors do not depend on the shards or nodes that hold the data. */
class PlacementIndependenceIT {
  private static final long SEED = Long.getLong("seed", 1);
  private static final int READ_COUNT = Integer.getInteger("reads", 400);
  private static final int MOVE_COUNT = 3;

  @Test
  void responsesEqualThoseOfOneShard(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws IOException {
    Scenario scenario = Scenario.generate(SEED, "placement_read", READ_COUNT);
    try (TestCluster cluster = TestCluster.start(directory, 4);
        LoadedIndex single = LoadedIndex.loadIntoKavra(cluster.getClient(0), scenario, 1);
        LoadedIndex sharded = LoadedIndex.loadIntoKavra(cluster.getClient(1), scenario, 4)) {
      assertThat(countSearchedShards(single)).isOne();
      assertThat(countSearchedShards(sharded)).isGreaterThanOrEqualTo(4);
      List<JsonNode> expected = listResponses(single, scenario);
      assertThat(expected.stream().filter(response -> response.has("status")).count())
          .as("refused reads")
          .isBetween(1L, READ_COUNT / 3L);
      assertResponses("on four shards", sharded, scenario, expected);

      Random random = new Random(SEED);
      for (int i = 0; i < MOVE_COUNT; i++) {
        await().until(() -> cluster.tryStartRandomMove(sharded.getName(), random));
      }
      assertResponses("during moves", sharded, scenario, expected);
      cluster.waitUntilGreen();
      assertResponses("after moves", sharded, scenario, expected);

      RestClient client = cluster.getClient(0);
      client.post("/_kavra/nodes/node-3/drain", "").requireSuccess();
      await()
          .atMost(Duration.ofMinutes(3))
          .until(
              () ->
                  client
                      .get("/_kavra/cluster")
                      .parseJson()
                      .path("nodes")
                      .valueStream()
                      .anyMatch(node -> node.path("drained").asBoolean(false)));
      assertResponses("after a drain", sharded, scenario, expected);
    }
  }

  private static void assertResponses(
      String phase, LoadedIndex index, Scenario scenario, List<JsonNode> expected) {
    List<JsonNode> actual = listResponses(index, scenario);
    assertThat(
            IntStream.range(0, expected.size())
                .boxed()
                .flatMap(
                    i ->
                        ResponseComparator.findDifference(actual.get(i), expected.get(i))
                            .or(() -> findScoreDifference(actual.get(i), expected.get(i)))
                            .map(difference -> difference + " for " + scenario.reads().get(i))
                            .stream()))
        .as("differences %s, with seed %d", phase, SEED)
        .isEmpty();
  }

  /** Unlike {@link ResponseComparator}, permits no rounding error. */
  private static Optional<ResponseComparator.Difference> findScoreDifference(
      JsonNode actual, JsonNode expected) {
    List<JsonNode> actualScores = actual.findValues("_score");
    List<JsonNode> expectedScores = expected.findValues("_score");
    return actualScores.equals(expectedScores)
        ? Optional.empty()
        : Optional.of(
            new ResponseComparator.Difference(
                "_score", actualScores + ", expected " + expectedScores));
  }

  private static int countSearchedShards(LoadedIndex index) {
    return index
        .sendRawRead(Json.MAPPER.readTree("{\"path\": \"_search\", \"body\": {}}"))
        .at("/_shards/total")
        .asInt();
  }

  private static List<JsonNode> listResponses(LoadedIndex index, Scenario scenario) {
    List<JsonNode> responses = new ArrayList<>();
    for (JsonNode read : scenario.reads()) {
      ObjectNode response = index.sendRawRead(read);
      assertThat(response.path("status").asInt(200))
          .as("%s for %s", response, read)
          .isLessThan(500);
      // The reason of an error may name any of several documents.
      response
          .put("error_type", response.at("/error/type").asString(""))
          .remove(List.of("error", "took", "_shards"));
      ResponseComparator.removeMetadata(response);
      responses.add(response);
    }
    return responses;
  }
}
