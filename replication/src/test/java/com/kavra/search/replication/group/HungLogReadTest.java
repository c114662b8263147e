package com.kavra.search.replication.group;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.model.NodeId;
import com.kavra.search.replication.ReplicationSettings.ReadBarrierMode;
import com.kavra.search.replication.group.SimulatedGroup.Node;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader's disk hangs in a read of old entries for a joiner, which a peer then supplies. */
final class HungLogReadTest {
  /** More than the entry cache holds, and less than the log size that starts a checkpoint. */
  private static final int PADDING_BYTES = 2500;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void leaderHandsOverAndTheVoterChangeEnds(long seed) {
    SimulatedGroup group = new SimulatedGroup(seed, 3, 4, ReadBarrierMode.LEADERLESS);
    Node leader = group.waitUntilSettled();
    Node peer = group.nodes.get((group.nodes.indexOf(leader) + 1) % 3);
    Node joiner = group.nodes.getLast();
    List<NodeId> voters = group.getIds(0, 1, 2, 3);
    // The peer caches the entry until its fsync ends. The leader evicts it.
    peer.process.setMinDiskDelay(Duration.ofSeconds(1));
    group.simulator.waitFor(
        leader.getGroup().append(ListStateMachine.createCommand(0, PADDING_BYTES)));
    group.simulator.runFor(Duration.ofMillis(50));
    peer.process.setMinDiskDelay(Duration.ZERO);

    leader.process.blockDisk();
    var _ = leader.getGroup().changeVoters(1, voters);
    group.simulator.runFor(Duration.ofMillis(300));
    for (int attempt = 0; attempt < 10; attempt++) {
      // A read barrier makes this request. It is ignored just after a heartbeat.
      joiner.log.requestCommittedEntries(peer.id, leader.getGroup().getAppliedIndex());
      group.simulator.runFor(Duration.ofMillis(10));
    }
    assertThat(joiner.stateMachine.getPublishedValues()).containsExactly(0L);
    group.simulator.runFor(Duration.ofSeconds(15));

    Node successor = group.waitForLeader();
    assertThat(successor.id).isNotEqualTo(leader.id);
    assertThat(group.simulator.waitFor(successor.getGroup().changeVoters(1, voters)))
        .containsExactlyInAnyOrderElementsOf(voters);
  }
}
