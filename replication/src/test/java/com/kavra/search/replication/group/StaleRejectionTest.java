package com.kavra.search.replication.group;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.replication.ReplicationSettings;
import com.kavra.search.replication.simulated.SimulatedNetwork;
import java.time.Duration;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** A follower catches up after a gap in its appends, although its first rejections are lost. */
@ParameterizedClass(name = "seed {0}")
@ValueSource(longs = {1, 2, 3, 4})
final class StaleRejectionTest {
  private static final Pattern REJECTION = Pattern.compile("rejectedIndex=\\d");
  private static final int ENTRY_COUNT = 300;

  private final SimulatedGroup group;
  private final SimulatedGroup.Node leader;
  private final SimulatedGroup.Node follower;

  StaleRejectionTest(long seed) {
    group = new SimulatedGroup(seed, 3, 3, ReplicationSettings.ReadBarrierMode.LEADERLESS);
    leader = group.waitUntilSettled();
    follower = group.nodes.stream().filter(node -> !node.equals(leader)).findFirst().orElseThrow();
    // No message overtakes another, as on a connection.
    group.network.setMinDelay(Duration.ofMillis(5));
    group.network.setMaxDelay(Duration.ofNanos(1));
  }

  @Test
  void followerCatchesUpAfterItsRejectionsWereLost() {

    SimulatedNetwork.Hold rejections = group.network.holdMessages(StaleRejectionTest::isRejection);
    appendEntriesAfterAGap(Duration.ofMillis(1));
    group.nodes.stream()
        .filter(node -> !node.equals(leader) && !node.equals(follower))
        .forEach(node -> node.process.crash());
    group.simulator.runFor(Duration.ofSeconds(30));

    rejections.stopHolding();

    assertFollowerCatchesUp();
  }

  private void appendEntriesAfterAGap(Duration interval) {
    SimulatedNetwork.Hold lostAppends =
        group.network.holdMessages(
            message ->
                message.toHost().equals(follower.getHost())
                    && message.body().toString().contains("payload="));
    for (int value = 0; value < ENTRY_COUNT; value++) {
      leader.append(value);
      group.simulator.runFor(interval);
      if (lostAppends.getHeldCount() > 0) {
        lostAppends.stopHolding();
      }
    }
  }

  private void assertFollowerCatchesUp() {
    group.simulator.runFor(Duration.ofSeconds(2));
    assertThat(follower.stateMachine.getPublishedCount()).isEqualTo(ENTRY_COUNT);
  }

  private static boolean isRejection(SimulatedNetwork.Message message) {
    return REJECTION.matcher(message.body().toString()).find();
  }
}
