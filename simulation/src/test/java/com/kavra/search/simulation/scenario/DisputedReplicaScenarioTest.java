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
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.job.CancellationCause;
import com.kavra.search.model.job.Job;
import com.kavra.search.model.job.JobState;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.engine.Listing;
import com.kavra.search.simulation.workload.Workload;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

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

  @Test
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
        .extracting(job -> job.state().cancellationCause())
        .isEqualTo(CancellationCause.DIFFERING_COPIES);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void liveReindexDoesNotSwapInTheValuesOfAMinority(int wrongNodeIndex) {
    ShopFixture shop = startShopWithDestination();
    Map<String, Long> expectedValues = shop.readValues(ShopFixture.ALIAS);
    startReindexAndCorruptDocument(shop, shop.cluster.getNodes().get(wrongNodeIndex));

    shop.simulator.waitFor(
        shop.client.node().getClusterNode().getComparisonAdmin().requestComparisons());
    shop.simulator.runFor(Duration.ofSeconds(90));
    shop.waitUntilTasksEnd();

    assertThat(shop.readValues(ShopFixture.ALIAS)).isEqualTo(expectedValues);
  }

  /** The copy differs before the start or from the first read on, and no operator compares it. */
  @ParameterizedTest
  @CsvSource({"0, false", "1, false", "2, false", "0, true", "1, true", "2, true"})
  void liveReindexDoesNotSwapInAMinorityThatNoComparisonHasFound(
      int wrongNodeIndex, boolean isRunning) {
    ShopFixture shop = startShopWithDestination();
    Map<String, Long> expectedValues = shop.readValues(ShopFixture.ALIAS);
    SimulatedNode wrongNode = shop.cluster.getNodes().get(wrongNodeIndex);
    if (isRunning) {
      startReindexAndCorruptDocument(shop, wrongNode);
    } else {
      corruptDocument(shop, wrongNode);
      shop.simulator.waitFor(shop.startLiveReindex("destination", /* deletesSource= */ true, 5));
    }

    shop.simulator.runFor(Duration.ofMinutes(2));
    shop.waitUntilTasksEnd();

    assertThat(shop.client.getIndex(ShopFixture.ALIAS).name()).isEqualTo("source");
    assertThat(shop.readValues(ShopFixture.ALIAS)).isEqualTo(expectedValues);
  }

  @Test
  void liveReindexDoesNotSwapInAMinorityThatIsLostAfterItWasRead() {
    ShopFixture shop = startShopWithDestination();
    Map<String, Long> expectedValues = shop.readValues(ShopFixture.ALIAS);
    corruptDocument(shop, shop.client.node());
    shop.simulator.waitFor(shop.startLiveReindex("destination", /* deletesSource= */ true, 0.2));
    waitForCopyOfCorruptDocument(shop);

    crashNodeOfTask(shop);

    assertThat(shop.readValues(ShopFixture.ALIAS)).isEqualTo(expectedValues);
  }

  @Test
  void liveReindexDoesNotSwapInACopyThatDiffersOnlyBetweenItsComparisons() {
    ShopFixture shop = startShopWithDestination();
    Map<String, Long> expectedValues = shop.readValues(ShopFixture.ALIAS);
    startReindexAndCorruptDocument(shop, shop.client.node());

    crashNodeOfTask(shop);

    assertThat(shop.readValues(ShopFixture.ALIAS)).isEqualTo(expectedValues);
  }

  /** What a wrong copy has instead of the document {@code id-3}. */
  enum Difference {
    OTHER_VALUE,
    NO_DOCUMENT,
    MISSED_UPDATE,
    MISSED_DELETION
  }

  /** The copy goes wrong after the first comparison, and is down during the second. */
  @ParameterizedTest
  @EnumSource
  void liveReindexCopiesNoDifferenceOfOneCopy(Difference difference) {
    ShopFixture shop = startShopWithDestination();
    shop.simulator.waitFor(shop.startLiveReindex("destination", /* deletesSource= */ true, 0.2));
    shop.simulator.runFor(Duration.ofSeconds(5));
    ShardInfo source =
        shop.cluster.getNewestMap().getShards(shop.client.getIndex("source").id()).getFirst();
    ShardEngine wrongEngine = getEngine(shop.client.node(), source.id());
    Map<String, Long> expectedValues = new HashMap<>(shop.readValues(ShopFixture.ALIAS));
    switch (difference) {
      case OTHER_VALUE -> corruptDocument(shop, shop.client.node());
      case NO_DOCUMENT -> wrongEngine.removeIds(Scenario.PARTITION, List.of("id-3"));
      case MISSED_UPDATE, MISSED_DELETION -> {
        String copiedId = Collections.min(shop.readValues("destination").keySet());
        DocumentState oldState = wrongEngine.getDocumentState(Scenario.PARTITION, copiedId);
        boolean isUpdate = difference == Difference.MISSED_UPDATE;
        shop.client.executeBulk(
            isUpdate
                ? NodeClient.createIndexRequest(ShopFixture.ALIAS, copiedId, "{'value':7}")
                : NodeClient.createDeleteRequest(ShopFixture.ALIAS, copiedId));
        expectedValues.compute(copiedId, (_, _) -> isUpdate ? Long.valueOf(7) : null);
        shop.simulator.runFor(Duration.ofMillis(100));
        wrongEngine.putDocumentState(Scenario.PARTITION, oldState, FeatureVersion.LATEST);
        // A later write advances the position of the task beyond the missed one.
        shop.client.executeBulk(ShopFixture.createWrite(ShopFixture.ALIAS, 99, /* value= */ 1));
        expectedValues.put("id-99", 1L);
      }
    }
    shop.simulator.runFor(Duration.ofSeconds(72));
    assertThat(shop.cluster.getNewestMap().getJobs()).allMatch(Job::isActive);

    crashNodeOfTask(shop);

    assertThat(shop.readValues(ShopFixture.ALIAS)).isEqualTo(expectedValues);
  }

  @Test
  void liveReindexIsCancelledIfItsTwoRunningCopiesDisagree() {
    ShopFixture shop = startShopWithDestination();
    shop.simulator.waitFor(shop.startLiveReindex("destination", /* deletesSource= */ true, 0.2));
    shop.simulator.runFor(Duration.ofSeconds(5));
    corruptDocument(shop, shop.client.node());
    shop.cluster.getNodes().stream()
        .filter(node -> !node.equals(shop.client.node()))
        .findFirst()
        .orElseThrow()
        .crash();

    waitForCopyOfCorruptDocument(shop);

    assertThat(shop.readValues("destination")).doesNotContainKey("id-3");
    assertThat(shop.cluster.getNewestMap().getJobs())
        .singleElement()
        .extracting(job -> job.state().cancellationCause())
        .isEqualTo(CancellationCause.DIFFERING_COPIES);
  }

  /** Runs until the task has ended without that node. */
  private static void crashNodeOfTask(ShopFixture shop) {
    SimulatedNode taskNode = shop.client.node();
    taskNode.crash();
    shop.client =
        new NodeClient(
            shop.cluster,
            shop.cluster.getNodes().stream()
                .filter(node -> !node.equals(taskNode))
                .findFirst()
                .orElseThrow());
    shop.simulator.runFor(Duration.ofSeconds(150));
    shop.waitUntilTasksEnd();
  }

  private static ShopFixture startShopWithDestination() {
    ShopFixture shop = ShopFixture.start(/* seed= */ 1, /* nodeCount= */ 3);
    createIndexOfOnePartition(shop);
    shop.createIndex("destination", /* shardCount= */ 1, /* replicaCount= */ 2);
    shop.client.executeBulk(ShopFixture.createWrite(ShopFixture.ALIAS, 1, /* value= */ 2));
    shop.cluster.waitUntilSettled();
    return shop;
  }

  /** Corrupts {@code id-3} after the first batch, and returns once the task has copied it. */
  private static void startReindexAndCorruptDocument(ShopFixture shop, SimulatedNode node) {
    shop.simulator.waitFor(shop.startLiveReindex("destination", /* deletesSource= */ true, 0.2));
    shop.simulator.runFor(Duration.ofSeconds(5));
    assertThat(shop.readValues("destination")).isNotEmpty().doesNotContainKey("id-3");
    corruptDocument(shop, node);
    waitForCopyOfCorruptDocument(shop);
    assertThat(shop.cluster.getNewestMap().getJobs()).allMatch(Job::isActive);
  }

  /** Also returns if the task ends without it. */
  private static void waitForCopyOfCorruptDocument(ShopFixture shop) {
    while (!shop.readValues("destination").containsKey("id-3")
        && shop.cluster.getNewestMap().getJobs().stream().anyMatch(Job::isActive)) {
      shop.simulator.runFor(Duration.ofSeconds(1));
    }
  }

  /** Gives {@code id-3} the value of {@code id-1} in the source's copy on {@code node}. */
  private static void corruptDocument(ShopFixture shop, SimulatedNode node) {
    ShardInfo source =
        shop.cluster.getNewestMap().getShards(shop.client.getIndex("source").id()).getFirst();
    ShardEngine engine = getEngine(node, source.id());
    DocumentState other = engine.getDocumentState(Scenario.PARTITION, "id-1");
    engine.putDocumentState(
        Scenario.PARTITION,
        new DocumentState("id-3", other.version(), other.sequenceNumber(), other.source(), 0),
        FeatureVersion.LATEST);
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
