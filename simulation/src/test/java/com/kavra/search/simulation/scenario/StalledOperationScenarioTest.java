package com.kavra.search.simulation.scenario;

import static com.kavra.search.simulation.scenario.NodeClient.parseJson;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.GroupMembership;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Operations whose leader or joiner has a lasting fault that costs no group its majority. */
final class StalledOperationScenarioTest {
  private static final String INDEX = SimulatedCluster.INDEX_NAME;
  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(4);

  @Test
  void controllerThatIsCutFromAShardHandsOverAndTheChangeEnds() {
    Scenario scenario = new Scenario(1);
    SimulatedCluster cluster = scenario.cluster;
    NodeClient controller = NodeClient.connectToController(cluster);
    GroupMembership metadataGroup = cluster.getNewestMap().getMetadataGroup();
    cluster.getNodes().stream()
        .filter(node -> !metadataGroup.isHostedBy(node.getId()))
        .forEach(
            node -> cluster.getNetwork().cutBothWays(controller.node().getName(), node.getName()));

    assertThat(
            controller.awaitStatus(
                controller
                    .getAdmin()
                    .updateSettings(INDEX, parseJson("{'max_result_window': 500}"))))
        .isEqualTo(200);
  }

  @Test
  void leaderThatIsCutFromTheJoinerHandsOverAndTheDrainEnds() {
    SimulatedCluster cluster = SimulatedCluster.start(1, 7, SimulationSettings.DEFAULT);
    NodeId drainedNode = startDrainOfAFollower(cluster);
    String leader = cluster.findLeader(getShard(cluster).id()).orElseThrow().getName();
    String joiner = getJoiner(cluster).getName();
    // Polls pass, so that the joiner stays reachable even if the leader is the controller.
    cluster
        .getNetwork()
        .holdMessages(
            message ->
                Set.of(leader, joiner).equals(Set.of(message.fromHost(), message.toHost()))
                    && !message.typeName().startsWith("membership."));

    assertDrainEnds(cluster, drainedNode);
  }

  @Test
  void drainUsesAnotherNodeThanOneThatIsCutFromTheGroup() {
    SimulatedCluster cluster = SimulatedCluster.start(1, 7, SimulationSettings.DEFAULT);
    NodeId drainedNode = startDrainOfAFollower(cluster);
    List<String> voters =
        getShard(cluster).getVoters().stream().map(cluster.getNewestMap()::getNodeName).toList();
    String joiner = getJoiner(cluster).getName();
    for (String voter : voters) {
      cluster
          .getNetwork()
          .holdMessages(
              message ->
                  List.of(message.fromHost(), message.toHost()).containsAll(List.of(voter, joiner))
                      && !message.typeName().startsWith("membership."));
    }

    assertDrainEnds(cluster, drainedNode);
  }

  @Test
  void drainUsesAnotherNodeThanOneWithAFullDisk() {
    SimulatedCluster cluster = SimulatedCluster.start(1, 7, SimulationSettings.DEFAULT);
    NodeId drainedNode = startDrainOfAFollower(cluster);
    getJoiner(cluster).getMachine().fillDisk(/* freeBytes= */ 0);

    assertDrainEnds(cluster, drainedNode);
  }

  /** Creates an index of one shard, and returns once the replacement of a follower is planned. */
  private static NodeId startDrainOfAFollower(SimulatedCluster cluster) {
    cluster.createIndex(1, 1);
    ShardInfo shard = getShard(cluster);
    NodeId follower =
        shard.getVoters().stream()
            .filter(voter -> !voter.equals(shard.getLeader()))
            .findFirst()
            .orElseThrow();
    NodeClient.connectToController(cluster)
        .getAdmin()
        .drainNodes(List.of(cluster.getNewestMap().getNodeName(follower)));
    cluster.getSimulator().waitUntil(() -> !getShard(cluster).hasPlannedVoters());
    return follower;
  }

  private static void assertDrainEnds(SimulatedCluster cluster, NodeId drainedNode) {
    cluster
        .getSimulator()
        .runUntil(() -> !getShard(cluster).membership().isHostedBy(drainedNode), DRAIN_TIMEOUT);
    assertThat(getShard(cluster).getVoters()).doesNotContain(drainedNode);
  }

  private static ShardInfo getShard(SimulatedCluster cluster) {
    return cluster.getNewestMap().getShards().iterator().next();
  }

  private static SimulatedNode getJoiner(SimulatedCluster cluster) {
    ShardInfo shard = getShard(cluster);
    return cluster.getNodes().stream()
        .filter(
            node ->
                shard.plannedVoters().contains(node.getId())
                    && !shard.getVoters().contains(node.getId()))
        .findFirst()
        .orElseThrow();
  }
}
