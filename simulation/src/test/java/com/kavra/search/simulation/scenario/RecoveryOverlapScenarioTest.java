package com.kavra.search.simulation.scenario;

import static com.kavra.search.simulation.scenario.NodeClient.parseJson;
import static com.kavra.search.simulation.scenario.ShopFixture.ALIAS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.kavra.search.cluster.metadata.MetadataReplica;
import com.kavra.search.cluster.shard.ShardService;
import com.kavra.search.cluster.shard.protocol.ShardCommand;
import com.kavra.search.cluster.shard.protocol.ShardMessages;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.job.Job;
import com.kavra.search.model.job.JobState;
import com.kavra.search.model.mapping.IndexSettings;
import com.kavra.search.replication.simulated.SimulatedNetwork.Hold;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.check.SchemaEpochChecker;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.engine.Listing;
import com.kavra.search.simulation.fault.DiskImage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Tasks, snapshots and mapping changes that overlap a recovery from a lost majority. */
final class RecoveryOverlapScenarioTest {
  private static final String INDEX = SimulatedCluster.INDEX_NAME;

  /** How the destination of a swap loses its majority. */
  enum Loss {
    NODES,
    LOGS,
    WITHHELD_VOTES,
    NODES_AND_METADATA
  }

  /** What a swap does with its source. */
  enum SourceAction {
    BLOCK,
    /** A deletion, for which the survivor has caught up. */
    DELETE,
    /** A deletion, which is deferred because the survivor is behind. */
    RETAIN
  }

  private final RecoveryFixture recovery = new RecoveryFixture(/* seed= */ 1);

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void liveReindexDoesNotSwapInARecoveredDestination(long seed) {
    ShopFixture shop = ShopFixture.start(seed, /* nodeCount= */ 5);
    shop.createIndex("source", /* shardCount= */ 1, /* replicaCount= */ 4, ALIAS);
    shop.createIndex("destination", /* shardCount= */ 1, /* replicaCount= */ 2);
    shop.cluster.waitUntilSettled();
    ShopFixture.writeAll(shop.client, ALIAS, 1);
    ShardInfo shard =
        shop.cluster.getNewestMap().getShards(shop.client.getIndex("destination").id()).getFirst();
    Map<Boolean, List<SimulatedNode>> nodesByIsHost =
        shop.cluster.getNodes().stream()
            .collect(
                Collectors.partitioningBy(node -> shard.membership().isHostedBy(node.getId())));
    shop.client = new NodeClient(shop.cluster, nodesByIsHost.get(false).getFirst());
    SimulatedNode survivor = nodesByIsHost.get(true).getFirst();
    Hold fences =
        shop.cluster
            .getNetwork()
            .holdMessages(message -> message.body().toString().contains("FenceSource"));
    shop.simulator.waitFor(
        shop.startLiveReindex(
            "destination", /* deletesSource= */ true, /* requestsPerSecond= */ 1));
    while (shop.client.countDocuments("destination") < ShopFixture.DOCUMENT_COUNT) {
      assertThat(shop.cluster.getNewestMap().getJobs()).allMatch(Job::isActive);
      shop.simulator.runFor(Duration.ofMillis(500));
    }
    shop.simulator.runFor(Duration.ofMillis(500));
    survivor.crash();
    ShopFixture.writeAll(shop.client, ALIAS, 2);
    shop.simulator.runFor(Duration.ofSeconds(8));
    assertThat(shop.readValues("destination").values()).containsOnly(2L);
    nodesByIsHost.get(true).forEach(SimulatedNode::crash);
    survivor.ensureRunning();
    shop.simulator.runFor(Duration.ofSeconds(15));
    fences.stopHolding();

    shop.client.runRecovery();

    shop.waitUntilTasksEnd();
    assertThat(shop.readValues(ALIAS).values())
        .hasSize(ShopFixture.DOCUMENT_COUNT)
        .containsOnly(2L);
    assertThat(shop.cluster.getNewestMap().getJobs())
        .singleElement()
        .matches(job -> job.state().isCancelled());
  }

