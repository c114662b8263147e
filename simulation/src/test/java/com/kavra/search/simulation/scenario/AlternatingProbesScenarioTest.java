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
  void updatesWithAnUnmappedFieldFailAlone() {
    assertUpdatesFailAlone();
  }

  @Test
  void updatesWithAMappedFieldFailAlone() {
    String mapping = "{'properties': {'size': {'type': 'long'}}}";
    simulator.waitFor(client.getAdmin().putMapping(INDEX, parseJson(mapping)));

    assertUpdatesFailAlone();
  }

  @Test
  void staleUpdatesThatAlternateWithIndexActionsFailAlone() {
    List<WriteRequest> requests = new ArrayList<>();
    List<Integer> expectedStatuses = new ArrayList<>();
    for (int i = 0; i < PAIR_COUNT; i++) {
      requests.add(createIndexRequest(INDEX, "a", "{'value':1}"));
      requests.add(
          createUpdateRequest(
              INDEX,
              "a",
              "{'size':1}",
              new WriteCondition.IfSeqNo(0, WriteCondition.PRIMARY_TERM)));
      expectedStatuses.addAll(List.of(200, 409));
    }

    assertThat(getStatuses(executeQuickBulk(requests))).isEqualTo(expectedStatuses);
    assertThat(client.getIndex(INDEX).schema().mapping().findField("size")).isNull();
  }

  /** The simulated engine defers writes in a quarter of its entries. */
  @Test
  void deferredWriteWithAShortTimeoutIsSentAgain() {
    List<WriteRequest> requests =
        List.of(
            createIndexRequest(INDEX, "a", "{'value':1}"),
            createIndexRequest(INDEX, "a", "{'value':2}"));
    for (int i = 0; i < 50; i++) {
      assertThat(
              getStatuses(
                  simulator.waitFor(
                      client
                          .node()
                          .getClusterNode()
                          .getWriteCoordinator()
                          .write(requests, Duration.ofSeconds(2)))))
          .containsOnly(200);
    }
  }

  @Test
  void writesAfterASuccessfulProbeApplyOnceAndInOrder() {
    List<WriteOutcome> outcomes =
        simulator.waitFor(
            client.startBulk(
                createUpdateRequest(INDEX, "a", "{'code':1,'value':1}", WriteCondition.NONE),
                createIndexRequest(INDEX, "a", "{'value':2}"),
                createUpdateRequest(INDEX, "a", "{'size':1,'value':3}", WriteCondition.NONE),
                createDeleteRequest(INDEX, "a"),
                createUpdateRequest(INDEX, "a", "{'code':1,'value':4}", WriteCondition.NONE),
                createIndexRequest(INDEX, "a", "{'value':5}")));

    assertThat(getStatuses(outcomes)).containsExactly(404, 200, 200, 200, 404, 200);
    assertThat(outcomes)
        .map(outcome -> outcome instanceof WriteOutcome.Success success ? success.version() : 0L)
        .containsExactly(0L, 1L, 2L, 3L, 0L, 4L);
    assertThat(client.getIndex(INDEX).schema().mapping().findField("code")).isNull();
  }

  private List<WriteOutcome> executeQuickBulk(List<WriteRequest> requests) {
    return simulator.waitFor(
        client.node().getClusterNode().getWriteCoordinator().write(requests, BULK_TIMEOUT));
  }

  private void assertUpdatesFailAlone() {
    List<WriteRequest> requests = new ArrayList<>();
    for (int i = 0; i < PAIR_COUNT; i++) {
      requests.add(createDeleteRequest(INDEX, "a"));
      requests.add(createUpdateRequest(INDEX, "a", "{'size':1}", WriteCondition.NONE));
    }
    requests.add(createIndexRequest(INDEX, "a", "{'value':1}"));

    List<WriteOutcome> outcomes = executeQuickBulk(requests);

    List<Integer> statuses = getStatuses(outcomes);
    Map<Integer, Integer> countsByStatus =
        statuses.stream().collect(toMap(status -> status, _ -> 1, Integer::sum));
    // A delete of a missing id is a WriteOutcome.Success.
    assertThat(countsByStatus).isEqualTo(Map.of(200, PAIR_COUNT + 1, 404, PAIR_COUNT));
    assertThat(statuses.getLast()).isEqualTo(200);
  }
}
