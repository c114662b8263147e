package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.snapshot.RestoreOptions;
import com.kavra.search.cluster.snapshot.SnapshotAdmin;
import com.kavra.search.cluster.snapshot.SnapshotInfo;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.job.Job;
import com.kavra.search.model.job.JobState;
import com.kavra.search.model.mapping.IndexSettings;
import com.kavra.search.replication.simulated.SimulatedNetwork.Hold;
import com.kavra.search.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A voter of both indices is down during a live reindex that is to delete its source. */
final class RetainedSourceScenarioTest {
  private ShopFixture shop;
  private List<SimulatedNode> destinationVoters;
  private SimulatedNode absentVoter;

  @ParameterizedTest
  @EnumSource(names = {"V4", "V5"})
  void recoveryFromThatVoterFindsTheSource(FeatureVersion version) {
    createIndices(version);
    absentVoter.crash();
    String retainedName = runReindex();
    destinationVoters.forEach(SimulatedNode::crash);
    absentVoter.ensureRunning();
    shop.simulator.runFor(Duration.ofSeconds(15));

    shop.client.runRecovery();
    shop.simulator.runFor(Duration.ofSeconds(60));

    assertThat(shop.readValues(ShopFixture.ALIAS)).isEmpty();
    assertThat(listIndexNames()).containsExactlyInAnyOrder("destination", retainedName);
    assertThat(shop.readValues("replaced-by-task-*")).hasSize(ShopFixture.DOCUMENT_COUNT);
  }

  @Test
  void sourceIsDeletedAtTheSwapIfEveryVoterRuns() {
    createIndices(FeatureVersion.LATEST);
    Set<String> names = new HashSet<>();
    shop.client
        .node()
        .getClusterNode()
        .getMapSource()
        .addListener(map -> map.getIndices().forEach(index -> names.add(index.name())));

    runReindex();

    assertThat(listIndexNames()).containsExactly("destination");
    assertThat(names).containsExactlyInAnyOrder("source", "destination");
  }

  @Test
  void sourceIsHiddenFromPatternsAndDeletedOnceTheVoterHasCaughtUp() {
    createIndices(FeatureVersion.LATEST);
    absentVoter.crash();
    String retainedName = runReindex();
    ShopFixture.writeAll(shop.client, "source", 2);
    assertThat(shop.readValues("*").values()).containsOnly(2L);
    assertThat(shop.readValues(retainedName).values()).containsOnly(1L);
    assertThat(shop.client.executeBulk(ShopFixture.createWrite(retainedName, 0, 3)))
        .containsExactly(403);
    shop.cluster.getNodes().forEach(SimulatedNode::crash);

    shop.cluster.getNodes().forEach(SimulatedNode::ensureRunning);
    shop.simulator.runFor(Duration.ofSeconds(30));

    assertThat(listIndexNames()).containsExactly("destination");
    assertThat(shop.readValues("source").values()).containsOnly(2L);
  }

  @Test
  void sourceIsRetainedWhileARunningVoterReceivesNoEntries() {
    createIndices(FeatureVersion.LATEST);
    absentVoter.crash();
    String retainedName = runReindex();
    Hold entries =
        shop.cluster
            .getNetwork()
            .holdMessages(
                message ->
                    message.toHost().equals(absentVoter.getName())
                        && message.typeName().startsWith("raft."));
    absentVoter.ensureRunning();

    shop.simulator.runFor(Duration.ofSeconds(10));

    assertThat(entries.getHeldCount()).isPositive();
    assertThat(shop.cluster.getNewestMap().isReachable(absentVoter.getId())).isTrue();
    assertThat(listIndexNames()).contains(retainedName);
    entries.stopHolding();
    shop.simulator.waitUntil(() -> !listIndexNames().contains(retainedName));
  }

  @Test
  void sourceThatAClientHasChangedIsNotDeleted() {
    createIndices(FeatureVersion.LATEST);
    absentVoter.crash();
    String retainedName = runReindex();
    shop.simulator.waitFor(
        shop.client
            .getAdmin()
            .updateSettings(retainedName, NodeClient.parseJson("{'blocks.write':false}")));

    absentVoter.ensureRunning();
    shop.simulator.runFor(Duration.ofSeconds(30));

    assertThat(shop.readValues("replaced-by-task-*")).hasSize(ShopFixture.DOCUMENT_COUNT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void snapshotThatOverlapsTheSwapHasTheNameOfTheSource(boolean isQueued) {
    createIndices(FeatureVersion.LATEST);
    absentVoter.crash();
    shop.simulator.runFor(Duration.ofSeconds(5));
    Hold captures =
        shop.cluster
            .getNetwork()
            .holdMessages(message -> message.typeName().equals("snapshot.capture"));
    if (isQueued) {
      shop.simulator.waitFor(shop.startSnapshot("earlier", "source"));
    }
    shop.simulator.waitFor(shop.startSnapshot("overlapping", "source"));
    String retainedName = runReindex();
    captures.release();
    SnapshotInfo snapshot = shop.awaitSnapshots().getLast();
    shop.deleteIndex(retainedName + ",destination");

    SnapshotAdmin admin = shop.client.node().getClusterNode().getSnapshotAdmin();
    RestoreOptions options =
        new RestoreOptions(
            map -> List.copyOf(map.getIndices()),
            UnaryOperator.identity(),
            /* includeAliases= */ true,
            UnaryOperator.identity(),
            IndexSettings.DEFAULTS);
    shop.simulator.waitFor(admin.startRestore(snapshot, options).thenCompose(admin::awaitJob));

    assertThat(listIndexNames()).containsExactly("source");
    ShopFixture.writeAll(shop.client, ShopFixture.ALIAS, 2);
  }

  private void createIndices(FeatureVersion version) {
    shop = ShopFixture.start(/* seed= */ 1, /* nodeCount= */ 4, version);
    shop.createIndex("source", /* shardCount= */ 1, /* replicaCount= */ 2, ShopFixture.ALIAS);
    shop.createIndex("destination", /* shardCount= */ 1, /* replicaCount= */ 2);
    ShopFixture.writeAll(shop.client, ShopFixture.ALIAS, 1);
    shop.cluster.waitUntilSettled();
    destinationVoters = listVoters("destination");
    absentVoter =
        listVoters("source").stream().filter(destinationVoters::contains).findFirst().orElseThrow();
    shop.client =
        new NodeClient(
            shop.cluster,
            shop.cluster.getNodes().stream()
                .filter(node -> !destinationVoters.contains(node))
                .findFirst()
                .orElseThrow());
  }

  /** Returns the name that the source has if it is retained. */
  private String runReindex() {
    shop.simulator.runFor(Duration.ofSeconds(3));
    Job job =
        shop.simulator.waitFor(
            shop.startLiveReindex("destination", /* deletesSource= */ true, JobState.UNTHROTTLED));
    shop.waitUntilTasksEnd();
    assertThat(shop.client.getIndex("source").name()).isEqualTo("destination");
    return "replaced-by-task-" + job.id();
  }

  private List<SimulatedNode> listVoters(String indexName) {
    ShardInfo shard =
        shop.cluster.getNewestMap().getShards(shop.client.getIndex(indexName).id()).getFirst();
    return shop.cluster.getNodes().stream()
        .filter(node -> shard.getVoters().contains(node.getId()))
        .toList();
  }

  private List<String> listIndexNames() {
    return shop.cluster.getNewestMap().getIndices().stream().map(IndexMetadata::name).toList();
  }
}