  @ParameterizedTest
  @CsvSource({
    "DELETE, false, NODES",
    "RETAIN, false, NODES",
    "DELETE, true, NODES",
    "RETAIN, true, NODES",
    "BLOCK, false, NODES",
    "DELETE, false, LOGS",
    "RETAIN, false, LOGS",
    "DELETE, true, LOGS",
    "RETAIN, true, LOGS",
    "BLOCK, false, LOGS",
    "DELETE, false, WITHHELD_VOTES",
    "RETAIN, false, WITHHELD_VOTES",
    "DELETE, true, WITHHELD_VOTES",
    "RETAIN, true, WITHHELD_VOTES",
    "BLOCK, false, NODES_AND_METADATA"
  })
  void recordedSwapKeepsItsSourceIfTheDestinationIsLost(
      SourceAction action, boolean isSourceMarked, Loss loss) {
    ShopFixture shop = recoverDuringSwap(action, isSourceMarked, loss);

    assertThat(shop.readValues(ALIAS).values())
        .hasSize(ShopFixture.DOCUMENT_COUNT)
        .containsOnly(2L);
    assertThat(shop.cluster.getNewestMap().getJobs())
        .singleElement()
        .matches(job -> job.state().isCancelled());
    assertThat(shop.client.planRecovery().isEmpty()).isTrue();
    ShopFixture.writeAll(shop.client, ALIAS, 3);
    ShopFixture.writeAll(shop.client, "destination", 4);
    assertThat(shop.readValues("source").values()).containsOnly(3L);
  }

  @ParameterizedTest
  @EnumSource(names = {"DELETE", "RETAIN"})
  void recordedSwapKeepsItsSourceIfTheMetadataGroupIsLostToo(SourceAction action) {
    ShopFixture shop =
        recoverDuringSwap(action, /* isSourceMarked= */ false, Loss.NODES_AND_METADATA);

    assertThat(shop.readValues(ALIAS).values()).containsOnly(2L);
  }

  @ParameterizedTest
  @EnumSource(names = {"DELETE", "RETAIN"})
  void swapThatMayHaveBeenPublishedKeepsItsSourceUnderAnotherName(SourceAction action) {
    ShopFixture shop =
        recoverDuringSwap(action, /* isSourceMarked= */ true, Loss.NODES_AND_METADATA);

    Job job = Iterables.getOnlyElement(shop.cluster.getNewestMap().getJobs());
    String retainedName = "replaced-by-task-" + job.id();
    assertThat(shop.readValues(retainedName).values())
        .hasSize(ShopFixture.DOCUMENT_COUNT)
        .containsOnly(2L);
    assertThat(shop.client.executeBulk(ShopFixture.createWrite(retainedName, 0, 3)))
        .containsExactly(403);
    assertThat(job.state().isCancelled()).isFalse();
    assertThat(shop.client.planRecovery().isEmpty()).isTrue();
    ShopFixture.writeAll(shop.client, "source", 3);
    assertThat(shop.readValues("destination").values()).containsOnly(3L);
  }

  @ParameterizedTest
  @EnumSource(names = {"DELETE", "RETAIN"})
  void lateDeletionOfARevertedSwapLeavesTheSourceServing(SourceAction action) {
    List<ShardCommand> deletions = new ArrayList<>();
    ShopFixture shop =
        recoverDuringSwap(
            FeatureVersion.LATEST,
            action,
            Loss.NODES,
            fixture ->
                deletions.add(
                    ShardCommand.DeleteIndex.forSchema(
                        fixture.client.getIndex("source").schema())));

    appendToSource(shop, deletions.getFirst());

    ShopFixture.writeAll(shop.client, ALIAS, 3);
    assertThat(shop.readValues("source").values()).containsOnly(3L);
  }

