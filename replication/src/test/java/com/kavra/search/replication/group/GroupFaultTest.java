package com.kavra.search.replication.group;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.NodeId;
import com.kavra.search.replication.GroupStatus;
import com.kavra.search.replication.RefusedException;
import com.kavra.search.replication.ReplicationSettings.ReadBarrierMode;
import com.kavra.search.replication.group.SimulatedGroup.Node;
import com.kavra.search.replication.simulated.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Runs one group under random faults and voter changes. Checks that replicas agree, that
 * acknowledged commands survive and pass every later barrier, that refused ones never apply, and
 * that the group works again once the faults stop.
 */
final class GroupFaultTest {
  @Test
  void keepsItsPromisesUnderRandomFaults() {
    runSeeds(0, 150);
  }

  @Test
  @Tag("long")
  void keepsItsPromisesForManySeeds() {
    runSeeds(Long.getLong("kavra.first.seed", 0), Long.getLong("kavra.seed.count", 100_000));
  }

  private static void runSeeds(long firstSeed, long seedCount) {
    LongStream.range(firstSeed, firstSeed + seedCount)
        .parallel()
        .forEach(
            seed -> {
              try {
                new Scenario(seed, FeatureVersion.IMPLICIT).run();
                new Scenario(seed, FeatureVersion.LATEST).run();
              } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("seed " + seed + " failed", e);
              }
            });
  }

  private static final class Scenario {
    private static final int NODE_COUNT = 5;

    private final SimulatedGroup group;
    private final Simulator simulator;
    private final SplittableRandom random;
    private final TreeMap<Integer, Long> acknowledgedValues = new TreeMap<>();
    private final Set<Long> refusedValues = new HashSet<>();
    private final List<String> violations = new ArrayList<>();
    private final boolean hasLearners;
    private long nextValue;
    private long lastChangeNumber = 1;

    Scenario(long seed, FeatureVersion version) {
      ReadBarrierMode mode =
          seed % 8 == 0 ? ReadBarrierMode.READ_INDEX : ReadBarrierMode.LEADERLESS;
      group = new SimulatedGroup(seed, 3, NODE_COUNT, mode).setFeatureVersion(version);
      hasLearners = seed % 3 != 0;
      simulator = group.simulator;
      random = simulator.getRandom();
    }

    void run() {
      group.network.setMaxDelay(Duration.ofMillis(1L << random.nextInt(7)));
      group.network.setLossProbability(random.nextBoolean() ? 0 : 0.03);
      group.network.setLateMessages(0.02, Duration.ofSeconds(5));
      group.network.setDuplicates(0.02, _ -> true);
      for (int step = 0; step < 1500; step++) {
        runStep();
        simulator.runFor(Duration.ofNanos(simulator.drawSkewedNanos(Duration.ofMillis(100))));
        assertThat(violations).isEmpty();
      }
      stopFaults();
      checkFinalState();
    }

    private void runStep() {
      Node node = group.nodes.get(random.nextInt(NODE_COUNT));
      if (hasLearners && node.isOpen()) {
        node.getGroup().setLearners(group.getIds(0, 1, 2, 3, 4));
      }
      int choice = random.nextInt(100);
      if (choice < 45) {
        appendValue(random.nextInt(4) == 0 ? node : group.findLeader().orElse(node));
      } else if (choice < 92) {
        checkBarrier(node);
      } else if (choice < 96) {
        repair(node);
      } else {
        injectFault(random.nextBoolean() ? node : group.findLeader().orElse(node));
      }
    }

    private void appendValue(Node node) {
      long value = nextValue++;
      if (!node.isOpen()) {
        return;
      }
      node.append(value)
          .whenComplete(
              (position, failure) -> {
                if (failure == null && acknowledgedValues.put(position, value) != null) {
                  violations.add("position " + position + " was acknowledged twice");
                } else if (failure != null
                    && KavraException.unwrap(failure) instanceof RefusedException) {
                  refusedValues.add(value);
                }
              });
    }

    private void checkBarrier(Node node) {
      if (!node.isOpen() || !node.process.isRunning()) {
        return;
      }
      int expectedCount = acknowledgedValues.isEmpty() ? 0 : acknowledgedValues.lastKey() + 1;
      ListStateMachine stateMachine = node.stateMachine;
      node.getGroup()
          .awaitReadBarrier()
          .thenRun(
              () -> {
                if (stateMachine.getPublishedCount() < expectedCount) {
                  violations.add("a barrier on " + node.getHost() + " missed acknowledged values");
                }
              });
    }

    private void injectFault(Node node) {
      Node other = group.nodes.get(random.nextInt(NODE_COUNT));
      switch (random.nextInt(10)) {
        case 0 -> node.process.crash();
        case 1 -> {
          node.process.crash();
          node.start();
        }
        case 2 -> node.process.pause();
        case 3 -> group.network.cutOneWay(node.getHost(), other.getHost());
        case 4 -> group.isolate(node);
        case 5 -> node.process.setMaxDiskDelay(Duration.ofMillis(1L << random.nextInt(10)));
        case 6 -> node.process.setMaxTaskDelay(Duration.ofMillis(1L << random.nextInt(7)));
        case 7 -> group.findLeader().ifPresent(it -> it.getGroup().transferLeadership(other.id));
        case 8 -> node.process.blockDisk();
        default -> group.findLeader().ifPresent(this::changeVoters);
      }
    }

    private void changeVoters(Node leader) {
      List<NodeId> voters = new ArrayList<>(group.getIds(0, 1, 2, 3, 4));
      Collections.shuffle(voters, random);
      leader
          .getGroup()
          .changeVoters(
              random.nextBoolean() ? ++lastChangeNumber : lastChangeNumber,
              voters.subList(0, random.nextInt(1, 5)));
    }

    private void repair(Node node) {
      if (random.nextBoolean()) {
        group.network.heal();
      }
      for (Node candidate : random.nextBoolean() ? group.nodes : List.of(node)) {
        if (candidate.process.isCrashed()) {
          candidate.start();
        }
        candidate.process.resume();
      }
    }

    private void stopFaults() {
      group.network.heal();
      group.network.setLossProbability(0);
      group.network.setLateMessages(0, Duration.ZERO);
      for (Node node : group.nodes) {
        if (node.process.isCrashed()) {
          node.start();
        }
        node.process.resume();
        node.process.setMaxDiskDelay(Duration.ofMillis(3));
        node.process.setMaxTaskDelay(Duration.ofMillis(1));
      }
      simulator.runFor(Duration.ofSeconds(20));
    }

    private void checkFinalState() {
      Node leader = group.waitForLeader();
      GroupStatus status = leader.getGroup().getStatus();
      assertThat(status.isChangingVoters()).isFalse();
      acknowledgedValues.put(simulator.waitFor(leader.append(nextValue)), nextValue);
      simulator.runFor(Duration.ofSeconds(1));
      List<Long> values = leader.stateMachine.getPublishedValues();
      assertThat(new HashSet<>(values)).hasSameSizeAs(values);
      assertThat(values.stream().filter(refusedValues::contains)).isEmpty();
      for (Map.Entry<Integer, Long> entry : acknowledgedValues.entrySet()) {
        assertThat(values.get(entry.getKey())).isEqualTo(entry.getValue());
      }
      for (Node node : group.nodes) {
        List<Long> replicaValues = node.stateMachine.getPublishedValues();
        assertThat(node.getGroup().getStatus().failure()).isNull();
        assertThat(replicaValues).isEqualTo(values.subList(0, replicaValues.size()));
        if (status.voters().contains(node.id)) {
          assertThat(replicaValues).hasSameSizeAs(values);
          assertThat(node.getGroup().getStatus().isRecovered()).isTrue();
        }
      }
      assertThat(violations).isEmpty();
    }
  }
}
