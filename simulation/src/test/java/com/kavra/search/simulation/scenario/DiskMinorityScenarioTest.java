package com.kavra.search.simulation.scenario;

import static com.google.common.base.Preconditions.checkState;
import static com.kavra.search.simulation.scenario.ShopFixture.ALIAS;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.replication.files.DurableFiles;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.engine.Listing;
import com.kavra.search.simulation.fault.DiskImage;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The smallest majority acknowledges writes. A minority of the disks, all within that majority, is
 * then rolled back or emptied, and starts before the intact ones.
 */
final class DiskMinorityScenarioTest {
  @ParameterizedTest(name = "{1} rolled back and {2} empty of {0}, rebooted: {3}")
  @MethodSource("listCases")
  void acknowledgedWritesSurvive(
      int voterCount, int rolledBackCount, int emptyCount, boolean isRebooted) throws IOException {
    ShopFixture shop = startCluster(voterCount);
    List<SimulatedNode> nodes = shop.cluster.getNodes();
    List<SimulatedNode> majority = nodes.subList(0, voterCount / 2 + 1);
    List<SimulatedNode> outdated = nodes.subList(majority.size(), voterCount);
    // The first node stays intact, since a node with an empty disk joins through it.
    List<SimulatedNode> rolledBack = majority.subList(1, 1 + rolledBackCount);
    List<SimulatedNode> damaged = majority.subList(1, 1 + rolledBackCount + emptyCount);
    outdated.forEach(SimulatedNode::crash);
    shop.simulator.runFor(Duration.ofSeconds(5));
    List<DiskImage> backups =
        rolledBack.stream().map(SimulatedNode::getDataDirectory).map(DiskImage::capture).toList();
    ShopFixture.writeAll(new NodeClient(shop.cluster, nodes.getFirst()), ALIAS, 2);
    majority.forEach(SimulatedNode::crash);
    backups.forEach(DiskImage::restore);
    for (SimulatedNode node : damaged.subList(rolledBackCount, damaged.size())) {
      DurableFiles.deleteRecursively(node.getDataDirectory().resolve("member"));
    }
    if (isRebooted) {
      damaged.forEach(node -> node.getMachine().clearSharedMemory());
    }

    damaged.forEach(SimulatedNode::ensureRunning);
    outdated.forEach(SimulatedNode::ensureRunning);
    shop.simulator.runFor(Duration.ofSeconds(15));

    assertThat(outdated)
        .flatMap(SimulatedNode::getReplicas)
        .noneMatch(replica -> replica.getGroup().getStatus().isRecovered());
    nodes.forEach(SimulatedNode::ensureRunning);
    shop.cluster.waitUntilSettled();
    shop.client = NodeClient.connectToController(shop.cluster);
    assertThat(shop.readValues(ALIAS).values())
        .hasSize(ShopFixture.DOCUMENT_COUNT)
        .containsOnly(2L);
  }

  @Test
  void diskFromBeforeAChangeOfVotersDoesNotLeadTheFormerVoters() throws IOException {
    ShopFixture shop = assertFormerVotersDoNotServe(/* isRebooted= */ false);

    shop.cluster.getNodes().forEach(SimulatedNode::ensureRunning);
    shop.simulator.runFor(Duration.ofSeconds(30));
    shop.client = new NodeClient(shop.cluster, shop.cluster.getNodes().getLast());
    assertThat(shop.readValues(ALIAS).values())
        .hasSize(ShopFixture.DOCUMENT_COUNT)
        .containsOnly(2L);
  }

  @Test
  @ExpectedToFail(
      value = "no running node knows that the emptied voter had left the group",
      withExceptions = AssertionError.class)
  void rebootedDiskFromBeforeAChangeOfVotersDoesNotLeadTheFormerVoters() throws IOException {
    assertFormerVotersDoNotServe(/* isRebooted= */ true);
  }

  /** The intact voter was down before the copy, so only shared memory shows the rollback. */
  @Test
  void recoveryEndsTheWaitOfARolledBackVoterBesideAnEmptiedOne() throws IOException {
    ShopFixture shop = startCluster(/* voterCount= */ 3);
    List<SimulatedNode> nodes = shop.cluster.getNodes();
    shop.client = new NodeClient(shop.cluster, nodes.getFirst());
    nodes.getLast().crash();
    shop.simulator.runFor(Duration.ofSeconds(5));
    DiskImage backup = DiskImage.capture(nodes.getFirst().getDataDirectory());
    ShopFixture.writeAll(shop.client, ALIAS, 2);
    // The recorded epoch advances once a second.
    shop.simulator.runFor(Duration.ofSeconds(2));
    nodes.forEach(SimulatedNode::crash);
    backup.restore();
    DurableFiles.deleteRecursively(nodes.get(1).getDataDirectory().resolve("member"));
    nodes.forEach(SimulatedNode::ensureRunning);
    shop.simulator.runFor(Duration.ofSeconds(15));
    assertThat(nodes.getLast().getReplicas())
        .isNotEmpty()
        .noneMatch(replica -> replica.getGroup().getStatus().isRecovered());

    shop.client = new NodeClient(shop.cluster, nodes.getLast());
    shop.client.runRecovery();

    ShopFixture.writeAll(shop.client, ALIAS, 3);
  }

