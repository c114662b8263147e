package com.kavra.search.replication.group;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.replication.ReplicationSettings;
import com.kavra.search.replication.simulated.Simulator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ForcedVoterChangeTest {
  /** The omitted voter's log has elections and writes that the survivor missed. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void omittedVoterThatRejoinsWithItsLogHasOnlyTheWritesOfTheSurvivor(int missedElectionCount)
      throws IOException {
    SimulatedGroup group =
        new SimulatedGroup(/* seed= */ 1, 3, 3, ReplicationSettings.DEFAULT.readBarrierMode());
    SimulatedGroup.Node survivor = group.waitUntilSettled();
    survivor.process.crash();
    for (int election = 1; election < missedElectionCount; election++) {
      SimulatedGroup.Node leader = group.waitUntilSettled();
      leader.process.crash();
      leader.start();
    }
    SimulatedGroup.Node omitted = group.waitUntilSettled();

    assertOmittedVoterRejoins(group, survivor, omitted);
  }

  @Test
  void survivorOfAnInterruptedRecoveryRejoinsWithItsLog() throws IOException {
    SimulatedGroup group =
        new SimulatedGroup(/* seed= */ 1, 3, 3, ReplicationSettings.DEFAULT.readBarrierMode());
    group.waitUntilSettled();
    SimulatedGroup.Node omitted = group.nodes.getFirst();
    group.nodes.subList(1, 3).forEach(node -> node.process.crash());
    group.simulator.waitFor(
        omitted
            .getGroup()
            .forceSoleVoter(/* changeNumber= */ 1, List.of(), List.of(), /* peerCommitIndex= */ 0));
    group.waitUntilSettled();

    assertOmittedVoterRejoins(group, /* survivor= */ group.nodes.getLast(), omitted);
  }

  /** {@code omitted} leads, and its next writes are lost by a recovery from {@code survivor}. */
  private static void assertOmittedVoterRejoins(
      SimulatedGroup group, SimulatedGroup.Node survivor, SimulatedGroup.Node omitted)
      throws IOException {
    Simulator simulator = group.simulator;
    LongStream.range(100, 130).forEach(value -> simulator.waitFor(omitted.append(value)));
    group.nodes.forEach(node -> node.process.crash());

    survivor.start();
    simulator.waitFor(
        survivor
            .getGroup()
            .forceSoleVoter(/* changeNumber= */ 1, List.of(), List.of(), /* peerCommitIndex= */ 0));
    group.waitUntilSettled();
    LongStream.range(0, 5).forEach(value -> simulator.waitFor(survivor.append(value)));
    simulator.waitFor(survivor.getGroup().writeCheckpoint());
    copyCheckpoint(survivor, omitted);
    LongStream.range(5, 10).forEach(value -> simulator.waitFor(survivor.append(value)));
    omitted.start();
    survivor.getGroup().changeVoters(/* changeNumber= */ 2, List.of(survivor.id, omitted.id));
    simulator.runFor(Duration.ofSeconds(5));

    assertThat(omitted.stateMachine.getPublishedValues())
        .containsExactlyElementsOf(LongStream.range(0, 10).boxed().toList());
  }

  /** Has the effect of the repair of a damaged checkpoint. */
  private static void copyCheckpoint(SimulatedGroup.Node source, SimulatedGroup.Node target)
      throws IOException {
    try (Stream<Path> paths = Files.walk(source.machine.getDataDirectory().resolve("state"))) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        Path copy = target.machine.getDataDirectory().resolve(file.toString());
        Files.createDirectories(copy.getParent());
        Files.write(copy, Files.readAllBytes(file));
      }
    }
  }
}
