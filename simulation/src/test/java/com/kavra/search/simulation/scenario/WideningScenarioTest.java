package com.kavra.search.simulation.scenario;

import static com.kavra.search.simulation.scenario.NodeClient.createIndexRequest;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.document.InferenceContext;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.engine.Listing;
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
    Mapping widened =
        new InferenceContext(100)
            .extendMapping(original.schema().mapping(), "{\"code\":1.5}".getBytes(UTF_8));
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
}
