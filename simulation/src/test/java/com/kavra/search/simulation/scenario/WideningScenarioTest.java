package com.kavra.search.simulation.scenario;

import static com.kavra.search.simulation.scenario.NodeClient.createIndexRequest;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.AliasAction;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.SnapshotJob;
import com.kavra.search.model.document.InferenceContext;
import com.kavra.search.model.mapping.FieldType;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.replication.simulated.SimulatedNetwork;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.engine.Listing;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A field is widened only if no write can have stored an integer that it would round. */
final class WideningScenarioTest {
  private static final String INDEX = "products";

  private final SimulatedCluster cluster = SimulatedCluster.start(1, 4, SimulationSettings.DEFAULT);
  private final Simulator simulator = cluster.getSimulator();

  @Test
  void unsafeIntegerAfterTheLastSearchPreventsTheWidening() {
    cluster.waitUntilSettled();
    NodeClient client = NodeClient.connectToController(cluster);
    client.createIndex(INDEX, "{}", Listing.MAPPING);
    client.executeBulk(createIndexRequest(INDEX, "a", "{'code':1,'value':1}"));
    IndexMetadata original = client.getIndex(INDEX);
    Mapping widened = widenCode(original);
    simulator.waitFor(
        client.getAdmin().addDynamicFields(original.id(), original.schema().epoch(), widened));
    long restrictedEpoch = client.getIndex(INDEX).schema().epoch();

    assertThat(
            client.executeBulk(
                createIndexRequest(INDEX, "b", "{'code':9007199254740993,'value':2}")))
        .containsExactly(200);
    simulator.waitFor(client.getAdmin().addDynamicFields(original.id(), restrictedEpoch, widened));

    assertThat(restrictedEpoch).isGreaterThan(original.schema().epoch());
    assertThat(client.getIndex(INDEX).schema().mapping()).isEqualTo(original.schema().mapping());
  }

  @Test
  void wideningWriteFollowsItsAliasIfTheSearchedIndexIsRemoved() {
    cluster.waitUntilSettled();
    NodeClient controller = NodeClient.connectToController(cluster);
    NodeClient client = NodeClient.connectOutsideMetadataGroup(cluster);
    client.createIndex(INDEX, "{}", Listing.MAPPING, "live");
    client.createIndex("next", "{}", Listing.MAPPING);
    client.executeBulk(createIndexRequest("live", "a", "{'code':1,'value':1}"));
    client.holdPolls();
    simulator.runFor(Duration.ofMillis(100));
    var _ =
        controller
            .getAdmin()
            .updateAliases(
                List.of(
                    new AliasAction(AliasAction.Type.ADD, "next", "live"),
                    new AliasAction(AliasAction.Type.REMOVE_INDEX, INDEX, "")));
    simulator.waitUntil(() -> controller.getIndex(INDEX) == null);
    assertThat(client.node().getMap().getNameResolver().findIndices(INDEX)).isNotEmpty();

    assertThat(client.executeBulk(createIndexRequest("live", "b", "{'code':1.5,'value':2}")))
        .containsExactly(200);
    assertThat(controller.countDocuments("next")).isEqualTo(1);
  }

  @Test
  void snapshotCapturesAgainIfAFieldIsWidenedBetweenTwoCaptures() {
    SnapshotScenario scenario = new SnapshotScenario(1);
    scenario.createWideIndex(0);
    NodeClient client = new NodeClient(scenario.cluster, scenario.client);
    List<String> ids = IntStream.range(0, 30).mapToObj(Integer::toString).toList();
    for (String id : ids) {
      assertThat(
              client.executeBulk(
                  createIndexRequest("wide", id, "{'code':9007199254740993,'value':1}")))
          .containsExactly(200);
    }
    // The controller captures its own shards without a message.
    SimulatedNetwork.Hold hold = scenario.holdMessages("snapshot.capture");
    SnapshotJob job = scenario.startSnapshot("first", "wide");
    scenario.simulator.runFor(Duration.ofSeconds(1));

    ids.forEach(id -> client.executeBulk(NodeClient.createDeleteRequest("wide", id)));
    for (int transition = 0; transition < 2; transition++) {
      IndexMetadata index = client.getIndex("wide");
      scenario.simulator.waitFor(
          client.getAdmin().addDynamicFields(index.id(), index.schema().epoch(), widenCode(index)));
    }
    hold.release();

    assertThat(scenario.awaitFailure(job)).isEmpty();
    assertThat(scenario.awaitFailure(scenario.startRestore("first", "{}"))).isEmpty();
    assertThat(client.getIndex("restored-wide").schema().mapping().findField("code").type())
        .isEqualTo(FieldType.DOUBLE);
    assertThat(client.countDocuments("restored-wide")).isZero();
  }

  private static Mapping widenCode(IndexMetadata index) {
    return new InferenceContext(100)
        .extendMapping(index.schema().mapping(), "{\"code\":1.5}".getBytes(UTF_8));
  }
}