  private static ShopFixture assertFormerVotersDoNotServe(boolean isRebooted) throws IOException {
    ShopFixture shop = startCluster(/* voterCount= */ 3);
    List<SimulatedNode> formerVoters = List.copyOf(shop.cluster.getNodes());
    SimulatedNode restored = formerVoters.get(0);
    SimulatedNode emptied = formerVoters.get(1);
    SimulatedNode outdated = formerVoters.get(2);
    shop.client = new NodeClient(shop.cluster, restored);
    outdated.crash();
    shop.simulator.runFor(Duration.ofSeconds(5));
    DiskImage backup = DiskImage.capture(restored.getDataDirectory());
    shop.cluster.addNode();
    shop.cluster.addNode();
    shop.simulator.runFor(Duration.ofSeconds(5));
    shop.simulator.waitFor(
        shop.client.getAdmin().drainNodes(List.of(emptied.getName(), outdated.getName())));
    shop.simulator.runFor(Duration.ofSeconds(60));
    checkState(emptied.getReplicas().isEmpty(), "the drain has not ended");
    ShopFixture.writeAll(shop.client, ALIAS, 2);
    shop.cluster.getNodes().forEach(SimulatedNode::crash);
    backup.restore();
    DurableFiles.deleteRecursively(emptied.getDataDirectory().resolve("member"));
    if (isRebooted) {
      restored.getMachine().clearSharedMemory();
    }

    formerVoters.forEach(SimulatedNode::ensureRunning);
    shop.simulator.runFor(Duration.ofSeconds(15));

    assertThat(outdated.getReplicas())
        .as("replicas that serve without the writes")
        .noneMatch(replica -> replica.getGroup().getStatus().isRecovered());
    return shop;
  }

  @Test
  void rebootedVoterOfFiveNeedsOnlyThreeProvenPeers() {
    ShopFixture shop = startCluster(/* voterCount= */ 5);
    List<SimulatedNode> nodes = shop.cluster.getNodes();
    nodes.forEach(SimulatedNode::crash);
    SimulatedNode rebooted = nodes.getFirst();
    rebooted.getMachine().clearSharedMemory();
    // It must vote, because one of the three proven peers takes no part in elections.
    shop.cluster
        .getNetwork()
        .holdMessages(
            message ->
                message.typeName().equals("raft.control")
                    && message.fromHost().equals(nodes.get(1).getName()));

    nodes.subList(0, 4).forEach(SimulatedNode::ensureRunning);
    shop.simulator.runFor(Duration.ofSeconds(15));

    ShopFixture.writeAll(new NodeClient(shop.cluster, rebooted), ALIAS, 2);
  }

  @Test
  void recoveryContinuesWithoutAVoterThatNeverReturnsFromAPowerLoss() {
    ShopFixture shop = startCluster(/* voterCount= */ 5);
    List<SimulatedNode> nodes = shop.cluster.getNodes();
    nodes.forEach(SimulatedNode::crash);
    nodes.forEach(node -> node.getMachine().clearSharedMemory());
    nodes.subList(0, 4).forEach(SimulatedNode::ensureRunning);
    shop.simulator.runFor(Duration.ofSeconds(15));
    shop.client = new NodeClient(shop.cluster, nodes.getFirst());

    shop.client.runRecovery();

    assertThat(shop.readValues(ALIAS).values())
        .hasSize(ShopFixture.DOCUMENT_COUNT)
        .containsOnly(1L);
  }

  private static ShopFixture startCluster(int voterCount) {
    ShopFixture shop = ShopFixture.start(/* seed= */ 1, voterCount);
    shop.client.createIndex(
        "listings",
        "{'number_of_shards':1,'number_of_replicas':%d}".formatted(voterCount - 1),
        Listing.MAPPING,
        ALIAS);
    shop.cluster.waitUntilSettled();
    ShopFixture.writeAll(shop.client, ALIAS, 1);
    shop.simulator.runFor(Duration.ofSeconds(1));
    return shop;
  }

  private static List<Arguments> listCases() {
    List<Arguments> cases = new ArrayList<>();
    for (int voterCount : List.of(3, 5, 7)) {
      for (int damagedCount = 1; damagedCount <= voterCount / 2; damagedCount++) {
        for (int emptyCount = 0; emptyCount <= damagedCount; emptyCount++) {
          for (boolean isRebooted : List.of(false, true)) {
            cases.add(Arguments.of(voterCount, damagedCount - emptyCount, emptyCount, isRebooted));
          }
        }
      }
    }
    return cases;
  }
}
