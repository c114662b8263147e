package com.kavra.search.simulation.scenario;

import static com.kavra.search.simulation.scenario.NodeClient.createIndexRequest;
import static com.kavra.search.simulation.scenario.NodeClient.parseJson;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.AliasAction;
import com.kavra.search.cluster.shard.state.ShardMetadata;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.engine.Listing;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The effects of changes of aliases, mappings and settings. */
final class IndexDefinitionScenarioTest {
  private static final String ONE_PARTITION = "{'partitions_per_generation': 1}";

  private final SimulatedCluster cluster = SimulatedCluster.start(1, 4, SimulationSettings.DEFAULT);
  private final Simulator simulator = cluster.getSimulator();
  private final NodeClient client;

  IndexDefinitionScenarioTest() {
    cluster.waitUntilSettled();
    client = NodeClient.connectOutsideMetadataGroup(cluster);
  }

  @ParameterizedTest
  @ValueSource(strings = {"live", "*", "_all"})
  void removalKeepsAnAliasThatTheSameRequestHasAdded(String pattern) {
    client.createIndex("products-1", ONE_PARTITION, "{}", "live");
    client.createIndex("products-2", ONE_PARTITION, "{}");

    assertThat(updateAliases(createAddition("products-2"), createRemoval("products-*", pattern)))
        .isEqualTo(200);
    assertThat(client.getIndex("live").name()).isEqualTo("products-2");
  }

  @Test
  void removalOfAMissingAliasFailsOnlyIfTheRequestHasNoOtherEffect() {
    client.createIndex("products-1", ONE_PARTITION, "{}");

    assertThat(updateAliases(createRemoval("products-*", "live"))).isEqualTo(404);
    assertThat(updateAliases(createRemoval("products-*", "live"), createAddition("products-1")))
        .isEqualTo(200);
    assertThat(
            updateAliases(
                createRemoval("products-1", "other"), createRemoval("products-1", "live")))
        .isEqualTo(200);
    assertThat(client.getIndex("live")).isNull();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      400 | {'_source': {'enabled': true}}
      400 | {'_source': {'excludes': ['cost']}}
      400 | {'_source': {'excludes': ['cost', 'margin'], 'includes': ['title']}}
      200 | {'_source': {'excludes': ['cost', 'margin'], 'enabled': true}}
      400 | {'properties': {'raw': {'enabled': true}}}
      200 | {'properties': {'raw': {'enabled': false}}}
      400 | {'properties': {'offer.items': {'type': 'object'}}}
      400 | {'properties': {'offer': {'properties': {'items': {'type': 'nested', 'include_in_parent': false}}}}}
      400 | {'properties': {'offer.items': {'type': 'nested', 'include_in_root': false}}}
      200 | {'properties': {'offer.items': {'type': 'nested', 'properties': {'size': {'type': 'long'}}}}}
      200 | {'properties': {'offer.items.size': {'type': 'long'}}}
      """)
  void mappingUpdateCannotChangeSourceOrObjectParameters(int expectedStatus, String update) {
    client.createIndex(
        "products",
        ONE_PARTITION,
        """
        {'_source': {'excludes': ['cost', 'margin']},
         'properties': {'raw': {'enabled': false},
           'offer.items': {'type': 'nested', 'include_in_parent': true, 'include_in_root': true}}}""");

    assertThat(client.awaitStatus(client.getAdmin().putMapping("products", parseJson(update))))
        .isEqualTo(expectedStatus);
  }

  @Test
  void targetOfAMoveWithANewFieldStopsServingThePreviousEpoch() {
    client.createIndex(
        "products", "{'partitions_per_generation': 2, 'number_of_shards': 2}", Listing.MAPPING);
    NodeClient controller = NodeClient.connectToController(cluster);
    IndexMetadata index = client.getIndex("products");
    int slot = index.computeSlot("a");
    ShardId target =
        cluster.getNewestMap().getRouting(index.id()).findShard(new PartitionId(0, 1 - slot));
    controller.executeBulk(createIndexRequest("products", "a", "{'color':'red','value':1}"));
    ShardMetadata targetMetadata =
        cluster.findNewestReplica(target).orElseThrow().getStateMachine().getMetadata();
    assertThat(targetMetadata.getSchema().getOldestServedEpoch()).isEqualTo(1);

    simulator.waitFor(
        controller.getAdmin().startMove("products", new PartitionId(0, slot), target));
    simulator.waitUntil(() -> targetMetadata.getPartitions().getOwnedPartitions().size() == 2);

    assertThat(targetMetadata.getSchema().getOldestServedEpoch()).isEqualTo(2);
  }

  @Test
  void staleNodeFetchesTheMappingBeforeItSearchesADocumentWithANewField() {
    client.createIndex("products", ONE_PARTITION, Listing.MAPPING);
    client.holdPolls();
    NodeClient.connectToController(cluster)
        .executeBulk(createIndexRequest("products", "a", "{'color':'red','value':1}"));
    IndexId indexId = client.getIndex("products").id();
    assertThat(client.node().getMap().getIndex(indexId).schema().epoch()).isEqualTo(1);

    assertThat(client.awaitStatus(client.startSearch("products"))).isEqualTo(200);
    assertThat(client.node().getMap().getIndex(indexId).schema().epoch()).isEqualTo(2);
  }

  @Test
  void searchWaitsForItsAnalyzersOnTheBlockingExecutorOnlyUntilTheyAreBuiltOnce() {
    client.createIndex(
        "products",
        "{'partitions_per_generation': 1, 'analysis.filter.words': {'type': 'synonym', 'synonyms': ['tv, television']}}",
        Listing.MAPPING);
    client.node().getProcess().blockDisk();
    CompletableFuture<?> firstSearch = client.startSearch("products");
    simulator.runFor(Duration.ofMillis(500));
    assertThat(firstSearch).isNotDone();
    client.node().ensureRunning();
    assertThat(client.awaitStatus(firstSearch)).isEqualTo(200);

    client.executeBulk(createIndexRequest("products", "a", "{'color':'red','value':1}"));
    client.node().getProcess().blockDisk();

    assertThat(client.awaitStatus(client.startSearch("products"))).isEqualTo(200);
  }

  @Test
  void controllerBuildsNewAnalyzersOnTheBlockingExecutor() {
    client.createIndex("products", "{'partitions_per_generation': 1}", Listing.MAPPING);
    NodeClient controller = NodeClient.connectToController(cluster);
    controller.node().getProcess().blockDisk();
    CompletableFuture<?> change =
        controller
            .getAdmin()
            .updateSettings(
                "products", parseJson("{'analysis.filter.words': {'type': 'unknown'}}"));
    simulator.runFor(Duration.ofMillis(200));
    assertThat(change).isNotDone();

    controller.node().ensureRunning();
    assertThat(controller.awaitStatus(change)).isEqualTo(400);
  }

  private int updateAliases(AliasAction... actions) {
    return client.awaitStatus(client.getAdmin().updateAliases(List.of(actions)));
  }

  private static AliasAction createAddition(String index) {
    return new AliasAction(AliasAction.Type.ADD, index, "live");
  }

  private static AliasAction createRemoval(String indexExpression, String alias) {
    return new AliasAction(AliasAction.Type.REMOVE, indexExpression, alias);
  }
}
