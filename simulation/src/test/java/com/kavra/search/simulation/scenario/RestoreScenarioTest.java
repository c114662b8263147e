package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.cluster.metadata.MetadataReplica;
import com.kavra.search.cluster.shard.ShardService;
import com.kavra.search.cluster.shard.protocol.ShardCommand;
import com.kavra.search.cluster.shard.protocol.ShardMessages;
import com.kavra.search.cluster.snapshot.RestoreOptions;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.cluster.SnapshotJob;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.model.document.WriteRequest;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.model.mapping.IndexSettings;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.workload.InsertWorkload;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore ends whatever fails, with all of its indices or with none. */
@ParameterizedClass(name = "seed {0}")
@ValueSource(longs = {1, 2})
final class RestoreScenarioTest {
  private static final String ONE_COPY = "{\"number_of_replicas\": 0}";

  private final SnapshotScenario scenario;
  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final SimulatedNode victim;

  RestoreScenarioTest(long seed) {
    scenario = new SnapshotScenario(seed);
    cluster = scenario.cluster;
    simulator = scenario.simulator;
    victim = scenario.getOtherNodes().getFirst();
    scenario.createWideIndex(/* replicaCount= */ 2);
    scenario.awaitFailure(scenario.startSnapshot("first", "listings", "wide"));
  }

  @Test
  void restoreBehindTheDeletionOfItsSnapshotGets404() {
    scenario.client = victim;
    var uploads = scenario.holdMessages("snapshot.upload");
    scenario.startSnapshot("second", "wide");
    simulator.waitFor(
        scenario
            .getAdmin()
            .startDeletion(
                SnapshotScenario.REPOSITORY, "first", List.of(scenario.getSnapshot("first"))));
    CompletableFuture<Void> restore =
        scenario.getAdmin().awaitJob(scenario.startRestore("first", "{}"));

    uploads.release();

    assertThat(new NodeClient(cluster, victim).awaitStatus(restore)).isEqualTo(404);
  }

  @Test
  void indexSettingsReachTheSchemaOfTheShards() {
    scenario.assertRestored(
        scenario.startRestore(
            "first",
            """
        {"max_result_window": 50000, "analysis.analyzer.folded.tokenizer": "standard"}"""));

    for (ShardInfo shard :
        cluster.getNewestMap().getShards(scenario.getIndex("restored-listings").id())) {
      IndexSchema schema =
          cluster
              .findNewestReplica(shard.id())
              .orElseThrow()
              .getStateMachine()
              .getMetadata()
              .getSchema();
      assertThat(schema.maxResultWindow()).isEqualTo(50_000);
      assertThat(schema.analysis().analyzers()).containsOnlyKeys("folded");
    }
  }

  @Test
  void mappingOverItsFieldLimitIsRestored() {
    simulator.waitFor(
        scenario
            .client
            .getClusterNode()
            .getAdmin()
            .updateSettings(
                "listings", Json.MAPPER.readTree("{\"mapping.total_fields.limit\": 1}")));
    scenario.createSnapshot("second");

    scenario.assertRestored(scenario.startRestore("second", "{}"));
  }

