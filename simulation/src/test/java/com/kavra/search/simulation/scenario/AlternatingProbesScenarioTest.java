package com.kavra.search.simulation.scenario;

import static com.kavra.search.simulation.scenario.NodeClient.createDeleteRequest;
import static com.kavra.search.simulation.scenario.NodeClient.createIndexRequest;
import static com.kavra.search.simulation.scenario.NodeClient.createUpdateRequest;
import static com.kavra.search.simulation.scenario.NodeClient.getStatuses;
import static com.kavra.search.simulation.scenario.NodeClient.parseJson;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.model.document.WriteCondition;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.model.document.WriteRequest;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.engine.Listing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Failing updates that alternate with deletes of their id fail alone. */
final class AlternatingProbesScenarioTest {
  private static final String INDEX = "products";
  private static final int PAIR_COUNT = 500;
  private static final Duration BULK_TIMEOUT = Duration.ofMillis(500);

  private final SimulatedCluster cluster = SimulatedCluster.start(1, 4, SimulationSettings.DEFAULT);
  private final Simulator simulator = cluster.getSimulator();
  private final NodeClient client;

  AlternatingProbesScenarioTest() {
    cluster.waitUntilSettled();
    client = NodeClient.connectOutsideMetadataGroup(cluster);
    client.createIndex(INDEX, "{'partitions_per_generation': 1}", Listing.MAPPING);
    // Keeps the shard's first election out of BULK_TIMEOUT.
    client.executeBulk(createIndexRequest(INDEX, "stored", "{'value':1}"));
  }

  @Test
  @ExpectedToFail(
      value = "each update takes a round of probes, so later items get 503 at the bulk's timeout",
      withExceptions = AssertionError.class)
  void updatesWithAnUnmappedFieldFailAlone() {
    assertUpdatesFailAlone();
  }

  @Test
  void updatesWithAMappedFieldFailAlone() {
    String mapping = "{'properties': {'size': {'type': 'long'}}}";
    simulator.waitFor(client.getAdmin().putMapping(INDEX, parseJson(mapping)));

    assertUpdatesFailAlone();
  }

  private void assertUpdatesFailAlone() {
    List<WriteRequest> requests = new ArrayList<>();
    for (int i = 0; i < PAIR_COUNT; i++) {
      requests.add(createDeleteRequest(INDEX, "a"));
      requests.add(createUpdateRequest(INDEX, "a", "{'size':1}", WriteCondition.NONE));
    }
    requests.add(createIndexRequest(INDEX, "a", "{'value':1}"));

    List<WriteOutcome> outcomes =
        simulator.waitFor(
            client.node().getClusterNode().getWriteCoordinator().write(requests, BULK_TIMEOUT));

    List<Integer> statuses = getStatuses(outcomes);
    Map<Integer, Integer> countsByStatus =
        statuses.stream().collect(toMap(status -> status, _ -> 1, Integer::sum));
    // A delete of a missing id is a WriteOutcome.Success.
    assertThat(countsByStatus).isEqualTo(Map.of(200, PAIR_COUNT + 1, 404, PAIR_COUNT));
    assertThat(statuses.getLast()).isEqualTo(200);
  }
}
