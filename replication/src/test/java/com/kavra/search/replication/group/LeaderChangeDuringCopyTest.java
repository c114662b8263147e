package com.kavra.search.replication.group;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.model.FeatureVersion;
import com.kavra.search.replication.ReplicationSettings.ReadBarrierMode;
import com.kavra.search.replication.group.SimulatedGroup.Node;
import com.kavra.search.replication.simulated.SimulatedNetwork.Hold;
import com.kavra.search.replication.simulated.Simulator;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A new learner downloads one checkpoint, although the voters write later ones meanwhile. */
final class LeaderChangeDuringCopyTest {
  /** Several times {@code checkpointLogBytes} and {@code retainedLogBytes} of the group. */
  private static final int ENTRIES_PER_PHASE = 300;

  private final SimulatedGroup group =
      new SimulatedGroup(1, 3, 4, ReadBarrierMode.LEADERLESS)
          .setFeatureVersion(FeatureVersion.LATEST);
  private final Simulator simulator = group.simulator;
  private final Node firstLeader = group.waitUntilSettled();
  private final Node follower = group.nodes.get(1);
  private final Node learner = group.nodes.get(3);

  @Test
  void learnerInstallsOneCheckpointWithoutALeaderChange() {
    Hold chunkRequests = startHeldDownload();
    appendEntries(firstLeader);

    finishDownloadAndCatchUp(chunkRequests);

    assertThat(learner.stateMachine.getInstallCount()).isEqualTo(1);
  }

  @Test
  void learnerInstallsOneCheckpointAfterALeaderChange() {
    Hold chunkRequests = startHeldDownload();
    appendEntries(firstLeader);
    simulator.waitFor(firstLeader.getGroup().transferLeadership(follower.id));
    simulator.waitUntil(() -> follower.getGroup().getStatus().isLeader());

    finishDownloadAndCatchUp(chunkRequests);

    assertThat(learner.stateMachine.getInstallCount()).isEqualTo(1);
  }

  /** Adds the learner after the log was truncated, and holds its requests for chunks. */
  private Hold startHeldDownload() {
    appendEntries(firstLeader);
    Hold chunkRequests = group.network.holdMessages(it -> it.typeName().equals("files.read"));
    group.nodes.forEach(node -> node.getGroup().setLearners(List.of(learner.id)));
    simulator.waitUntil(() -> chunkRequests.getHeldCount() > 0);
    return chunkRequests;
  }

  private void finishDownloadAndCatchUp(Hold chunkRequests) {
    chunkRequests.release();
    simulator.waitUntil(() -> learner.stateMachine.getPublishedCount() == 2 * ENTRIES_PER_PHASE);
  }

  private void appendEntries(Node leader) {
    for (int value = 0; value < ENTRIES_PER_PHASE; value++) {
      simulator.waitFor(leader.append(value));
    }
  }
}
