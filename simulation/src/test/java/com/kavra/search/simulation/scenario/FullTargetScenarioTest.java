package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.ClusterStatus;
import com.kavra.search.cluster.Health;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.NodeState;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A move to a shard with a replica whose disk is too small for the partition. */
final class FullTargetScenarioTest {
  @Test
  void moveWaitsWhileItWouldTakeTheSpaceThatWritesNeed() {
    Scenario scenario = new Scenario(1);
    List<SimulatedNode> targetNodes =
        scenario.cluster.getNodes().stream()
            .filter(node -> node.findReplica(scenario.target) != null)
            .toList();
    // The simulated disk reserve is 16 KiB.
    targetNodes.forEach(node -> node.getMachine().fillDisk(/* freeBytes= */ 20 << 10));

    scenario.startMove(scenario.target);
    scenario.simulator.runFor(Duration.ofSeconds(20));

    assertThat(scenario.simulator.waitFor(scenario.getAdmin().fetchStatus()).moves())
        .singleElement()
        .satisfies(move -> assertThat(move.status().failure()).contains("lacks the space"));
    targetNodes.forEach(node -> node.getMachine().freeDisk());
    scenario.waitUntilMovesEnd();
    assertThat(scenario.getMappedOwner()).isEqualTo(scenario.target);
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2})
  void partitionKeepsItsCopiesUntilThatReplicaIsReplaced(long seed) {
    Scenario scenario = new Scenario(seed);
    SimulatedNode follower = scenario.getFollower(scenario.target);
    follower.getMachine().fillDisk(0);
    scenario.simulator.runFor(Duration.ofSeconds(2));

    scenario.startMove(scenario.target);
    // The node frees its reserved space when it stores the map.
    scenario
        .cluster
        .getNetwork()
        .addListener(
            message -> {
              if (message.typeName().equals("files.list")
                  && message.fromHost().equals(follower.getName())) {
                follower.getMachine().fillDisk(0);
              }
            });
    scenario.simulator.runFor(Duration.ofSeconds(20));
    assertThat(scenario.getMappedOwner()).isEqualTo(scenario.source);
    assertThat(
            scenario
                .simulator
                .waitFor(scenario.getAdmin().fetchStatus())
                .moves()
                .getFirst()
                .status()
                .failure())
        .contains("lacks the space");

    scenario.cluster.addNode();
    scenario.simulator.waitFor(scenario.getAdmin().drainNodes(List.of(follower.getName())));
    scenario.waitUntilMovesEnd();
  }

  @Test
  void moveEndsWhenItsFullReplicaIsDrainedWithoutAReplacement() {
    Scenario scenario = new Scenario(/* seed= */ 1);
    SimulatedNode follower = scenario.getFollower(scenario.target);
    follower.getMachine().fillDisk(/* freeBytes= */ 20 << 10);
    scenario.startMove(scenario.target);
    scenario.simulator.runFor(Duration.ofSeconds(10));
    assertThat(scenario.cluster.getNewestMap().getMoves())
        .singleElement()
        .matches(move -> move.failure() != null);

    List<NodeId> drainedIds =
        new ArrayList<>(scenario.cluster.getNewestMap().getShard(scenario.source).getVoters());
    drainedIds.add(follower.getId());
    scenario.simulator.waitFor(
        scenario
            .getAdmin()
            .drainNodes(scenario.cluster.getNewestMap().getSortedNodeNames(drainedIds)));
    scenario.simulator.runFor(Duration.ofMinutes(2));

    assertThat(drainedIds).allMatch(scenario.cluster.getNewestMap()::isDrained);
  }

  @Test
  void importThatIsRefusedForDiskSpaceIsReported() {
    Scenario scenario = new Scenario(/* seed= */ 1);
    List<SimulatedNode> voters = startRefusedMove(scenario);

    assertFailureUntilDisksAreFreed(scenario, voters);
  }

  @Test
  void lossOfTheDiskReserveAfterTheDownloadIsReported() {
    Scenario scenario = new Scenario(/* seed= */ 1);
    var imports = scenario.holdMessages("Import");
    scenario.startMove(scenario.target);
    scenario.waitUntilHeld(imports);
    List<SimulatedNode> voters =
        scenario.cluster.getNodes().stream()
            .filter(node -> node.findReplica(scenario.target) != null)
            .toList();
    voters.forEach(voter -> voter.getMachine().fillDisk(/* freeBytes= */ 12 << 10));
    scenario.simulator.runFor(Duration.ofSeconds(3));
    imports.release();
    scenario.simulator.runFor(Duration.ofSeconds(40));

    assertFailureUntilDisksAreFreed(scenario, voters);
  }

  @Test
  void requestedMoveEndsWhileAJoinerOfItsTargetIsFull() {
    Scenario scenario = new Scenario(/* seed= */ 1);
    SimulatedNode joiner = addFullJoinerToTarget(scenario);

    scenario.movePartition(scenario.target);

    assertTargetHasASubstitute(scenario, joiner);
  }

  @Test
  void moveOfADrainStartsWhileAJoinerIsFull() {
    Scenario scenario = new Scenario(/* seed= */ 1);
    SimulatedNode joiner = addFullJoinerToTarget(scenario);

    drainSourceUntilAMoveStarts(scenario);

    assertTargetHasASubstitute(scenario, joiner);
  }

  @Test
  void moveOfADrainEndsWhileAJoinerIsFull() {
    Scenario scenario = new Scenario(/* seed= */ 1);
    addFullJoinerToTarget(scenario);
    drainSourceUntilAMoveStarts(scenario);

    scenario.simulator.runFor(Duration.ofMinutes(2));

    assertThat(scenario.cluster.getNewestMap().getMoves()).isEmpty();
    assertThat(scenario.getMappedOwner()).isNotEqualTo(scenario.source);
  }

  /** Drains the voters of the source that are no voters of the target. */
  private static void drainSourceUntilAMoveStarts(Scenario scenario) {
    ClusterMap map = scenario.cluster.getNewestMap();
    List<String> sourceNodeNames =
        map.getShard(scenario.source).getVoters().stream()
            .filter(nodeId -> !map.getShard(scenario.target).getVoters().contains(nodeId))
            .map(map::getNodeName)
            .toList();
    scenario.simulator.waitFor(scenario.getAdmin().drainNodes(sourceNodeNames));
    scenario.simulator.waitUntil(() -> !scenario.cluster.getNewestMap().getMoves().isEmpty());
  }

  /** Returns a new node that never has the disk reserve, and is planned to join the target. */
  private static SimulatedNode addFullJoinerToTarget(Scenario scenario) {
    SimulatedCluster cluster = scenario.cluster;
    SimulatedNode follower = scenario.getFollower(scenario.target);
    SimulatedNode joiner = cluster.addNode();
    scenario.simulator.waitUntil(() -> joiner.getMap().getNodes().size() == 7);
    // The node frees space when it deletes a checkpoint.
    cluster
        .getNetwork()
        .addListener(
            message -> {
              if (message.fromHost().equals(joiner.getName())) {
                joiner.getMachine().fillDisk(/* freeBytes= */ 12 << 10);
              }
            });
    scenario.simulator.waitFor(scenario.getAdmin().drainNodes(List.of(follower.getName())));
    scenario.simulator.waitUntil(() -> cluster.getNewestMap().isDrained(follower.getId()));
    assertTargetHasASubstitute(scenario, joiner);
    assertThat(scenario.getMappedOwner()).isEqualTo(scenario.source);
    return joiner;
  }

  /** Requires that {@code joiner} is active and a planned voter of the target, but no voter. */
  private static void assertTargetHasASubstitute(Scenario scenario, SimulatedNode joiner) {
    ClusterMap map = scenario.cluster.getNewestMap();
    assertThat(map.getNode(joiner.getId()).state()).isEqualTo(NodeState.ACTIVE);
    assertThat(map.getShard(scenario.target).plannedVoters()).contains(joiner.getId());
    assertThat(map.getShard(scenario.target).getVoters()).hasSize(3).doesNotContain(joiner.getId());
  }

  private static void assertFailureUntilDisksAreFreed(
      Scenario scenario, List<SimulatedNode> voters) {
    ClusterStatus status = scenario.simulator.waitFor(scenario.getAdmin().fetchStatus());
    assertThat(status.moves().getFirst().status().failure()).contains("disk");
    assertThat(status.health()).isEqualTo(Health.YELLOW);

    voters.forEach(voter -> voter.getMachine().freeDisk());
    scenario.waitUntilMovesEnd();
    assertThat(scenario.getMappedOwner()).isEqualTo(scenario.target);
  }

  @Test
  void moveIsAbortedWhenItsTargetLeavesTheLayout() {
    Scenario scenario = new Scenario(/* seed= */ 1);
    List<SimulatedNode> voters = startRefusedMove(scenario);

    scenario.simulator.waitFor(
        scenario.getAdmin().drainNodes(voters.stream().map(SimulatedNode::getName).toList()));
    scenario.simulator.runFor(Duration.ofSeconds(60));

    ClusterMap map = scenario.cluster.getNewestMap();
    assertThat(map.getMoves()).isEmpty();
    assertThat(voters).allMatch(voter -> map.isDrained(voter.getId()));
    assertThat(map.getPlacement(scenario.cluster.getIndex().id()).manual()).isFalse();
  }

  /** Empties the target, takes the disk reserve of its voters, and returns them. */
  private static List<SimulatedNode> startRefusedMove(Scenario scenario) {
    scenario.simulator.waitFor(
        scenario
            .getAdmin()
            .startMove(SimulatedCluster.INDEX_NAME, new PartitionId(0, 1), scenario.source));
    scenario.waitUntilMovesEnd();
    List<SimulatedNode> voters =
        scenario.cluster.getNodes().stream()
            .filter(node -> node.findReplica(scenario.target) != null)
            .toList();
    voters.forEach(voter -> voter.getMachine().fillDisk(/* freeBytes= */ 12 << 10));
    scenario.simulator.runFor(Duration.ofSeconds(3));
    scenario.startMove(scenario.target);
    scenario.simulator.runFor(Duration.ofSeconds(40));
    return voters;
  }
}
