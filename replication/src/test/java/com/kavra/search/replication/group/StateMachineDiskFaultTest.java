package com.kavra.search.replication.group;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.replication.FollowerProgress;
import com.kavra.search.replication.ReplicationSettings;
import com.kavra.search.replication.files.InsufficientSpaceException;
import com.kavra.search.replication.simulated.Simulator;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * Faults of the state machine's files on a replica whose log keeps working. Node 0 leads at first.
 */
final class StateMachineDiskFaultTest {
  private final SimulatedGroup group =
      new SimulatedGroup(1, 3, 3, ReplicationSettings.ReadBarrierMode.LEADERLESS);
  private final Simulator simulator = group.simulator;
  private final SimulatedGroup.Node leader = group.waitUntilSettled();
  private final SimulatedGroup.Node follower = group.nodes.get(1);

  @Test
  void restoreOfADamagedCheckpointReportsLackOfSpace() {
    assertThat(restoreOnFullDisk()).isInstanceOf(InsufficientSpaceException.class);
  }

  @Test
  void copyThatDoesNotFitUnpinsTheCheckpointOfItsSource() {
    assertThat(restoreOnFullDisk()).isInstanceOf(InsufficientSpaceException.class);
    simulator.runFor(Duration.ofSeconds(1));

    assertThat(leader.stateMachine.hasPinnedCheckpoint()).isFalse();
  }

  @Test
  void copyDoesNotWaitForANewCheckpointIfTheLastOneWasSlow() {
    simulator.waitFor(leader.append(0));
    for (SimulatedGroup.Node node : group.nodes) {
      node.stateMachine.checkpointPermission = new CompletableFuture<>();
      CompletableFuture<?> checkpoint = node.getGroup().writeCheckpoint();
      simulator.runFor(Duration.ofSeconds(6));
      node.stateMachine.checkpointPermission.complete(null);
      simulator.waitFor(checkpoint);
      node.stateMachine.checkpointPermission = new CompletableFuture<>();
    }
    simulator.waitFor(leader.getGroup().append(ListStateMachine.createCommand(1, 1_000)));

    assertThat(simulator.waitFor(startRestore())).isNotEmpty();
  }

  private Throwable restoreOnFullDisk() {
    for (int value = 0; value < 500; value++) {
      simulator.waitFor(leader.append(value));
    }
    simulator.waitFor(leader.getGroup().writeCheckpoint());
    follower.machine.fillDisk(2_048);

    CompletableFuture<byte[]> restore = startRestore();
    simulator.waitUntil(restore::isDone);
    return restore.exceptionNow();
  }

  private CompletableFuture<byte[]> startRestore() {
    return follower.service.restoreCheckpoint(
        SimulatedGroup.GROUP_ID,
        follower.machine.getDataDirectory().resolve("group"),
        group.getIds(0, 1, 2),
        follower.stateMachine,
        follower.process.createSerialExecutor());
  }

  @Test
  void leaderWithAStalledBacklogHandsOverToAnIntactFollower() {
    stallBacklog(leader);
    stallBacklog(follower);
    simulator.runFor(Duration.ofSeconds(5));

    assertThat(group.waitForLeader()).isSameAs(group.nodes.get(2));
    assertThat(leader.getGroup().isStalled()).isTrue();
  }

  @Test
  void followerWithAStalledBacklogAppliesUntilThatIsOverrun() {
    stallBacklog(follower);
    stallBacklog(group.nodes.get(2));
    simulator.waitFor(leader.append(1));
    simulator.runFor(Duration.ofSeconds(2));
    assertThat(leader.getGroup().getFollowerProgress())
        .hasSize(2)
        .allMatch(FollowerProgress::isBacklogStalled);

    follower.stateMachine.isBacklogOverrun = true;
    simulator.waitFor(leader.append(2));
    simulator.runFor(Duration.ofSeconds(2));
    assertThat(follower.stateMachine.getPublishedValues()).containsExactly(1L);
  }

  @Test
  void leaderLearnsOfTheEndOfABacklogBeforeTheNextTick() {
    follower.stateMachine.backlogBytes = 1;
    simulator.waitUntil(
        () ->
            leader.getGroup().getFollowerProgress().stream()
                .anyMatch(progress -> progress.backlogBytes() > 0));

    follower.stateMachine.backlogBytes = 0;
    simulator.runFor(Duration.ofMillis(50));

    assertThat(leader.getGroup().getFollowerProgress())
        .extracting(FollowerProgress::backlogBytes)
        .containsExactly(0L, 0L);
  }

  private static void stallBacklog(SimulatedGroup.Node node) {
    node.stateMachine.backlogBytes = 1;
    node.stateMachine.isBacklogStalled = true;
  }
}
