package com.kavra.search.replication.group;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.model.FeatureVersion;
import com.kavra.search.replication.ReplicationSettings;
import com.kavra.search.replication.group.SimulatedGroup.Node;
import com.kavra.search.replication.simulated.Simulator;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Three new learners read a log of 8 MiB from their leader. */
final class LearnerCatchUpTest {
  private static final int ENTRY_BYTES = 32 << 10;
  private static final int ENTRY_COUNT = 256;

  private final SimulatedGroup group =
      new SimulatedGroup(
              /* seed= */ 1,
              /* founderCount= */ 3,
              /* nodeCount= */ 6,
              ReplicationSettings.DEFAULT,
              /* diskBytes= */ 1 << 30)
          .setFeatureVersion(FeatureVersion.LATEST);
  private final Simulator simulator = group.simulator;
  private final Node leader = group.waitUntilSettled();
  private final List<Node> learners = group.nodes.subList(3, 6);

  @Test
  void learnersShareSixteenMebibytesASecond() {
    appendEntries(ENTRY_COUNT, Duration.ofMillis(1));
    simulator.runFor(Duration.ofMinutes(1));
    appendEntries(/* entryCount= */ 1, Duration.ZERO);
    long startNanos = simulator.getNowNanos();

    leader.getGroup().setLearners(group.getIds(3, 4, 5));
    simulator.waitUntil(() -> getSlowestLearnerCount() > ENTRY_COUNT);

    assertThat(Duration.ofNanos(simulator.getNowNanos() - startNanos).toMillis())
        .isBetween(1400L, 2000L);
  }

  /** The leader appends 8 MiB a second, which is more than a learner's share. */
  @Test
  void learnersGainOnALogThatGrowsFasterThanTheirShare() {
    appendEntries(ENTRY_COUNT, Duration.ofMillis(4));

    leader.getGroup().setLearners(group.getIds(3, 4, 5));
    appendEntries(3 * ENTRY_COUNT, Duration.ofMillis(4));

    assertThat(getSlowestLearnerCount()).isGreaterThan(4 * ENTRY_COUNT - 16);
  }

  private void appendEntries(int entryCount, Duration interval) {
    for (int value = 0; value < entryCount; value++) {
      var _ = leader.getGroup().append(ListStateMachine.createCommand(value, ENTRY_BYTES));
      simulator.runFor(interval);
    }
  }

  private int getSlowestLearnerCount() {
    return learners.stream()
        .mapToInt(node -> node.stateMachine.getPublishedCount())
        .min()
        .orElseThrow();
  }
}
