package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.ClusterAdmin;
import com.kavra.search.cluster.Health;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.ShardId;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.fault.DiskImage;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Health covers every group in use, and copies that receive messages but cannot send any. */
@ParameterizedClass(name = "seed {0}")
@ValueSource(longs = {1, 2})
final class MissingCopyHealthScenarioTest {
  private final long seed;

  MissingCopyHealthScenarioTest(long seed) {
    this.seed = seed;
  }

  @Test
  void missingMetadataVoterIsYellow() {
    SimulatedCluster cluster = SimulatedCluster.start(seed, 3, SimulationSettings.DEFAULT);
    cluster.waitUntilSettled();
    ClusterAdmin admin = cluster.getNodes().getFirst().getClusterNode().getAdmin();

    cluster.getNodes().getLast().crash();

    assertThat(cluster.getSimulator().waitFor(admin.fetchStatus()).health())
        .isEqualTo(Health.YELLOW);
  }

  @Test
  void copyThatDoesNotVoteYetIsYellow() {
    SingleShardScenario scenario = new SingleShardScenario(seed, 4);
    scenario.updateSettings("{\"number_of_replicas\": 3, \"max_voters\": 3}");
    scenario.cluster.waitUntilSettled();

    scenario.updateSettings("{\"max_voters\": 4}");
    Health health = scenario.fetchHealth();

    assertThat(scenario.getShard().getVoters()).hasSize(3);
    assertThat(health).isEqualTo(Health.YELLOW);
    scenario.cluster.waitUntilSettled();
    assertThat(scenario.fetchHealth()).isEqualTo(Health.GREEN);
  }

  @Test
  void voterThatCannotOpenConnectionsIsYellowAndThenReplaced() {
    SingleShardScenario scenario = new SingleShardScenario(seed, 4);
    SimulatedNode follower = scenario.getVoters().getFirst();

    // Responses use the requester's connection, and are not held.
    scenario
        .cluster
        .getNetwork()
        .holdMessages(message -> message.fromHost().equals(follower.getName()));
    scenario.runSeconds(10);
    assertThat(scenario.fetchHealth()).isEqualTo(Health.YELLOW);

    scenario.runSeconds(40);
    assertThat(scenario.cluster.getNewestMap().hostsAnyReplica(follower.getId())).isFalse();
    assertThat(scenario.fetchHealth()).isEqualTo(Health.GREEN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void idleVoterWithoutALinkToItsLeaderIsYellow(boolean isCutTowardsLeader) {
    SingleShardScenario scenario = new SingleShardScenario(seed, 3);
    List<SimulatedNode> others =
        scenario.getVoters().stream()
            .filter(node -> !node.equals(scenario.getController()))
            .toList();
    SimulatedNode leader = others.getLast();
    scenario.simulator.waitFor(
        scenario
            .getLeader()
            .findReplica(scenario.getShard().id())
            .getGroup()
            .transferLeadership(leader.getId()));
    scenario.runSeconds(2);

    List<SimulatedNode> link = isCutTowardsLeader ? others : others.reversed();
    scenario.cluster.getNetwork().cutOneWay(link.getFirst().getName(), link.getLast().getName());
    scenario.runSeconds(10);

    assertThat(scenario.fetchHealth()).isEqualTo(Health.YELLOW);
  }

  @Test
  void targetOfAMoveIsYellowUntilItsLostVoterIsReplaced() {
    SimulatedCluster cluster = SimulatedCluster.start(seed, 3, SimulationSettings.DEFAULT);
    Simulator simulator = cluster.getSimulator();
    cluster.createIndex(2, 1);
    cluster.getNetwork().holdMessages(message -> message.typeName().equals("move.stage"));
    // The next layout drops the target, which is in use only until the move's abort reaches it.
    cluster.getNetwork().holdMessages(message -> Scenario.getKind(message).equals("Abort"));
    SimulatedNode replaced = cluster.addNode();
    cluster.addNode();
    cluster.addNode();
    simulator.waitUntil(() -> !cluster.getNewestMap().getMoves().isEmpty());
    ShardId target = cluster.getNewestMap().getMoves().iterator().next().target();
    ClusterAdmin admin = cluster.getNodes().getFirst().getClusterNode().getAdmin();
    NodeId lostId = replaced.getId();
    var voterChanges =
        cluster
            .getNetwork()
            .holdMessages(message -> message.typeName().equals("shard.change_voters"));

    replaced.crash();
    DiskImage.createEmpty(replaced.getDataDirectory()).restore();
    replaced.ensureRunning();
    simulator.runFor(Duration.ofSeconds(5));
    assertThat(simulator.waitFor(admin.fetchStatus()).health()).isEqualTo(Health.YELLOW);

    voterChanges.release();
    simulator.runFor(Duration.ofSeconds(5));
    assertThat(cluster.getNewestMap().getShard(target).getVoters())
        .hasSize(3)
        .doesNotContain(lostId);
  }

  @Test
  void indexThatIsNotOpenYetIsYellow() {
    SingleShardScenario scenario = new SingleShardScenario(seed, 3);
    scenario
        .cluster
        .getNetwork()
        .holdMessages(
            message ->
                message.typeName().startsWith("raft.")
                    && message.body().toString().contains("shard-1"));

    scenario.getAdmin().autoCreateIndex("new");
    scenario.runSeconds(3);

    assertThat(scenario.fetchHealth()).isEqualTo(Health.YELLOW);
  }
}
