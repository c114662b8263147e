package com.kavra.search.replication.group;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.model.FeatureVersion;
import com.kavra.search.replication.ReplicationSettings;
import com.kavra.search.replication.group.SimulatedGroup.Node;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A leader hands over only if its writer thread is both saturated and far slower. */
final class SlowWriterTest {
  private static final int ENTRY_BYTES = 128 << 10;

  @ParameterizedTest
  @CsvSource({"V6, 100, 25, true", "V6, 100, 60, false", "V6, 8, 1, false", "V5, 100, 25, false"})
  void leaderHandsOver(
      FeatureVersion version, int leaderMillis, int followerMillis, boolean expectsHandover) {
    SimulatedGroup group =
        new SimulatedGroup(
                /* seed= */ 1,
                /* founderCount= */ 3,
                /* nodeCount= */ 3,
                ReplicationSettings.DEFAULT,
                /* diskBytes= */ 1 << 30)
            .setFeatureVersion(version);
    Node leader = group.waitUntilSettled();
    for (Node node : group.nodes) {
      Duration applyTime = Duration.ofMillis(node == leader ? leaderMillis : followerMillis);
      node.stateMachine.setApplyAction(() -> node.process.advanceMonotonicClock(applyTime));
    }

    for (int value = 0; value < 600 && leader.getGroup().getStatus().isLeader(); value++) {
      var _ = leader.getGroup().append(ListStateMachine.createCommand(value, ENTRY_BYTES));
      group.simulator.runFor(Duration.ofMillis(40));
      // The followers are idle while the leader still applies the entry.
      group.nodes.stream()
          .filter(node -> node != leader)
          .forEach(
              node ->
                  node.process.advanceMonotonicClock(
                      Duration.ofMillis(leaderMillis - followerMillis)));
    }

    assertThat(group.waitUntilSettled() != leader).isEqualTo(expectsHandover);
  }
}
