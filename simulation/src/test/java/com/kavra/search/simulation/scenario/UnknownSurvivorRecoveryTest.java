package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.metadata.MetadataReplica;
import com.kavra.search.replication.ReplicatedGroup;
import com.kavra.search.replication.simulated.SimulatedNetwork;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A recovery does not discard a survivor that joined while the recovering node was down. */
@ParameterizedClass(name = "seed {0}")
@ValueSource(longs = {1, 2})
final class UnknownSurvivorRecoveryTest {
  private static final String INDEX = SimulatedCluster.INDEX_NAME;
  private static final int DOCUMENT_COUNT = 40;

  /** How one of the two nodes knows the address of the other. */
  enum Contact {
    SEED_OF_THE_NEW_NODE,
    SEED_OF_THE_RETURNED_NODE,
    EARLIER_MAP
  }

  private final long seed;
  private SimulatedCluster cluster;
  private SimulatedNode returnedNode;
  private SimulatedNode newNode;

  UnknownSurvivorRecoveryTest(long seed) {
    this.seed = seed;
  }

  @BeforeEach
  void addNodeWhileAnotherIsDown() {
    cluster = SimulatedCluster.start(seed, 3, SimulationSettings.DEFAULT);
    cluster.createIndex(/* slotCount= */ 2, /* shardCount= */ 1);
    returnedNode = cluster.getNodes().getLast();
    runForSeconds(35);
    returnedNode.crash();
    newNode = cluster.addNode();
    cluster.getSimulator().waitUntil(() -> newNode.getMap().findNode(newNode.getId()) != null);
  }

  @Test
  void planOfAMemberHasTheNodeThatJoinedLater() {
    loseOtherNodes();

    assertThat(new NodeClient(cluster, returnedNode).planRecovery().map().getNodes())
        .anyMatch(node -> node.id().equals(newNode.getId()));
  }

  @ParameterizedTest
  @EnumSource
  void replacedNodeDoesNotRecoverFromItsOutdatedCopies(Contact contact) {
    if (contact != Contact.SEED_OF_THE_NEW_NODE) {
      newNode.setSeeds(List.of(SimulatedNetwork.getAddress("node-0")));
      newNode.restart();
    }
    replaceReturnedNode();
    if (contact == Contact.SEED_OF_THE_RETURNED_NODE) {
      returnedNode.setSeeds(List.of(SimulatedNetwork.getAddress(newNode.getName())));
      newNode.restart();
    }
    loseOtherNodes();

    NodeClient client = new NodeClient(cluster, returnedNode);
    assertThat(client.awaitStatus(returnedNode.getClusterNode().getRecoveryAdmin().planRecovery()))
        .isEqualTo(503);
    NodeClient survivorClient = new NodeClient(cluster, newNode);
    survivorClient.runRecovery();
    assertThat(survivorClient.countDocuments(INDEX)).isEqualTo(DOCUMENT_COUNT);
  }

  @Test
  void survivorThatIsFirstHeardDuringTheRecoveryKeepsItsDataInTheQuarantine() {
    replaceReturnedNode();
    cluster.isolateNode(newNode);
    loseOtherNodes();
    new NodeClient(cluster, returnedNode).startRecovery();
    // The metadata group then has one voter, and its map lacks the recovery.
    cluster.getSimulator().waitUntil(this::isReturnedNodeTheController);
    returnedNode.restart();
    cluster.getNetwork().heal();
    runForSeconds(30);
    new NodeClient(cluster, returnedNode).runRecovery();
    runForSeconds(60);

    assertThat(newNode.getDataDirectory().resolve("quarantine")).isNotEmptyDirectory();
  }

  private boolean isReturnedNodeTheController() {
    ReplicatedGroup<?> group = returnedNode.getClusterNode().findGroup(MetadataReplica.GROUP_ID);
    return group != null && group.getStatus().isLeader();
  }

  private void replaceReturnedNode() {
    runForSeconds(60);
    cluster.getSimulator().waitUntil(() -> newNode.getMap().findNode(returnedNode.getId()) == null);
    new NodeClient(cluster, newNode).fillIndex(INDEX, DOCUMENT_COUNT);
    runForSeconds(35);
  }

  private void loseOtherNodes() {
    cluster.getNodes().subList(0, 2).forEach(SimulatedNode::crash);
    returnedNode.ensureRunning();
    runForSeconds(30);
  }

  private void runForSeconds(int seconds) {
    cluster.getSimulator().runFor(Duration.ofSeconds(seconds));
  }
}
