package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.write.WriteCoordinator;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.document.WriteCondition;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.model.document.WriteRequest;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.scheduler.memory.HeapAccounts;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.engine.Listing;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Updates that return their source share the coordinator's memory for expected replies. */
final class ReturnedSourceScenarioTest {
  /** Has memory for four replies, and each node leads about six shards. */
  private static final long HEAP_BYTES = 256 << 20;

  private static final List<String> INDEX_NAMES =
      IntStream.range(0, 18).mapToObj(number -> "index-" + number).toList();

  @Test
  void unreachableLeaderDelaysOnlyItsOwnShardsUntilTheirElections() {
    SimulatedCluster cluster = SimulatedCluster.start(1, 3, SimulationSettings.DEFAULT);
    Simulator simulator = cluster.getSimulator();
    NodeClient client = NodeClient.connectToController(cluster);
    for (String name : INDEX_NAMES) {
      client.createIndex(name, "{'partitions_per_generation': 1}", Listing.MAPPING);
      client.executeBulk(NodeClient.createIndexRequest(name, "a", "{'value':1}"));
    }
    cluster.waitUntilSettled();
    WriteCoordinator coordinator =
        BulkOrderScenarioTest.startCoordinator(cluster, HeapAccounts.createForHeap(HEAP_BYTES));
    INDEX_NAMES.forEach(name -> simulator.waitFor(startUpdate(coordinator, name)));
    SimulatedNode failedNode = findLeader(client, INDEX_NAMES.getFirst());
    List<String> affectedNames =
        INDEX_NAMES.stream().filter(name -> findLeader(client, name).equals(failedNode)).toList();
    assertThat(affectedNames).hasSizeGreaterThanOrEqualTo(4);

    failedNode.getProcess().pause();
    var affectedUpdates =
        affectedNames.stream().map(name -> startUpdate(coordinator, name)).toList();
    simulator.runFor(Duration.ofMillis(50));
    var otherUpdates =
        INDEX_NAMES.stream()
            .filter(name -> !affectedNames.contains(name))
            .map(name -> startUpdate(coordinator, name))
            .toList();

    simulator.runFor(Duration.ofMillis(300));
    assertSucceeded(otherUpdates);
    simulator.runFor(Duration.ofMillis(2_500));
    assertSucceeded(affectedUpdates);
  }

  private static void assertSucceeded(List<CompletableFuture<List<WriteOutcome>>> updates) {
    assertThat(updates)
        .map(update -> NodeClient.getStatuses(update.getNow(List.of())))
        .containsOnly(List.of(200));
  }

  private static SimulatedNode findLeader(NodeClient client, String indexName) {
    SimulatedCluster cluster = client.cluster();
    return cluster
        .findLeader(
            cluster.getNewestMap().getShards(client.getIndex(indexName).id()).getFirst().id())
        .orElseThrow();
  }

  private static CompletableFuture<List<WriteOutcome>> startUpdate(
      WriteCoordinator coordinator, String indexName) {
    WriteAction update =
        new WriteAction.Update(
            Listing.createSource(9, null),
            null,
            /* detectNoop= */ false,
            /* defersLaterWrites= */ false,
            /* returnsSource= */ true);
    return coordinator.write(
        List.of(new WriteRequest(indexName, "a", update, WriteCondition.NONE)),
        WriteCoordinator.DEFAULT_TIMEOUT);
  }
}