  @ParameterizedTest
  @EnumSource(names = {"DELETE", "RETAIN"})
  void recoveryDuringASwapAtFeatureVersion4KeepsTheWrites(SourceAction action) {
    ShopFixture shop = recoverDuringSwap(FeatureVersion.V4, action, Loss.NODES, _ -> {});

    assertThat(shop.readValues(ALIAS).values())
        .hasSize(ShopFixture.DOCUMENT_COUNT)
        .containsOnly(2L);
    ShopFixture.writeAll(shop.client, "source", 3);
  }

  private static ShopFixture recoverDuringSwap(
      SourceAction action, boolean isSourceMarked, Loss loss) {
    return recoverDuringSwap(
        FeatureVersion.LATEST,
        action,
        loss,
        shop -> {
          if (isSourceMarked) {
            appendToSource(shop, new ShardCommand.DeleteIndex());
          }
        });
  }

  private static void appendToSource(ShopFixture shop, ShardCommand command) {
    ShardId source =
        shop.cluster.getNewestMap().getShards(shop.client.getIndex("source").id()).getFirst().id();
    shop.simulator.waitFor(
        shop.cluster.findLeader(source).orElseThrow().findReplica(source).appendCommand(command));
  }

  /**
   * Loses the destination's majority while the swap is pending. Its survivor has only the value 1,
   * except with {@code DELETE}. Every node has a voter of the source, which has the value 2.
   */
  private static ShopFixture recoverDuringSwap(
      FeatureVersion version,
      SourceAction action,
      Loss loss,
      Consumer<ShopFixture> actionAfterLoss) {
    ShopFixture shop = ShopFixture.start(/* seed= */ 1, /* nodeCount= */ 5, version);
    shop.client.createIndex(
        "source",
        "{'number_of_shards':1,'number_of_replicas':4,'max_voters':5}",
        Listing.MAPPING,
        ALIAS);
    shop.createIndex("destination", /* shardCount= */ 1, /* replicaCount= */ 2);
    shop.cluster.waitUntilSettled();
    ShopFixture.writeAll(shop.client, ALIAS, 1);
    ShardInfo shard =
        shop.cluster.getNewestMap().getShards(shop.client.getIndex("destination").id()).getFirst();
    Map<Boolean, List<SimulatedNode>> nodesByIsHost =
        shop.cluster.getNodes().stream()
            .collect(
                Collectors.partitioningBy(node -> shard.membership().isHostedBy(node.getId())));
    shop.client = new NodeClient(shop.cluster, nodesByIsHost.get(false).getFirst());
    SimulatedNode survivor = nodesByIsHost.get(true).getFirst();
    Hold fences =
        shop.cluster
            .getNetwork()
            .holdMessages(message -> message.body().toString().contains("FenceSource"));
    shop.simulator.waitFor(shop.startLiveReindex("destination", action != SourceAction.BLOCK, 1));
    while (shop.client.countDocuments("destination") < ShopFixture.DOCUMENT_COUNT) {
      shop.simulator.runFor(Duration.ofMillis(500));
    }
    shop.simulator.runFor(Duration.ofMillis(500));
    if (action != SourceAction.DELETE) {
      survivor.crash();
    }
    ShopFixture.writeAll(shop.client, ALIAS, 2);
    shop.simulator.runFor(Duration.ofSeconds(8));
    fences.stopHolding();
    shop.simulator.waitUntil(
        () ->
            shop.cluster.getNewestMap().getJobs().stream()
                .anyMatch(job -> job.state().cutover() == JobState.Cutover.SWAPPING));
    nodesByIsHost.get(true).forEach(SimulatedNode::crash);
    if (loss == Loss.LOGS) {
      List<SimulatedNode> damagedNodes = nodesByIsHost.get(true).subList(1, 3);
      RecoveryFixture.damageLogs(damagedNodes, ShardService.toGroupId(shard.id()));
      damagedNodes.forEach(SimulatedNode::ensureRunning);
    } else if (loss == Loss.WITHHELD_VOTES) {
      SimulatedNode rebootedNode = nodesByIsHost.get(true).getLast();
      rebootedNode.getMachine().clearSharedMemory();
      rebootedNode.ensureRunning();
    }
    survivor.ensureRunning();
    shop.simulator.runFor(Duration.ofSeconds(15));
    assertThat(shop.cluster.getNewestMap().getSchemaChanges())
        .singleElement()
        .matches(change -> change.deletedIndices().isEmpty() == (action != SourceAction.DELETE));
    actionAfterLoss.accept(shop);
    boolean losesMetadataGroup = loss == Loss.NODES_AND_METADATA;
    if (losesMetadataGroup) {
      // Long enough for the stored maps to have the swap.
      shop.simulator.runFor(Duration.ofSeconds(35));
      List<SimulatedNode> nodes =
          shop.cluster.getNodes().stream().filter(SimulatedNode::isRunning).toList();
      loseMetadataLogs(shop, nodes);
    }
    assertThat(shop.client.planRecovery().groups().stream().anyMatch(lost -> lost.shard() == null))
        .isEqualTo(losesMetadataGroup);
    shop.client.runRecovery();
    shop.waitUntilTasksEnd();
    return shop;
  }

