package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.shard.protocol.ShardCommand;
import com.kavra.search.engine.DocumentState;
import com.kavra.search.engine.ShardEngine;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.Generation;
import com.kavra.search.model.cluster.GenerationState;
import com.kavra.search.model.job.JobState;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.engine.Listing;
import com.kavra.search.simulation.workload.Workload;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The three voters of a shard have different versions of one document. */
final class DisputedReplicaScenarioTest {
  @Test
  void laggingReplicaIsQuarantinedInsteadOfOverwritten() {
    SimulatedCluster cluster = SimulatedCluster.start(/* seed= */ 1, 3, SimulationSettings.DEFAULT);
    cluster.createIndex(1, 1);
    Simulator simulator = cluster.getSimulator();
    Workload workload = new Workload(cluster);
    SimulatedNode client = cluster.getNodes().getFirst();
    SimulatedNode laggingNode = cluster.getNodes().getLast();
    simulator.waitFor(workload.indexDocument(client, "id-0"));
    cluster.waitUntilSettled();
    disputeDocument(cluster, cluster.getNewestMap().getShards().iterator().next().id());
    laggingNode.crash();
    for (int i = 0; i < 300; i++) {
      simulator.waitFor(workload.indexDocument(client, "id-1"));
    }

    laggingNode.ensureRunning();
    simulator.runFor(Duration.ofSeconds(15));

    assertThat(laggingNode.getDataDirectory().resolve("quarantined-replicas/shard-0/log")).exists();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void liveReindexDoesNotReplaceADisputedSource(boolean isRunning) {
    ShopFixture shop = ShopFixture.start(/* seed= */ 1, /* nodeCount= */ 3);
    ShardId source = createIndexOfOnePartition(shop);
    shop.createIndex("destination", /* shardCount= */ 1, /* replicaCount= */ 2);
    if (isRunning) {
      shop.simulator.waitFor(shop.startLiveReindex("destination", /* deletesSource= */ true, 0.5));
    }

    disputeDocument(shop.cluster, source);

    if (isRunning) {
      assertThat(shop.cluster.getNewestMap().getJobs())
          .singleElement()
          .matches(job -> job.state().isCancelled());
    } else {
      assertThat(
              shop.client.awaitStatus(
                  shop.startLiveReindex(
                      "destination", /* deletesSource= */ true, JobState.UNTHROTTLED)))
          .isEqualTo(409);
    }
    shop.waitUntilTasksEnd();
    assertThat(shop.client.getIndex(ShopFixture.ALIAS).name()).isEqualTo("source");
  }

  /** The task API renders a cancelled job without an error as cancelled "by user request". */
  @Test
  @ExpectedToFail(
      value = "a job's state has no reason for its cancellation",
      withExceptions = AssertionError.class)
  void liveReindexOfADisputedSourceReportsWhyItWasCancelled() {
    ShopFixture shop = ShopFixture.start(/* seed= */ 1, /* nodeCount= */ 3);
    ShardId source = createIndexOfOnePartition(shop);
    shop.createIndex("destination", /* shardCount= */ 1, /* replicaCount= */ 2);
    shop.simulator.waitFor(shop.startLiveReindex("destination", /* deletesSource= */ true, 0.5));

    disputeDocument(shop.cluster, source);
    shop.waitUntilTasksEnd();

    assertThat(shop.cluster.getNewestMap().getJobs())
        .singleElement()
        .matches(job -> job.state().isCancelled())
        .extracting(job -> job.state().toString())
        .asString()
        .contains("differ");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void liveReindexDoesNotSwapInTheValuesOfAMinority(int wrongNodeIndex) {
    ShopFixture shop = ShopFixture.start(/* seed= */ 1, /* nodeCount= */ 3);
    ShardId source = createIndexOfOnePartition(shop);
    shop.createIndex("destination", /* shardCount= */ 1, /* replicaCount= */ 2);
    shop.client.executeBulk(ShopFixture.createWrite(ShopFixture.ALIAS, 1, /* value= */ 2));
    shop.cluster.waitUntilSettled();
    Map<String, Long> expectedValues = shop.readValues(ShopFixture.ALIAS);
    ShardEngine engine = getEngine(shop.cluster.getNodes().get(wrongNodeIndex), source);
    DocumentState other = engine.getDocumentState(Scenario.PARTITION, "id-1");
    engine.putDocumentState(
        Scenario.PARTITION,
        new DocumentState("id-10", other.version(), other.sequenceNumber(), other.source(), 0),
        FeatureVersion.LATEST);
    shop.simulator.waitFor(shop.startLiveReindex("destination", /* deletesSource= */ true, 0.2));
    shop.simulator.runFor(Duration.ofSeconds(3));
    assertThat(shop.readValues("destination")).containsKey("id-10");

    shop.simulator.waitFor(
        shop.client.node().getClusterNode().getComparisonAdmin().requestComparisons());
    shop.simulator.runFor(Duration.ofSeconds(90));
    shop.waitUntilTasksEnd();

    assertThat(shop.readValues(ShopFixture.ALIAS)).isEqualTo(expectedValues);
  }

  @Test
  @ExpectedToFail(
      value = "the swap does not wait for a comparison of the source's copies",
      withExceptions = AssertionError.class)
  void liveReindexDoesNotSwapInAMinorityThatNoComparisonHasFound() {
    ShopFixture shop = ShopFixture.start(/* seed= */ 1, /* nodeCount= */ 3);
    ShardId source = createIndexOfOnePartition(shop);
    shop.createIndex("destination", /* shardCount= */ 1, /* replicaCount= */ 2);
    shop.client.executeBulk(ShopFixture.createWrite(ShopFixture.ALIAS, 1, /* value= */ 2));
    shop.cluster.waitUntilSettled();
    Map<String, Long> expectedValues = shop.readValues(ShopFixture.ALIAS);
    ShardEngine engine = getEngine(shop.client.node(), source);
    DocumentState other = engine.getDocumentState(Scenario.PARTITION, "id-1");
    engine.putDocumentState(
        Scenario.PARTITION,
        new DocumentState("id-10", other.version(), other.sequenceNumber(), other.source(), 0),
        FeatureVersion.LATEST);

    shop.simulator.waitFor(shop.startLiveReindex("destination", /* deletesSource= */ true, 5));
    shop.waitUntilTasksEnd();
    shop.simulator.waitFor(
        shop.client.node().getClusterNode().getComparisonAdmin().requestComparisons());
    shop.simulator.runFor(Duration.ofSeconds(15));

    assertThat(shop.readValues(ShopFixture.ALIAS)).isEqualTo(expectedValues);
  }

  @Test
  void liveReindexSucceedsOnceAMinorityIsReplaced() {
    ShopFixture shop = ShopFixture.start(/* seed= */ 1, /* nodeCount= */ 3);
    ShardId source = createIndexOfOnePartition(shop);
    shop.createIndex("destination", /* shardCount= */ 1, /* replicaCount= */ 2);
    getEngine(shop.cluster.getNodes().getLast(), source)
        .removeIds(Scenario.PARTITION, List.of("id-0"));
    shop.simulator.waitFor(
        shop.client.node().getClusterNode().getComparisonAdmin().requestComparisons());
    shop.simulator.runFor(Duration.ofSeconds(15));

    shop.simulator.waitFor(shop.startLiveReindex("destination", /* deletesSource= */ true, 5));
    shop.waitUntilTasksEnd();

    assertThat(shop.client.getIndex(ShopFixture.ALIAS).name()).isEqualTo("destination");
    assertThat(shop.readValues(ShopFixture.ALIAS)).hasSize(ShopFixture.DOCUMENT_COUNT);
  }

  /** One copy of the sealed generation is empty, and the others differ from each other. */
  @Test
  void generationThatOnlyOneCopyLacksIsNotRetired() {
    ShopFixture shop = ShopFixture.start(/* seed= */ 1, /* nodeCount= */ 3);
    ShardId shard = createIndexOfOnePartition(shop);
    shop.simulator.waitFor(shop.client.getAdmin().rollOverIndex("source"));
    shop.cluster.waitUntilSettled();
    disputeDocument(shop.cluster, shard);
    // Of equally advanced reports, the controller takes that of the first voter.
    NodeId firstVoter = shop.cluster.getNewestMap().getShard(shard).getVoters().getFirst();

    getEngine(shop.cluster.getNodes().get(shop.cluster.getNodeIds().indexOf(firstVoter)), shard)
        .removeIds(
            Scenario.PARTITION,
            IntStream.range(0, ShopFixture.DOCUMENT_COUNT).mapToObj(i -> "id-" + i).toList());
    shop.simulator.waitFor(
        shop.cluster
            .findLeader(shard)
            .orElseThrow()
            .findReplica(shard)
            .appendCommand(new ShardCommand.OpenSession()));
    shop.simulator.runFor(Duration.ofSeconds(20));

    assertThat(
            shop.cluster
                .getNewestMap()
                .getRouting(shop.client.getIndex("source").id())
                .getGenerations())
        .map(Generation::state)
        .containsExactly(GenerationState.SEALED, GenerationState.OPEN);
  }

  private static ShardId createIndexOfOnePartition(ShopFixture shop) {
    shop.client.createIndex(
        "source",
        "{'number_of_shards':1,'number_of_replicas':2,'partitions_per_generation':1}",
        Listing.MAPPING,
        ShopFixture.ALIAS);
    ShopFixture.writeAll(shop.client, ShopFixture.ALIAS, 1);
    shop.cluster.waitUntilSettled();
    return shop.cluster.getNewestMap().getShards().iterator().next().id();
  }

  /** Gives {@code id-0} three versions, and runs until a comparison has found that. */
  private static void disputeDocument(SimulatedCluster cluster, ShardId shard) {
    for (int i = 0; i < 2; i++) {
      ShardEngine engine = getEngine(cluster.getNodes().get(i), shard);
      DocumentState state = engine.getDocumentState(Scenario.PARTITION, "id-0");
      engine.putDocumentState(
          Scenario.PARTITION,
          new DocumentState(
              "id-0", state.version() + i + 1, state.sequenceNumber(), state.source(), 0),
          FeatureVersion.LATEST);
    }
    cluster
        .getSimulator()
        .waitFor(
            cluster
                .getNodes()
                .getFirst()
                .getClusterNode()
                .getComparisonAdmin()
                .requestComparisons());
    cluster.getSimulator().runFor(Duration.ofSeconds(5));
  }

  private static ShardEngine getEngine(SimulatedNode node, ShardId shard) {
    return node.findReplica(shard).getStateMachine().getEngine();
  }
}
