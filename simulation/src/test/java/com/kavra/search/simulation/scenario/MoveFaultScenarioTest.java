package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.shard.protocol.ShardCommand;
import com.kavra.search.cluster.shard.protocol.ShardMessages;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A move ends during any fault that leaves both shards a majority. */
@ParameterizedClass(name = "seed {0}")
@ValueSource(longs = {1, 2})
final class MoveFaultScenarioTest {
  private final Scenario scenario;
  private final SimulatedCluster cluster;

  MoveFaultScenarioTest(long seed) {
    scenario = new Scenario(seed);
    cluster = scenario.cluster;
  }

  @AfterEach
  void endFaultsAndAssertInvariants() {
    cluster.getNetwork().heal();
    cluster.getNodes().forEach(SimulatedNode::ensureRunning);
    scenario.assertInvariantsAndNoClientError();
  }

  @ParameterizedTest
  @ValueSource(strings = {"move.stage", "Activate"})
  void followerTakesOverFromALeaderThatIsCutOffFromTheTarget(String heldKind) {
    var hold = scenario.holdMessages(heldKind);
    scenario.simulator.waitFor(scenario.startMove(scenario.target));
    scenario.waitUntilHeld(hold);

    String leaderName = scenario.getLeader(scenario.source).getName();
    getHosts(scenario.target)
        .forEach(node -> cluster.getNetwork().cutBothWays(leaderName, node.getName()));
    hold.stopHolding();

    waitUntilOwnedBy(Scenario.PARTITION, scenario.target);
  }

  @Test
  void moveContinuesWithoutAFollowerWhoseDiskHangs() {
    scenario.getFollower(scenario.target).getProcess().blockDisk();

    scenario.startMove(scenario.target);

    waitUntilOwnedBy(Scenario.PARTITION, scenario.target);
  }

  @Test
  void moveContinuesWithoutTheLinkBetweenTheLeaders() {
    cluster
        .getNetwork()
        .cutBothWays(
            scenario.getLeader(scenario.source).getName(),
            scenario.getLeader(scenario.target).getName());

    scenario.startMove(scenario.target);

    waitUntilOwnedBy(Scenario.PARTITION, scenario.target);
  }

  @Test
  void moveWhoseTargetStopsAnsweringDoesNotBlockTheNextExport() {
    scenario.rollOver();
    var downloads = scenario.holdMessages("files.read");
    long moveId = scenario.simulator.waitFor(scenario.startMove(scenario.target));
    scenario.waitUntilHeld(downloads);
    var commands =
        cluster
            .getNetwork()
            .holdMessages(
                message ->
                    message.body() instanceof ShardMessages.CommandRequest request
                        && request.command() instanceof ShardCommand.TargetCommand command
                        && command.move().epoch() == moveId);
    scenario.simulator.waitFor(scenario.getAdmin().abortMove(moveId));
    scenario.waitUntilHeld(commands);
    downloads.release();

    PartitionId next = Scenario.PARTITION.getSuccessor();
    scenario.getAdmin().startMove(SimulatedCluster.INDEX_NAME, next, scenario.target);

    waitUntilOwnedBy(next, scenario.target);
    commands.release();
  }

  @Test
  void followerTakesOverFromALeaderThatCannotWriteAnExport() throws IOException {
    Path exports =
        scenario
            .getLeader(scenario.source)
            .findReplica(scenario.source)
            .getDirectory()
            .getExportsDirectory();
    Files.delete(exports);
    Files.createFile(exports);

    scenario.startMove(scenario.target);

    waitUntilOwnedBy(Scenario.PARTITION, scenario.target);
  }

  private List<SimulatedNode> getHosts(ShardId shard) {
    return cluster.getNodes().stream().filter(node -> node.findReplica(shard) != null).toList();
  }

  private void waitUntilOwnedBy(PartitionId partition, ShardId shard) {
    scenario.simulator.runUntil(
        () -> shard.equals(scenario.getRouting().findShard(partition)), Duration.ofSeconds(20));
    assertThat(scenario.getRouting().findShard(partition)).isEqualTo(shard);
  }
}
