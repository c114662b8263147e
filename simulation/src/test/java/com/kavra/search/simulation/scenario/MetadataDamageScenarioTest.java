package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.cluster.metadata.MetadataReplica;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.engine.Listing;
import com.kavra.search.simulation.fault.DiskImage;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Recoveries in which every remaining node has a damaged replica of the metadata group. */
@ParameterizedClass(name = "{0}")
@ValueSource(strings = {"/checkpoint", ".log"})
final class MetadataDamageScenarioTest {
  private static final String INDEX = SimulatedCluster.INDEX_NAME;

  private final SimulatedCluster cluster = SimulatedCluster.start(1, 3, SimulationSettings.DEFAULT);
  private final NodeClient client = new NodeClient(cluster, cluster.getNodes().getLast());
  private final String damagedSuffix;

  MetadataDamageScenarioTest(String damagedSuffix) {
    this.damagedSuffix = damagedSuffix;
    cluster.createIndex(1, 1);
    client.fillIndex(INDEX, 20);
    cluster
        .getNodes()
        .forEach(
            node -> node.getClusterNode().findGroup(MetadataReplica.GROUP_ID).writeCheckpoint());
    cluster.getSimulator().runFor(Duration.ofSeconds(2));
    cluster.getNodes().forEach(SimulatedNode::crash);
  }

  @Test
  void onlySurvivorContinuesFromItsStoredMap() {
    damageAndStartNodes(List.of(client.node()));

    // The node reads its replicas only after the expulsion of the peers that confirm its disk.
    assertThatThrownBy(client::runRecovery).hasStackTraceContaining("request the plan again");
    client.runRecovery();

    assertThat(client.countDocuments(INDEX)).isEqualTo(20);
    cluster.getNodes().forEach(SimulatedNode::ensureRunning);
    assertGroupSurvivesARestart();
  }

  @Test
  void threeVotersContinueFromTheNewestStoredMap() {
    damageAndStartNodes(cluster.getNodes());

    client.runRecovery();

    assertGroupSurvivesARestart();
  }

  @Test
  void recoveryThatIsInterruptedWithoutAGroupCanBeRepeated() {
    damageAndStartNodes(cluster.getNodes());
    var deletions =
        cluster
            .getNetwork()
            .holdMessages(message -> message.typeName().equals("recovery.delete_metadata_replica"));
    client
        .node()
        .getClusterNode()
        .getRecoveryAdmin()
        .recoverGroups(client.planRecovery().computeConfirmationCode());
    cluster.getSimulator().runFor(Duration.ofSeconds(5));
    assertThat(deletions.getHeldCount()).isPositive();
    deletions.stopHolding();
    client.node().restart();
    cluster.getSimulator().runFor(Duration.ofSeconds(15));

    client.runRecovery();
    cluster.waitUntilSettled();
    deletions.release();
    cluster.getSimulator().runFor(Duration.ofSeconds(1));

    assertGroupSurvivesARestart();
  }

  private void damageAndStartNodes(List<SimulatedNode> nodes) {
    for (SimulatedNode node : nodes) {
      DiskImage.capture(node.getDataDirectory().resolve("member/groups/metadata"))
          .damageFiles(damagedSuffix)
          .restore();
      node.ensureRunning();
    }
    cluster.getSimulator().runFor(Duration.ofSeconds(10));
  }

  private void assertGroupSurvivesARestart() {
    cluster.waitUntilSettled();
    cluster.getNodes().forEach(SimulatedNode::restart);
    cluster.waitUntilSettled();
    assertThat(client.countDocuments(INDEX)).isEqualTo(20);
    client.createIndex("new", "{}", Listing.MAPPING);
  }
}
