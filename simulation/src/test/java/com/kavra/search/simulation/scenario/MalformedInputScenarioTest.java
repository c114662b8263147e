package com.kavra.search.simulation.scenario;

import static com.kavra.search.simulation.scenario.NodeClient.createIndexRequest;
import static com.kavra.search.simulation.scenario.NodeClient.getStatuses;
import static com.kavra.search.simulation.scenario.NodeClient.parseJson;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.AliasAction;
import com.kavra.search.cluster.ClusterAdmin;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/**
 * Random requests with malformed or oversized values, names and settings, through every node. Each
 * is answered by its timeout, and none stops a replica or the controller or affects a valid write.
 */
@ParameterizedClass(name = "seed {0}")
@MethodSource("listSeeds")
final class MalformedInputScenarioTest {
  private static final String INDEX = "products";
  private static final int ROUND_COUNT = 12;
  private static final Duration ANSWER_TIMEOUT = NodeClient.WRITE_TIMEOUT.plusMillis(200);
  private static final String LONG_NAME = "n".repeat(26_000);

  private static final List<String> NAMES =
      List.of(
          "plain",
          "shop-\ud83d",
          "\udc00",
          "",
          ".",
          "a..b",
          "_id",
          "a*",
          "UPPER",
          "%s%n",
          LONG_NAME);

  private static final List<String> VALUES =
      List.of(
          "1",
          "-1",
          "1e999",
          "99999999999999999999",
          "null",
          "[]",
          "[[1], {}]",
          "{}",
          "true",
          "'\ud83d'",
          "''",
          "'2024-01-01T00:00:00+20:00'",
          "'+999999999-12-31T00:00:00Z'",
          "{'%1$s': {'%1$s': 1}}".formatted(LONG_NAME));

  private static final List<String> SETTINGS =
      List.of(
          "{'translog': {'NAME': VALUE}}",
          "{'NAME': VALUE}",
          "{'max_result_window': VALUE}",
          "{'refresh_interval': VALUE}",
          "{'analysis.filter': {'NAME': {'type': 'stop', 'stopwords': VALUE}}}",
          "{'similarity': {'NAME': {'type': 'BM25', 'k1': VALUE}}}");

  private static final List<String> MAPPINGS =
      List.of(
          "{'_meta': {'NAME': VALUE}}",
          "{'properties': {'NAME': VALUE}}",
          "{'properties': {'NAME': {'type': 'keyword', 'null_value': VALUE}}}",
          "{'properties': {'NAME': {'type': 'date', 'format': VALUE}}}");

  private static final List<String> DOCUMENTS =
      List.of(
          "{'NAME': VALUE,'value':1}",
          "{'created': VALUE,'value':1}",
          "{'NAME': {'NAME': VALUE},'value':1}",
          "{'NAME': VALUE");

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final SplittableRandom random;

  MalformedInputScenarioTest(long seed) {
    cluster = SimulatedCluster.start(seed, 3, SimulationSettings.DEFAULT);
    simulator = cluster.getSimulator();
    random = new SplittableRandom(seed);
    NodeClient.connectToController(cluster)
        .createIndex(
            INDEX,
            "{'partitions_per_generation': 1}",
            "{'properties': {'value': {'type': 'long'}, 'created': {'type': 'date', 'format': 'yyyy-MM-dd\\u0027T\\u0027HH:mm:ssXXX'}}}");
    cluster.waitUntilSettled();
  }

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("kavra.first.seed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("kavra.seed.count", 4));
  }

  @AfterEach
  void assertClusterIsUnaffected() {
    cluster.waitUntilSettled();
    assertThat(cluster.getNewestMap().getSchemaChanges()).isEmpty();
    for (SimulatedNode node : cluster.getNodes()) {
      assertThat(node.getClusterNode().getWriteCoordinator().getPendingBytes()).isZero();
    }
    cluster.getNodes().forEach(SimulatedNode::restart);
    cluster.waitUntilSettled();
    assertThat(
            NodeClient.connectToController(cluster)
                .executeBulk(createIndexRequest(INDEX, "last", "{'last':1,'value':1}")))
        .containsExactly(200);
  }

  @Test
  void randomRequestsAreAnsweredAndValidItemsSucceed() {
    for (int round = 0; round < ROUND_COUNT; round++) {
      List<CompletableFuture<?>> changes = new ArrayList<>();
      List<CompletableFuture<List<WriteOutcome>>> bulks = new ArrayList<>();
      for (SimulatedNode node : cluster.getNodes()) {
        NodeClient client = new NodeClient(cluster, node);
        changes.add(startRandomChange(client.getAdmin()));
        changes.add(client.getAdmin().fetchStatus());
        bulks.add(
            client.startBulk(
                createIndexRequest(INDEX, "first", "{'field" + round + "':1,'value':1}"),
                createIndexRequest(INDEX, drawElement(NAMES), drawJson(DOCUMENTS)),
                createIndexRequest(INDEX, "second", drawJson(DOCUMENTS)),
                createIndexRequest(drawElement(NAMES), "third", "{'value':1}"),
                createIndexRequest(INDEX, "second", "{'value':1}")));
      }
      simulator.runFor(ANSWER_TIMEOUT);

      assertThat(changes).allMatch(CompletableFuture::isDone);
      assertThat(bulks).allMatch(CompletableFuture::isDone);
      bulks.forEach(bulk -> assertThat(getStatuses(bulk.join())).startsWith(200).endsWith(200));
    }
  }

  @Test
  void settingWithALongNameIsRefused() {
    NodeClient controller = NodeClient.connectToController(cluster);
    JsonNode settings = parseJson("{'translog': " + VALUES.getLast() + "}");

    assertThat(controller.awaitStatus(controller.getAdmin().updateSettings(INDEX, settings)))
        .isEqualTo(400);
  }

  @Test
  void changeThatCannotBeEncodedFailsAlone() {
    NodeClient controller = NodeClient.connectToController(cluster);
    CompletableFuture<Void> invalidChange = controller.getAdmin().autoCreateIndex("shop-\ud83d");
    CompletableFuture<Void> validChange = controller.getAdmin().autoCreateIndex("shop");

    assertThat(controller.awaitStatus(invalidChange)).isEqualTo(400);
    assertThat(controller.awaitStatus(validChange)).isEqualTo(200);
  }

  private CompletableFuture<Void> startRandomChange(ClusterAdmin admin) {
    return switch (random.nextInt(4)) {
      case 0 ->
          admin.createIndex(
              drawElement(NAMES), parseJson(drawJson(SETTINGS)), parseJson("{}"), List.of());
      case 1 -> admin.updateSettings(INDEX, parseJson(drawJson(SETTINGS)));
      case 2 -> admin.putMapping(INDEX, parseJson(drawJson(MAPPINGS)));
      default ->
          admin.updateAliases(
              List.of(new AliasAction(AliasAction.Type.ADD, INDEX, drawElement(NAMES))));
    };
  }

  private String drawJson(List<String> templates) {
    return drawElement(templates)
        .replace("NAME", drawElement(NAMES))
        .replace("VALUE", drawElement(VALUES));
  }

  private String drawElement(List<String> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
