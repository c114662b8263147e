package com.kavra.search.simulation.scenario;

import static com.kavra.search.simulation.scenario.ShopFixture.ALIAS;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.AliasAction;
import com.kavra.search.cluster.snapshot.SnapshotInfo;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.fault.DiskImage;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Faults whose fixes need feature version 5. Each case also runs with that version, and passes. */
final class UnfinalizedScenarioTest {
  @Test
  void finalizedClusterPassesEveryCase() {
    assertRolledBackDiskDoesNotVote(FeatureVersion.V5);
    assertSwapInTwoRequestsChangesTheTerm(FeatureVersion.V5);
    assertQueuedSnapshotHasItsAlias(FeatureVersion.V5);
  }

  @Test
  @ExpectedToFail(
      value = "release 0.4.0 does not report the end of its log to a rebooted voter",
      withExceptions = AssertionError.class)
  void rolledBackDiskDoesNotVote() {
    assertRolledBackDiskDoesNotVote(FeatureVersion.V4);
  }

  @Test
  @ExpectedToFail(
      value = "a map of feature version 4 does not record released names",
      withExceptions = AssertionError.class)
  void swapInTwoRequestsChangesTheTerm() {
    assertSwapInTwoRequestsChangesTheTerm(FeatureVersion.V4);
  }

  @Test
  @ExpectedToFail(
      value = "a snapshot job of feature version 4 does not store the aliases",
      withExceptions = AssertionError.class)
  void queuedSnapshotHasItsAlias() {
    assertQueuedSnapshotHasItsAlias(FeatureVersion.V4);
  }

  private static void assertRolledBackDiskDoesNotVote(FeatureVersion version) {
    ShopFixture shop = startCluster(version, /* nodeCount= */ 3);
    SimulatedNode intact = shop.cluster.getNodes().get(0);
    SimulatedNode restored = shop.cluster.getNodes().get(1);
    SimulatedNode outdated = shop.cluster.getNodes().get(2);
    outdated.crash();
    shop.simulator.runFor(Duration.ofSeconds(5));
    DiskImage backup = DiskImage.capture(restored.getDataDirectory());
    ShopFixture.writeAll(new NodeClient(shop.cluster, intact), ALIAS, 2);
    List.of(intact, restored).forEach(SimulatedNode::crash);
    backup.restore();

    List.of(restored, outdated).forEach(SimulatedNode::ensureRunning);
    shop.simulator.runFor(Duration.ofSeconds(20));

    assertThat(outdated.getMap().getShards(shop.client.getIndex(ALIAS).id()))
        .noneMatch(shard -> outdated.findReplica(shard.id()).getGroup().getStatus().isRecovered());
  }

  private static void assertSwapInTwoRequestsChangesTheTerm(FeatureVersion version) {
    ShopFixture shop = startCluster(version, /* nodeCount= */ 3);
    long firstTerm = shop.client.getIndex(ALIAS).getPrimaryTerm();

    shop.updateAliases(new AliasAction(AliasAction.Type.REMOVE, "first", ALIAS));
    shop.updateAliases(new AliasAction(AliasAction.Type.ADD, "second", ALIAS));

    assertThat(shop.client.getIndex(ALIAS).getPrimaryTerm()).isNotEqualTo(firstTerm);
  }

  private static void assertQueuedSnapshotHasItsAlias(FeatureVersion version) {
    ShopFixture shop = startCluster(version, /* nodeCount= */ 6);
    var captures =
        shop.cluster
            .getNetwork()
            .holdMessages(message -> message.typeName().equals("snapshot.capture"));
    shop.simulator.waitFor(shop.startSnapshot("earlier", ALIAS));
    shop.simulator.waitFor(shop.startSnapshot("queued", ALIAS));

    shop.updateAliases(
        new AliasAction(AliasAction.Type.REMOVE, "first", ALIAS),
        new AliasAction(AliasAction.Type.ADD, "second", ALIAS));
    captures.release();

    SnapshotInfo snapshot = shop.awaitSnapshots().getLast();
    shop.deleteIndex("first,second");
    shop.restoreSnapshot(snapshot, "first");
    assertThat(shop.client.getIndex("first").aliases()).containsExactly(ALIAS);
  }

  private static ShopFixture startCluster(FeatureVersion version, int nodeCount) {
    ShopFixture shop =
        new ShopFixture(
            NodeClient.connectToController(
                SimulatedCluster.start(
                    /* seed= */ 1,
                    nodeCount,
                    SimulationSettings.DEFAULT.withFeatureVersion(version))));
    shop.createIndex("first", /* shardCount= */ 2, /* replicaCount= */ 2, ALIAS);
    shop.createIndex("second", /* shardCount= */ 1, /* replicaCount= */ 2);
    shop.cluster.waitUntilSettled();
    ShopFixture.writeAll(shop.client, ALIAS, 1);
    return shop;
  }
}