  @Test
  void storedMapShowsTheEndOfARestoreAtOnce() {
    var downloads = scenario.holdMessages("snapshot.download");
    SnapshotJob job = scenario.startRestore("first", "{}");
    simulator.runFor(Duration.ofSeconds(3));
    downloads.release();
    scenario.assertRestored(job);
    simulator.runFor(Duration.ofMillis(200));

    victim.restart();

    assertThat(victim.getMap().getIndices()).allMatch(IndexMetadata::open);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void recoveryKeepsAnIndexThatOpenedJustBeforeACrash(boolean isRestored) {
    String name = "restored-listings";
    if (isRestored) {
      scenario.startRestore("first", "{}");
    } else {
      scenario.client.getClusterNode().getAdmin().autoCreateIndex(name);
    }
    simulator.waitUntil(
        () ->
            victim.getMap().getIndices().size() > 2
                && victim.getReplicas().size() == victim.getMap().getShards().size());
    // The node's polls and its metadata log fall behind, while its shards stay current.
    cluster
        .getNetwork()
        .holdMessages(
            message ->
                message.toHost().equals(victim.getName())
                    && (message.typeName().equals("membership.poll")
                        || message
                            .body()
                            .toString()
                            .contains("groupId=" + MetadataReplica.GROUP_ID)));
    simulator.waitUntil(
        () -> cluster.getNewestMap().getIndices().stream().allMatch(IndexMetadata::open));
    cluster.getNodes().forEach(SimulatedNode::crash);
    victim.ensureRunning();
    assertThat(victim.getMap().getIndices())
        .allMatch(
            index ->
                victim.getMap().getNewestDefinition(index.id()).open()
                    && !victim.getMap().getRouting(index.id()).getGenerations().isEmpty());
    simulator.runFor(Duration.ofSeconds(5));

    NodeClient client = new NodeClient(cluster, victim);
    client.runRecovery();
    simulator.runFor(Duration.ofSeconds(10));

    assertThat(client.countDocuments(name))
        .isEqualTo(isRestored ? SnapshotScenario.DOCUMENT_COUNT : 0);
  }

  @Test
  void invalidAnalysisSettingsAreRefused() {
    assertThatThrownBy(
            () ->
                scenario.startRestore(
                    "first", "{\"analysis.analyzer.folded.tokenizer\": \"absent\"}"))
        .hasStackTraceContaining("[absent]");
  }

  @Test
  void writeToARestoredAliasCreatesNoIndex() {
    var downloads = scenario.holdMessages("snapshot.download");
    SnapshotJob job = scenario.startRestore("first", "{}");

    new InsertWorkload().insertDocument(scenario.client.getClusterNode(), "restored-live");
    simulator.runFor(Duration.ofSeconds(5));
    downloads.release();

    scenario.assertRestored(job);
    assertThat(scenario.getIndex("restored-live").name()).isEqualTo("restored-wide");
  }

  @Test
  void bulkItemsForARestoredIndexFailAloneAndAtOnce() {
    scenario.holdMessages("snapshot.download");
    scenario.startRestore("first", "{}");

    CompletableFuture<List<WriteOutcome>> outcomes =
        new NodeClient(cluster, scenario.client)
            .startBulk(
                Stream.of("restored-wide", "listings", "restored-live", "listings")
                    .map(name -> NodeClient.createIndexRequest(name, "a", "{'value':1}"))
                    .toArray(WriteRequest[]::new));
    simulator.runFor(Duration.ofSeconds(1));

    assertThat(outcomes.thenApply(NodeClient::getStatuses))
        .isCompletedWithValue(List.of(503, 200, 503, 200));
  }

  @Test
  void deletingACompleteIndexCancelsTheRestore() {
    var commands =
        cluster
            .getNetwork()
            .holdMessages(
                message ->
                    message.body() instanceof ShardMessages.CommandRequest request
                        && request.command() instanceof ShardCommand.Restore restore
                        && restore.partitions().size() > 1);
    SnapshotJob job = scenario.startRestore("first", "{}");
    simulator.runFor(Duration.ofSeconds(1));
    assertThat(commands.getHeldCount()).isPositive();

    simulator.waitFor(
        scenario.client.getClusterNode().getAdmin().deleteIndices("restored-listings"));
    commands.release();

    assertFailedCleanly(job, "index [restored-listings] was deleted");
  }

  @Test
  void failedRestoreIsNoSuccessAfterARepeatHasReplacedItsRecord() {
    SnapshotJob failed = runFailingRestore();

    scenario.assertRestorable("first");

    assertThat(cluster.getNewestMap().getSnapshotJobs()).isEmpty();
    assertThatThrownBy(() -> simulator.waitFor(scenario.getAdmin().awaitJob(failed)))
        .hasMessageContaining("cannot restore snapshot [backups:first]");
  }

  @Test
  void restoreOfOtherIndicesKeepsTheRecordOfAFailure() {
    SnapshotJob failed = runFailingRestore();
    RestoreOptions options =
        new RestoreOptions(
            map -> List.copyOf(map.getIndices()),
            "other-"::concat,
            true,
            "other-"::concat,
            IndexSettings.parse(Json.MAPPER.readTree("{}")));

    simulator.waitFor(
        scenario
            .getAdmin()
            .startRestore(scenario.getSnapshot("first"), options)
            .thenCompose(scenario.getAdmin()::awaitJob));

    assertThat(scenario.awaitFailure(failed)).contains("was deleted");
  }

  @Test
  void restoreFailsOnceTheOnlyNodeOfAShardIsLost() {
    var downloads = scenario.holdMessages("snapshot.download");
    SnapshotJob job = scenario.startRestore("first", ONE_COPY);
    simulator.runFor(Duration.ofSeconds(2));

    victim.crash();
    downloads.release();

    assertFailedCleanly(job, "without the lost nodes [" + victim.getName() + "]");
  }

  /** A damaged voter is removed and added again after it has downloaded the files. */
  @Test
  void restoreEntryThatFollowsAVoterChangeReachesEveryCopy() {
    var entries =
        cluster
            .getNetwork()
            .holdMessages(
                message ->
                    message.body() instanceof ShardMessages.CommandRequest request
                        && request.command() instanceof ShardCommand.Restore);
    SnapshotJob job = scenario.startRestore("first", "{}");
    simulator.runFor(Duration.ofSeconds(2));
    ClusterMap map = cluster.getNewestMap();
    List<ShardInfo> shards =
        map.getShards().stream().filter(shard -> !map.getIndex(shard.indexId()).open()).toList();
    victim.crash();
    shards.forEach(
        shard -> RecoveryFixture.damageLogs(List.of(victim), ShardService.toGroupId(shard.id())));
    victim.ensureRunning();
    simulator.runFor(Duration.ofSeconds(15));
    assertThat(shards)
        .isNotEmpty()
        .allMatch(
            shard ->
                cluster.getNewestMap().getShard(shard.id()).membership().changeNumber()
                    > shard.membership().changeNumber());
    assertThat(cluster.getNewestMap().isSnapshotJobActive(job.id())).isTrue();

    entries.release();

    scenario.assertRestored(job);
    cluster.waitUntilSettled();
  }

  @Test
  void restoreContinuesWithoutAVoterWhoseDiskHangs() {
    scenario.assertRestored(startRestoreWithHungDisk("{}"));
  }

  @Test
  void restoreFailsIfTheOnlyDiskOfAShardHangs() {
    SnapshotJob job = startRestoreWithHungDisk(ONE_COPY);
    scenario.awaitFailure(job);
    victim.ensureRunning();

    assertFailedCleanly(job, "does not complete its file operations");
  }

  @Test
  void restoreThatWouldUseTheDiskReserveFails() {
    cluster.getNodes().forEach(node -> node.getMachine().fillDisk(/* freeBytes= */ 512 << 10));

    assertFailedCleanly(scenario.startRestore("first", "{}"), "not enough disk space");
  }

  private SnapshotJob runFailingRestore() {
    var downloads = scenario.holdMessages("snapshot.download");
    SnapshotJob job = scenario.startRestore("first", "{}");
    simulator.waitFor(
        scenario.client.getClusterNode().getAdmin().deleteIndices("restored-listings"));
    downloads.release();
    assertThat(scenario.awaitFailure(job)).contains("was deleted");
    return job;
  }

  private SnapshotJob startRestoreWithHungDisk(String settings) {
    var downloads = scenario.holdMessages("snapshot.download");
    SnapshotJob job = scenario.startRestore("first", settings);
    simulator.runFor(Duration.ofSeconds(2));
    victim.getProcess().blockDisk();
    downloads.release();
    return job;
  }

  private void assertFailedCleanly(SnapshotJob job, String expectedCause) {
    assertThat(scenario.awaitFailure(job)).contains(expectedCause);
    assertThat(cluster.getNewestMap().getIndices())
        .extracting(IndexMetadata::name)
        .containsExactlyInAnyOrder("listings", "wide");
    scenario.createSnapshot("second");
  }
}
