package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.kavra.search.cluster.search.WaveSettings;
import com.kavra.search.replication.simulated.SimulatedNetwork.Message;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Searches of an index with the default layout on 40 nodes. */
final class FortyNodeScenarioTest {
  private static final int SHARD_COUNT = 13;

  private final SimulatedCluster cluster =
      SimulatedCluster.start(1, 40, SimulationSettings.DEFAULT.withWaves(WaveSettings.ALWAYS));
  private final Simulator simulator = cluster.getSimulator();
  private final List<Message> queries = new ArrayList<>();
  private Workload workload;

  @BeforeEach
  void loadIndex() {
    cluster.createIndex(256, 1);
    workload = new Workload(cluster);
    for (int i = 0; i < 100; i++) {
      simulator.waitFor(workload.indexDocument(cluster.getNodes().getFirst(), "id-" + i));
    }
    cluster.getNetwork().setMaxDelay(Duration.ofNanos(100_000));
    cluster
        .getNetwork()
        .addListener(
            message -> {
              if (isQuery(message) && !message.fromHost().equals(message.toHost())) {
                queries.add(message);
              }
            });
  }

  @Test
  void eachCoordinatorUsesOneReplicaOfEachShardAndReplicasShareThemEvenly() {
    // A search replica gets no query before it has told the coordinator that it is warm.
    cluster.getNodes().forEach(node -> simulator.waitFor(workload.searchPage(node, 10)));
    queries.clear();

    for (SimulatedNode coordinator : cluster.getNodes()) {
      for (int pageSize = 10; pageSize < 15; pageSize++) {
        simulator.waitFor(workload.searchPage(coordinator, pageSize));
      }
    }

    assertThat(cluster.getNewestMap().getShards())
        .hasSize(SHARD_COUNT)
        .flatMap(shard -> shard.getServingReplicas())
        .hasSize(40)
        .doesNotHaveDuplicates();
    Multiset<String> coordinatorCounts = HashMultiset.create();
    queries.stream()
        .map(query -> List.of(query.fromHost(), query.toHost()))
        .distinct()
        .forEach(link -> coordinatorCounts.add(link.getLast()));
    assertThat(coordinatorCounts.size()).isEqualTo(40 * (SHARD_COUNT - 1));
    // One shard has four replicas.
    assertThat(coordinatorCounts.entrySet()).map(Multiset.Entry::getCount).containsOnly(9, 12, 13);
  }

  private static boolean isQuery(Message message) {
    return message.typeName().equals("search.frame");
  }
}