  /** The opening of a restore advances the epoch of each index that has one of its aliases. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreDoesNotReuseAnEpochThatTheMapHasLost(boolean isResumedByController) {
    ShopFixture shop = ShopFixture.start(/* seed= */ 1, /* nodeCount= */ 5);
    shop.createIndex(INDEX, /* shardCount= */ 2, /* replicaCount= */ 2, ALIAS);
    ShopFixture.writeAll(shop.client, ALIAS, 1);
    shop.simulator.waitFor(shop.startSnapshot("first", ALIAS));
    Hold downloads = holdDownloads(shop);
    CompletableFuture<Void> restore =
        shop.startRestore(shop.awaitSnapshots().getFirst(), "restored");
    shop.simulator.runFor(Duration.ofSeconds(2));
    List<SimulatedNode> nodes = shop.cluster.getNodes();
    List<DiskImage> storedMaps =
        nodes.stream()
            .map(node -> DiskImage.capture(node.getDataDirectory().resolve("member/membership")))
            .toList();
    shop.simulator.waitFor(addField(shop.client, "stock"));
    downloads.release();
    shop.simulator.waitFor(restore);
    nodes.forEach(SimulatedNode::crash);
    storedMaps.forEach(DiskImage::restore);
    loseMetadataLogs(shop, nodes);
    Set<ShardId> delayedShards =
        shop.cluster.getNewestMap().getShards().stream()
            .filter(
                shard ->
                    isResumedByController
                        || shard.indexId().equals(shop.client.getIndex(INDEX).id()))
            .map(ShardInfo::id)
            .collect(Collectors.toSet());
    Hold surveys =
        shop.cluster
            .getNetwork()
            .holdMessages(
                message ->
                    message.body() instanceof ShardMessages.CommandRequest request
                        && request.command() instanceof ShardCommand.DescribeShard
                        && delayedShards.contains(request.shardId()));
    if (!isResumedByController) {
      holdDownloads(shop);
    }

    CompletableFuture<?> completion = shop.client.startRecovery();
    shop.simulator.runFor(Duration.ofSeconds(70));
    surveys.stopHolding();
    shop.simulator.waitFor(completion);
    shop.awaitSnapshots();

    assertThat(shop.client.getIndex(INDEX).schema().mapping().findField("stock")).isNotNull();
    assertThat(shop.readValues("restored")).hasSize(ShopFixture.DOCUMENT_COUNT);
  }

  private static Hold holdDownloads(ShopFixture shop) {
    return shop.cluster
        .getNetwork()
        .holdMessages(message -> message.typeName().equals("snapshot.download"));
  }

  @Test
  void recoveredMapHasTheRepositoryOfTheLastSecond() {
    SimulatedCluster cluster = SimulatedCluster.start(/* seed= */ 1, 3, SimulationSettings.DEFAULT);
    cluster.createIndex(1, 1);
    ShopFixture shop = new ShopFixture(NodeClient.connectToController(cluster));
    shop.simulator.runFor(Duration.ofSeconds(1));
    loseMetadataLogs(shop, cluster.getNodes());

    shop.client.runRecovery();

    assertThat(cluster.getNewestMap().getRepositories())
        .containsExactly(SnapshotScenario.REPOSITORY);
  }

  /** Restarts {@code nodes} with unreadable logs of the metadata group. */
  static void loseMetadataLogs(ShopFixture shop, List<SimulatedNode> nodes) {
    nodes.forEach(SimulatedNode::crash);
    RecoveryFixture.damageLogs(
        nodes.stream()
            .filter(node -> RecoveryFixture.hasLog(node, MetadataReplica.GROUP_ID))
            .toList(),
        MetadataReplica.GROUP_ID);
    nodes.forEach(SimulatedNode::ensureRunning);
    shop.simulator.runFor(Duration.ofSeconds(15));
  }

  /** The restarted node finds the damage only after the expulsion. */
  @Test
  void secondPlanDeletesNoCopyThatWasConfirmedAsASurvivor() {
    ShopFixture shop = ShopFixture.start(/* seed= */ 1, /* nodeCount= */ 5);
    shop.createIndex(INDEX, /* shardCount= */ 1, /* replicaCount= */ 4);
    shop.cluster.waitUntilSettled();
    ShopFixture.writeAll(shop.client, INDEX, 1);
    ShardInfo shard = shop.cluster.getNewestMap().getShards().iterator().next();
    List<SimulatedNode> survivors =
        shop.cluster.getNodes().stream()
            .filter(node -> shard.getVoters().contains(node.getId()))
            .limit(2)
            .toList();
    SimulatedNode outdated = survivors.getFirst();
    SimulatedNode unreadable = survivors.getLast();
    outdated.crash();
    shop.simulator.runFor(Duration.ofSeconds(3));
    ShopFixture.writeAll(new NodeClient(shop.cluster, unreadable), INDEX, 2);
    // The acknowledging majority need not include that node.
    shop.simulator.runFor(Duration.ofSeconds(1));
    shop.cluster.getNodes().forEach(SimulatedNode::crash);
    List<DiskImage> intactVotes =
        RecoveryFixture.damageLogs(List.of(unreadable), ShardService.toGroupId(shard.id()));
    survivors.forEach(SimulatedNode::ensureRunning);
    shop.simulator.runFor(Duration.ofSeconds(15));
    shop.client = new NodeClient(shop.cluster, outdated);
    assertThat(shop.client.planRecovery().groups())
        .hasSize(2)
        .last()
        .matches(group -> group.survivors().contains(unreadable.getId()));

    assertThat(shop.client.awaitStatus(shop.client.startRecovery())).isEqualTo(409);

    intactVotes.forEach(DiskImage::restore);
    unreadable.restart();
    shop.simulator.runFor(Duration.ofSeconds(15));
    shop.client.runRecovery();
    assertThat(shop.readValues(INDEX).values()).containsOnly(2L);
  }

  @Test
  void snapshotTakesNoPartitionFromASuspendedSurvivor() {
    recovery.loseSourceThatMissedAMove(client -> ShopFixture.writeAll(client, INDEX, 7));

    assertSnapshotDuringRecoveryEqualsIndex();
  }

  @Test
  void snapshotHasTheGenerationThatTheMapHasLost() {
    recovery.loseRolloverFromMap();
    recovery.connectToNodeThatLeadsNoShard();

    assertSnapshotDuringRecoveryEqualsIndex();
  }

  @Test
  void mappingChangeDoesNotReuseAnEpochThatTheMapHasLost() {
    recovery.loseChangeFromMap(client -> addField(client, "stock"));
    recovery.connectToNodeThatLeadsNoShard();
    NodeClient client = recovery.getClient();
    Simulator simulator = client.cluster().getSimulator();
    SchemaEpochChecker.attach(client.cluster());
    Hold surveys = recovery.holdCommands(ShardCommand.DescribeShard.class);
    CompletableFuture<?> completion = client.startRecovery();

    for (int i = 0; i < 300; i++) {
      var _ = addField(client, "weight");
      simulator.runFor(Duration.ofMillis(10));
    }
    assertThat(surveys.getHeldCount()).isPositive();
    assertThat(client.awaitStatus(addField(client, "weight"))).isEqualTo(503);
    surveys.release();
    simulator.waitFor(completion);
    simulator.waitFor(addField(client, "weight"));

    assertThat(client.getIndex(INDEX).schema().mapping().getVisibleFields())
        .map(field -> field.name())
        .contains("stock", "weight");
  }

  @Test
  void generationThatASecondRecoveryReopensDuplicatesNoId() {
    List<DiskImage> intactVotes = recovery.reviveIdsOfAnUnreadableGeneration();
    NodeClient client = recovery.getClient();
    // The restarted node finds the damage only after the expulsion, so this run may get 409.
    client.awaitStatus(client.startRecovery());
    client.runRecovery();
    assertThat(client.planRecovery().groups()).isNotEmpty();
    intactVotes.forEach(DiskImage::restore);

    client.runRecovery();

    assertThat(client.countDocuments(INDEX)).isEqualTo(20);
    client.fillIndex(INDEX, 20);
  }

  @Test
  void mappingChangeDoesNotReuseTheEpochOfAClosedShard() {
    recovery.abandonOnlyShardWithChange(client -> addField(client, "stock"));
    NodeClient client = recovery.getClient();
    SchemaEpochChecker.attach(client.cluster());

    assertThat(client.awaitStatus(addField(client, "weight"))).isEqualTo(503);
    client.runRecovery();
    client.cluster().getSimulator().waitFor(addField(client, "weight"));

    assertThat(client.getIndex(INDEX).schema().mapping().getVisibleFields())
        .map(field -> field.name())
        .contains("stock", "weight");
  }

  @Test
  void settingsFollowTheSchemaThatTheMapAdopts() {
    JsonNode settings =
        parseJson(
            "{'max_result_window':500,'similarity.short':{'type':'BM25','b':0.5},'analysis.filter.words':{'type':'synonym','synonyms':['couch, settee']}}");
    recovery.loseChangeFromMap(client -> client.getAdmin().updateSettings(INDEX, settings));
    NodeClient client = recovery.getClient();

    client.runRecovery();
    client.cluster().waitUntilSettled();

    assertThat(client.getIndex(INDEX).settings().values())
        .containsAllEntriesOf(IndexSettings.parse(settings).values());
  }

  private static CompletableFuture<Void> addField(NodeClient client, String name) {
    return client
        .getAdmin()
        .putMapping(INDEX, parseJson("{'properties':{'%s':{'type':'long'}}}".formatted(name)));
  }

  private void assertSnapshotDuringRecoveryEqualsIndex() {
    NodeClient client = recovery.getClient();
    Hold surveys = recovery.holdCommands(ShardCommand.DescribeShard.class);
    CompletableFuture<?> completion = client.startRecovery();
    client.cluster().getSimulator().waitUntil(() -> surveys.getHeldCount() > 0);
    ShopFixture shop = new ShopFixture(client);

    shop.simulator.waitFor(shop.startSnapshot("overlapping", INDEX));
    shop.simulator.runFor(Duration.ofSeconds(5));
    surveys.release();
    shop.simulator.waitFor(completion);

    shop.restoreSnapshot(shop.awaitSnapshots().getFirst(), "restored");
    assertThat(shop.readValues("restored")).isEqualTo(shop.readValues(INDEX));
  }
}
