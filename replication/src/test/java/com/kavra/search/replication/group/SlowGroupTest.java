package com.kavra.search.replication.group;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.replication.ReplicationSettings;
import com.kavra.search.replication.simulated.SimulatedNetwork;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Disks and links that take longer than the election timeout. */
@ParameterizedClass(name = "seed {0}")
@ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
final class SlowGroupTest {
  private final SimulatedGroup group;
  private final SimulatedGroup.Node leader;

  SlowGroupTest(long seed) {
    group = new SimulatedGroup(seed, 3, 3, ReplicationSettings.ReadBarrierMode.LEADERLESS);
    leader = group.waitUntilSettled();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void electsALeaderAlthoughVotesAreSlowToStore(int slowDiskCount) {
    group.nodes.stream()
        .filter(node -> !node.equals(leader))
        .limit(slowDiskCount)
        .forEach(node -> node.process.setMinDiskDelay(Duration.ofMillis(1700)));

    leader.process.crash();

    assertThat(
            group.simulator.runUntil(() -> group.findLeader().isPresent(), Duration.ofSeconds(30)))
        .isTrue();
  }

  @Test
  void electsALeaderAlthoughEveryVoteOutlastsTheFirstTimeout() {
    leader.process.crash();

    for (int voteCount = 0; voteCount < 10 && group.findLeader().isEmpty(); voteCount++) {
      SimulatedNetwork.Hold vote =
          group.network.holdMessages(
              message -> message.body().toString().contains("isPreVote=false, isGranted=true"));
      group.simulator.waitUntil(() -> vote.getHeldCount() > 0 || group.findLeader().isPresent());
      vote.stopHolding();
      group.simulator.schedule(Duration.ofMillis(1800), vote::release);
    }

    assertThat(group.findLeader()).isPresent();
  }

  @Test
  void keepsItsLeaderWhileALargeEntryOccupiesTheLinks() {
    long term = leader.getGroup().getStatus().term();
    SimulatedNetwork.Hold entries = holdEntries();
    CompletableFuture<Integer> append =
        leader.getGroup().append(ListStateMachine.createCommand(1, 300_000));

    group.simulator.runFor(Duration.ofSeconds(4));
    entries.release();

    assertThat(leader.getGroup().getStatus().term()).isEqualTo(term);
    assertThat(group.simulator.waitFor(append)).isZero();
  }

  @Test
  void replacesALeaderWhoseEntriesNeverArrive() {
    holdEntries();

    group.simulator.runFor(Duration.ofSeconds(15));

    assertThat(group.waitForLeader()).isNotSameAs(leader);
  }

  private SimulatedNetwork.Hold holdEntries() {
    return group.network.holdMessages(
        message ->
            message.typeName().equals("raft.message")
                && message.fromHost().equals(leader.getHost()));
  }

  @Test
  void resendsABacklogOnceAlthoughEachAppendAfterAGapIsRejected() {
    int entryCount = 30;
    SimulatedGroup.Node follower =
        group.nodes.stream().filter(node -> !node.equals(leader)).findFirst().orElseThrow();

    AtomicInteger sentCount = new AtomicInteger();
    group.network.addListener(
        message -> {
          if (message.toHost().equals(follower.getHost())) {
            sentCount.addAndGet(message.body().toString().split("payload=", -1).length - 1);
          }
        });
    // Every append is in flight before the first rejection arrives, and none overtakes another.
    group.network.setMinDelay(Duration.ofMillis(40));
    group.network.setMaxDelay(Duration.ofNanos(1));

    group.network.cutOneWay(leader.getHost(), follower.getHost());
    for (int value = 0; value < entryCount; value++) {
      leader.append(value);
      group.simulator.runFor(Duration.ofMillis(2));
      if (sentCount.get() > 0) {
        group.network.heal();
      }
    }
    group.simulator.runFor(Duration.ofSeconds(1));

    assertThat(sentCount).hasValueBetween(entryCount + 1, 3 * entryCount);
    assertThat(follower.stateMachine.getPublishedCount()).isEqualTo(entryCount);
  }
}
