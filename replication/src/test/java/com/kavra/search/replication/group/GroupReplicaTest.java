package com.kavra.search.replication.group;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.NodeId;
import com.kavra.search.replication.OutcomeUnknownException;
import com.kavra.search.replication.ReadBarrierException;
import com.kavra.search.replication.RefusedException;
import com.kavra.search.replication.RefusedException.Reason;
import com.kavra.search.replication.ReplicatedGroup;
import com.kavra.search.replication.ReplicationSettings.ReadBarrierMode;
import com.kavra.search.replication.files.DurableFiles;
import com.kavra.search.replication.group.SimulatedGroup.Node;
import com.kavra.search.replication.group.state.GroupMessages;
import com.kavra.search.replication.simulated.SimulatedNetwork.Hold;
import com.kavra.search.replication.simulated.Simulator;
import java.io.IOException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Scripted scenarios on three founders and a spare node. Node 0 leads at first. */
final class GroupReplicaTest {
  private static final String BARRIER_MESSAGE = GroupMessages.APPLIED_INDEXES.name();

  private final SimulatedGroup group =
      new SimulatedGroup(1, 3, 4, ReadBarrierMode.LEADERLESS)
          .setFeatureVersion(FeatureVersion.LATEST);
  private final Simulator simulator = group.simulator;
  private final Node leader = group.waitUntilSettled();
  private final Node follower = group.nodes.get(1);
  private final Node otherFollower = group.nodes.get(2);
  private final Node spare = group.nodes.get(3);

  @Test
  void electsTheFirstFounderWithoutWaitingForATimeout() {
    SimulatedGroup newGroup = new SimulatedGroup(2, 3, 3, ReadBarrierMode.LEADERLESS);
    assertThat(newGroup.waitForLeader()).isSameAs(newGroup.nodes.getFirst());
    assertThat(Duration.ofNanos(newGroup.simulator.getNowNanos()))
        .isLessThan(Duration.ofMillis(100));
  }

  @Test
  void acknowledgesOnlyOnceAFollowerHasReportedApplying() {
    Hold reports =
        group.network.holdMessages(it -> it.typeName().equals(GroupMessages.PROGRESS.name()));
    CompletableFuture<Integer> result = leader.append(7);
    simulator.runFor(Duration.ofSeconds(2));
    assertThat(leader.stateMachine.getPublishedValues()).containsExactly(7L);
    assertThat(result).isNotDone();

    reports.release();
    assertThat(simulator.waitFor(result)).isZero();
  }

  @Test
  void reportsAnUnknownOutcomeAndThenRefusesWhenCutOff() {
    group.isolate(leader);
    CompletableFuture<Integer> early = leader.append(1);
    simulator.runFor(Duration.ofSeconds(1));

    assertRefused(leader.append(2), Reason.NO_MAJORITY);
    assertThat(getFailure(early)).isInstanceOf(OutcomeUnknownException.class);
  }

  @Test
  void postponesTheReplayUntilTheReadIndexIsCommitted() {
    simulator.waitFor(leader.append(7));
    follower.process.crash();
    Hold requests = group.network.holdMessages(it -> it.typeName().equals("raft.read_index"));
    follower.start();
    follower.stateMachine.needsLaterCommands = true;
    simulator.runFor(Duration.ofSeconds(2));
    assertThat(follower.stateMachine.getPublishedValues()).isEmpty();

    requests.release();
    simulator.runFor(Duration.ofSeconds(3));
    assertThat(follower.stateMachine.getPublishedValues()).containsExactly(7L);
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void oneReplicaWaivesAnOptionalCheckpointOnlyOnceItsSourceIsLost(boolean hasLearner) {
    if (hasLearner) {
      group.nodes.forEach(node -> node.getGroup().setLearners(List.of(spare.id)));
    }
    List<Node> followers = List.of(follower, otherFollower);
    for (Node node : followers) {
      node.stateMachine.requireCheckpointFor(7);
      node.stateMachine.isCheckpointOptional = true;
    }
    Hold leases =
        group.network.holdMessages(
            it -> it.typeName().equals(GroupMessages.LEASE_CHECKPOINT.name()));
    leader.append(7);
    simulator.runFor(Duration.ofSeconds(20));
    assertThat(followers).allMatch(node -> node.stateMachine.getPublishedCount() == 0);

    leader.process.crash();
    leases.release();

    simulator.waitUntil(
        () ->
            followers.stream()
                .allMatch(node -> node.stateMachine.getPublishedValues().equals(List.of(7L))));
    assertThat(followers)
        .map(node -> node.stateMachine.getInstallCount())
        .containsExactlyInAnyOrder(0, 1);
  }

  /** A replica sends no progress report during a long run of entries. */
  @Test
  void leaderWaivesNoCheckpointThatASilentPeerCanSupply() {
    List<Node> followers = List.of(follower, otherFollower);
    for (Node node : followers) {
      node.stateMachine.requireCheckpointFor(7);
      node.stateMachine.isCheckpointOptional = true;
    }
    List<String> heldTypes =
        List.of(GroupMessages.LEASE_CHECKPOINT.name(), GroupMessages.PROGRESS.name());
    Hold messages = group.network.holdMessages(it -> heldTypes.contains(it.typeName()));
    leader.append(7);
    simulator.runFor(Duration.ofMillis(100));
    leader.getGroup().transferLeadership(follower.id);
    simulator.runFor(Duration.ofSeconds(20));
    assertThat(follower.getGroup().getStatus().leader()).isEqualTo(follower.id);
    assertThat(followers).allMatch(node -> node.stateMachine.getPublishedCount() == 0);

    messages.release();

    simulator.waitUntil(
        () -> followers.stream().allMatch(node -> node.stateMachine.getPublishedCount() == 1));
    assertThat(followers).allMatch(node -> node.stateMachine.getInstallCount() == 1);
  }

  @Test
  void refusesACommandThatIsTooLarge() {
    assertRefused(
        leader.getGroup().append(new byte[ReplicatedGroup.MAX_COMMAND_BYTES + 1]), Reason.INVALID);
  }

  @Test
  void refusesWhenTooManyEntriesAreInFlight() {
    group.network.dropMessageTypes(GroupMessages.PROGRESS.name()::equals);
    for (int i = 0; i < 4096; i++) {
      leader.append(i);
    }
    assertRefused(leader.append(4096), Reason.BUSY);
  }

  @Test
  void passesBarriersWithinMillisecondsWhileTheLeaderIsPaused() {
    simulator.waitFor(leader.append(1));
    simulator.runFor(Duration.ofMillis(10));
    leader.process.pause();

    for (Node node : List.of(follower, otherFollower)) {
      CompletableFuture<Void> barrier = node.getGroup().awaitReadBarrier();
      simulator.runFor(Duration.ofMillis(15));
      assertThat(barrier).isCompleted();
    }
  }

  @Test
  void copiesTheLastCommitOfAPausedLeaderFromTheOtherFollower() {
    group.network.cutBothWays(leader.getHost(), follower.getHost());
    simulator.waitFor(leader.append(1));
    leader.process.pause();

    CompletableFuture<Void> barrier = follower.getGroup().awaitReadBarrier();
    simulator.runFor(Duration.ofMillis(20));

    assertThat(barrier).isCompleted();
    assertThat(follower.getGroup().getAppliedIndex())
        .isEqualTo(otherFollower.getGroup().getAppliedIndex());
  }

  @Test
  void namesThePeerThatIsAheadWhenItCannotCatchUp() {
    group.network.cutBothWays(leader.getHost(), follower.getHost());
    simulator.waitFor(leader.append(1));
    group.network.dropMessageTypes("raft.message"::equals);

    CompletableFuture<Void> barrier = follower.getGroup().awaitReadBarrier();
    simulator.runFor(Duration.ofMillis(50));

    assertThat(barrier).isCompletedExceptionally();
    assertThat(((ReadBarrierException) getFailure(barrier)).getPeerAhead())
        .isEqualTo(otherFollower.id);
  }

  @Test
  void barrierWaitsThroughAStallOfThirtyMilliseconds() {
    group.network.cutBothWays(leader.getHost(), follower.getHost());
    simulator.waitFor(leader.append(1));
    Hold entries = group.network.holdMessages(it -> it.typeName().equals("raft.message"));

    CompletableFuture<Void> barrier = follower.getGroup().awaitReadBarrier();
    simulator.runFor(Duration.ofMillis(30));
    group.network.heal();
    entries.release();
    simulator.runFor(Duration.ofMillis(500));

    assertThat(barrier).isCompleted();
  }

  @Test
  void failsConcurrentBarriersEarlyWhenItIsFarBehind() {
    group.network.cutBothWays(leader.getHost(), follower.getHost());
    for (int value = 0; value < 40; value++) {
      simulator.waitFor(leader.append(value));
    }
    group.network.heal();
    group.network.dropMessageTypes("raft.message"::equals);

    CompletableFuture<Void> first = follower.getGroup().awaitReadBarrier();
    CompletableFuture<Void> second = follower.getGroup().awaitReadBarrier();
    simulator.runFor(Duration.ofMillis(10));

    assertThat(first).isCompletedExceptionally();
    assertThat(second).isCompletedExceptionally();
  }

  @Test
  void failsABarrierWithoutAMajority() {
    group.isolate(follower);
    assertThat(getFailure(follower.getGroup().awaitReadBarrier()))
        .isInstanceOf(ReadBarrierException.class);
  }

  /** Readers arrive for 100 ms. */
  @ParameterizedTest
  @CsvSource({"0, 200, 900", "500, 90, 120", "50000, 30, 50"})
  void spacesRoundsByTheDelayOfTheReadQueue(
      long queueDelayMicros, int minRoundCount, int maxRoundCount) {
    group.readQueueDelay = Duration.of(queueDelayMicros, ChronoUnit.MICROS);
    AtomicInteger questionCount = new AtomicInteger();
    group.network.addListener(
        it -> questionCount.addAndGet(it.typeName().equals(BARRIER_MESSAGE) ? 1 : 0));
    List<CompletableFuture<Void>> barriers = new ArrayList<>();
    for (int i = 0; i < 10_000; i++) {
      barriers.add(follower.getGroup().awaitReadBarrier());
      simulator.runFor(Duration.ofNanos(10_000));
    }
    barriers.forEach(simulator::waitFor);
    assertThat(questionCount.get()).isBetween(minRoundCount, maxRoundCount);
  }

  @Test
  void asksEachPeerOnceOnASlowNetworkAndWaitsOnlyForTheFasterOne() {
    group.network.setMinDelay(Duration.ofMillis(5));
    for (int i = 0; i < 200; i++) {
      simulator.waitFor(follower.getGroup().awaitReadBarrier());
    }
    AtomicInteger questionCount = new AtomicInteger();
    group.network.addListener(
        it -> questionCount.addAndGet(it.typeName().equals(BARRIER_MESSAGE) ? 1 : 0));
    for (Node silentPeer : List.of(leader, otherFollower, leader)) {
      Hold questions =
          group.network.holdMessages(
              it ->
                  it.typeName().equals(BARRIER_MESSAGE)
                      && it.toHost().equals(silentPeer.getHost()));
      CompletableFuture<Void> barrier = follower.getGroup().awaitReadBarrier();
      simulator.runFor(Duration.ofMillis(13));
      assertThat(barrier).isCompleted();
      questions.stopHolding();
    }
    assertThat(questionCount).hasValue(6);
  }

  @Test
  void asksAMuchSlowerPeerInOneRoundOfEight() {
    group.network.setMinDelay(Duration.ofMillis(1));

    AtomicInteger questionCount = new AtomicInteger();
    for (int i = 0; i < 480; i++) {
      Hold questions =
          group.network.holdMessages(
              it ->
                  it.typeName().equals(BARRIER_MESSAGE)
                      && it.toHost().equals(otherFollower.getHost()));
      simulator.waitFor(follower.getGroup().awaitReadBarrier());
      simulator.runFor(Duration.ofMillis(20));
      questionCount.addAndGet(i < 400 ? 0 : questions.getHeldCount());
      questions.release();
    }
    assertThat(questionCount).hasValue(10);
  }

  /** A round trip takes 2 to 4 ms, and a reader arrives each millisecond. */
  @ParameterizedTest
  @CsvSource({"1, 0, 360", "1, 10, 400", "3, 0, 700", "3, 10, 750"})
  void busyReplicaAsksOnlyAMajorityAndAvoidsASlowPeer(
      int nodeNumber, int slowPeerDelayMillis, int maxQuestionCount) {
    group.nodes.forEach(node -> node.getGroup().setLearners(List.of(spare.id)));
    simulator.runFor(Duration.ofSeconds(1));
    group.readQueueDelay = Duration.ofMillis(2);
    group.network.setMinDelay(Duration.ofMillis(1));
    group.network.setHostDelay(leader.getHost(), Duration.ofMillis(slowPeerDelayMillis));
    Node reader = group.nodes.get(nodeNumber);
    measureBarriers(reader, /* barrierCount= */ 4000);
    AtomicInteger questionCount = new AtomicInteger();
    group.network.addListener(
        it -> questionCount.addAndGet(it.typeName().equals(BARRIER_MESSAGE) ? 1 : 0));

    Duration maxWait = measureBarriers(reader, /* barrierCount= */ 1000);

    assertThat(questionCount.get()).isLessThan(maxQuestionCount);
    assertThat(maxWait).isLessThan(Duration.ofMillis(8));
    group.network.setHostDelay(leader.getHost(), Duration.ZERO);
    measureBarriers(reader, /* barrierCount= */ 4000);
    otherFollower.process.pause();
    assertThat(measureBarriers(reader, /* barrierCount= */ 100)).isLessThan(Duration.ofMillis(11));
  }

  /**
   * Starts a barrier each millisecond, and returns the longest wait of those that later rounds
   * follow.
   */
  private Duration measureBarriers(Node reader, int barrierCount) {
    List<CompletableFuture<Long>> waitNanos = new ArrayList<>();
    for (int i = 0; i < barrierCount; i++) {
      long startNanos = simulator.getNowNanos();
      waitNanos.add(
          reader
              .getGroup()
              .awaitReadBarrier()
              .thenApply(_ -> simulator.getNowNanos() - startNanos));
      simulator.runFor(Duration.ofMillis(1));
    }
    return Duration.ofNanos(
        waitNanos.stream()
            .mapToLong(simulator::waitFor)
            .limit(barrierCount - 10)
            .max()
            .orElseThrow());
  }

  /** Three readers arrive 1 ms apart in every 15 ms, and a round trip takes 2 to 4 ms. */
  @Test
  void learnerWithFewReadersStartsEachRoundAtOnceAndAsksEveryVoter() {
    group.nodes.forEach(node -> node.getGroup().setLearners(List.of(spare.id)));
    simulator.runFor(Duration.ofSeconds(1));
    group.network.setMinDelay(Duration.ofMillis(1));
    AtomicInteger questionCount = new AtomicInteger();
    group.network.addListener(
        it -> questionCount.addAndGet(it.typeName().equals(BARRIER_MESSAGE) ? 1 : 0));

    for (int i = 0; i < 600; i++) {
      questionCount.set(0);
      var _ = spare.getGroup().awaitReadBarrier();
      if (i >= 500) {
        assertThat(questionCount).hasValue(3);
      }
      simulator.runFor(Duration.ofMillis(i % 3 == 2 ? 13 : 1));
    }
  }

  @Test
  void passesARoundWithTheAnswerToALaterOne() {
    Hold questions = group.network.holdMessages(it -> it.typeName().equals(BARRIER_MESSAGE));
    CompletableFuture<Void> first = follower.getGroup().awaitReadBarrier();
    simulator.runFor(Duration.ofMillis(20));
    questions.stopHolding();

    simulator.waitFor(follower.getGroup().awaitReadBarrier());

    assertThat(first).isCompleted();
  }

  /** One hop takes 10 to 11 ms, and a sync up to 3 ms. */
  @ParameterizedTest
  @CsvSource({"V5, 40, 52", "V6, 20, 30"})
  void acknowledgesAfterOneRoundTripFromFeatureVersion6(
      FeatureVersion version, long minMillis, long maxMillis) {
    group.setFeatureVersion(version);
    group.network.setMinDelay(Duration.ofMillis(10));
    for (int value = 0; value < 20; value++) {
      long startNanos = simulator.getNowNanos();
      simulator.waitFor(leader.append(value));
      assertThat(Duration.ofNanos(simulator.getNowNanos() - startNanos).toMillis())
          .isBetween(minMillis, maxMillis);
    }
  }

  @Test
  void followerCommitsNothingThatOnlyItHasSynced() {
    group.network.cutBothWays(leader.getHost(), otherFollower.getHost());
    leader.process.blockDisk();
    leader.append(7);
    simulator.runFor(Duration.ofMillis(300));
    assertThat(follower.stateMachine.getPublishedValues()).isEmpty();
  }

  @Test
  void followerCommitsNothingThatOnlyTheLeaderHasSynced() {
    group.network.cutBothWays(leader.getHost(), otherFollower.getHost());
    follower.process.blockDisk();
    leader.append(7);
    simulator.runFor(Duration.ofMillis(300));
    assertThat(follower.stateMachine.getPublishedValues()).isEmpty();
  }

  /** The follower commits and reports the entry, and its next read index precedes that entry. */
  @Test
  void countsNoReportThatARestartedFollowerMayHaveForgotten() {
    otherFollower.process.crash();
    Hold responses =
        group.network.holdMessages(
            it -> it.typeName().equals("raft.message") && it.toHost().equals(leader.getHost()));
    CompletableFuture<Integer> result = leader.append(7);
    simulator.runFor(Duration.ofMillis(20));
    assertThat(follower.stateMachine.getPublishedValues()).containsExactly(7L);
    assertThat(leader.stateMachine.getPublishedValues()).isEmpty();
    CompletableFuture<Long> readIndex = follower.log.requestReadIndex();
    simulator.runFor(Duration.ofMillis(20));
    Hold reports =
        group.network.holdMessages(it -> it.typeName().equals(GroupMessages.PROGRESS.name()));

    responses.release();
    simulator.runFor(Duration.ofMillis(50));

    assertThat(simulator.waitFor(readIndex)).isLessThan(follower.getGroup().getAppliedIndex());
    assertThat(leader.stateMachine.getPublishedValues()).containsExactly(7L);
    assertThat(result).isNotDone();
    reports.release();
    simulator.runFor(Duration.ofMillis(20));
    assertThat(result).isCompletedWithValue(0);
  }

  @Test
  void followerThatIsFarBehindReportsItsStoredIndexAndNeitherLeadsNorStopsWrites() {
    List<Long> storedIndexes = new ArrayList<>();
    group.network.addListener(
        it -> {
          if (it.body() instanceof GroupMessages.StoredIndex report) {
            storedIndexes.add(report.index());
          }
        });
    Hold leases =
        group.network.holdMessages(
            it -> it.typeName().equals(GroupMessages.LEASE_CHECKPOINT.name()));
    follower.stateMachine.requireCheckpointFor(0);
    follower.stateMachine.backlogBytes = 1;
    for (int value = 0; value < 100; value++) {
      simulator.waitFor(leader.append(value));
    }
    simulator.runFor(Duration.ofMillis(1500));

    assertThat(storedIndexes).endsWith(leader.getGroup().getAppliedIndex());
    assertThat(leader.getGroup().getFollowerProgress())
        .hasSize(2)
        .allMatch(it -> it.backlogBytes() == 0);
    assertRefused(leader.getGroup().transferLeadership(follower.id), Reason.BUSY);

    follower.stateMachine.backlogBytes = 0;
    leases.release();
    simulator.waitUntil(() -> follower.stateMachine.getPublishedCount() == 100);
    simulator.runFor(Duration.ofMillis(500));
    simulator.waitFor(leader.getGroup().transferLeadership(follower.id));
  }

  @Test
  void answersEveryReaderWhenRoundsPileUp() {
    Hold questions = group.network.holdMessages(it -> it.typeName().equals(BARRIER_MESSAGE));
    List<CompletableFuture<Void>> barriers = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      barriers.add(follower.getGroup().awaitReadBarrier());
      simulator.runFor(Duration.ofMillis(2));
    }
    assertThat(questions.getHeldCount()).isLessThanOrEqualTo(32);

    questions.release();
    barriers.forEach(simulator::waitFor);
  }

  @Test
  void publishesACheckpointThatCoversTheWholeLog() {
    simulator.waitFor(leader.append(1));
    simulator.runFor(Duration.ofMillis(100));
    simulator.waitFor(follower.getGroup().writeCheckpoint());
    follower.process.crash();
    follower.start();

    simulator.waitUntil(() -> follower.isOpen() && follower.getGroup().getStatus().isRecovered());
    assertThat(follower.stateMachine.getPublishedValues()).containsExactly(1L);
  }

  @Test
  void installsAPeersCheckpointInPlaceOfAnEntryThatItCannotApply() {
    follower.stateMachine.requireCheckpointFor(2);
    for (long value = 1; value <= 3; value++) {
      simulator.waitFor(leader.append(value));
    }
    simulator.waitUntil(() -> follower.stateMachine.getPublishedCount() == 3);
    assertThat(follower.stateMachine.getInstallCount()).isOne();
  }

  @Test
  void recoversWhenTheLeaderCannotApplyAnEntry() {
    leader.stateMachine.requireCheckpointFor(1);
    assertThat(getFailure(leader.append(1))).isInstanceOf(OutcomeUnknownException.class);

    simulator.waitFor(group.waitForLeader().append(2));
    simulator.waitUntil(() -> leader.stateMachine.getPublishedValues().equals(List.of(1L, 2L)));
  }

  @Test
  void blockedLeaderCopiesFromAVoterThatWasAddedAfterItsBlockedEntry() {
    var leases =
        group.network.holdMessages(
            message ->
                message.typeName().equals("group.lease_checkpoint")
                    && message.fromHost().equals(follower.getHost()));
    follower.stateMachine.requireCheckpointFor(1);
    simulator.waitFor(leader.append(1));
    simulator.waitFor(leader.getGroup().changeVoters(1, List.of(leader.id, follower.id, spare.id)));
    otherFollower.process.crash();
    leader.log.transferLeadership(follower.id);
    simulator.waitUntil(() -> follower.id.equals(follower.getGroup().getStatus().leader()));
    leader.process.crash();
    leases.stopHolding();

    simulator.runFor(Duration.ofMinutes(1));

    assertThat(follower.stateMachine.getPublishedValues()).containsExactly(1L);
  }

  @Test
  void ignoresADelayedProposalForAChangeThatWasAbandoned() {
    List<NodeId> oldVoters = group.getIds(0, 1, 2);
    assertThat(simulator.waitFor(leader.getGroup().changeVoters(1, oldVoters)))
        .isEqualTo(oldVoters);

    assertThat(simulator.waitFor(leader.getGroup().changeVoters(1, group.getIds(0, 1, 3))))
        .isEqualTo(oldVoters);
    assertThat(spare.getGroup().getAppliedIndex()).isZero();

    simulator.waitFor(leader.getGroup().changeVoters(2, group.getIds(0, 1, 3)));
    assertRefused(leader.getGroup().changeVoters(1, oldVoters), Reason.INVALID);
  }

  @Test
  void handsOverWhenTheLeadersDiskIsAlmostFull() {
    leader.machine.fillDisk(8 << 10);
    follower.machine.fillDisk(8 << 10);
    simulator.runFor(Duration.ofSeconds(5));

    assertThat(group.waitForLeader()).isSameAs(otherFollower);
    assertRefused(otherFollower.getGroup().transferLeadership(leader.id), Reason.BUSY);
    assertRefused(otherFollower.append(1), Reason.DISK_FULL);

    follower.machine.freeDisk();
    simulator.runFor(Duration.ofMillis(1500));
    assertThat(simulator.waitFor(otherFollower.append(1))).isZero();
  }

  @Test
  void refusesWritesAndServesReadsWhileEveryDiskIsAlmostFull() {
    group.nodes.forEach(node -> node.machine.fillDisk(8 << 10));
    simulator.runFor(Duration.ofSeconds(5));
    Node currentLeader = group.waitForLeader();
    assertRefused(currentLeader.append(1), Reason.DISK_FULL);
    simulator.waitFor(follower.getGroup().awaitReadBarrier());

    group.nodes.forEach(node -> node.machine.freeDisk());
    simulator.runFor(Duration.ofSeconds(5));
    assertThat(simulator.waitFor(group.waitForLeader().append(2))).isZero();
  }

  @Test
  void keepsTheLogThatFollowsACheckpointWhileAPeerCopiesIt() {
    follower.process.crash();
    appendValues(200);
    Hold chunks = group.network.holdMessages(it -> it.typeName().equals("files.read"));
    follower.start();
    simulator.waitUntil(() -> chunks.getHeldCount() > 0);
    appendValues(300);
    chunks.release();

    simulator.waitUntil(() -> follower.stateMachine.getPublishedCount() == 500);
    assertThat(follower.stateMachine.getInstallCount()).isOne();
  }

  @Test
  void keepsTheEntriesThatAnAbsentFollowerLacksPastACheckpointAndAnElection() {
    follower.process.crash();
    simulator.waitFor(leader.getGroup().transferLeadership(otherFollower.id));
    simulator.waitFor(group.waitUntilSettled().getGroup().transferLeadership(leader.id));
    group.waitUntilSettled();
    appendValues(80);
    simulator.waitFor(leader.getGroup().writeCheckpoint());
    simulator.runFor(Duration.ofSeconds(3));

    follower.start();

    simulator.waitUntil(() -> follower.stateMachine.getPublishedCount() == 80);
    assertThat(follower.stateMachine.getInstallCount()).isZero();
  }

  @Test
  void nextLeaderHasTheEntriesThatAnAbsentFollowerLacks() {
    follower.process.crash();
    appendValues(80);
    simulator.waitFor(otherFollower.getGroup().writeCheckpoint());
    simulator.runFor(Duration.ofSeconds(3));
    simulator.waitFor(leader.getGroup().transferLeadership(otherFollower.id));

    follower.start();

    simulator.waitUntil(() -> follower.stateMachine.getPublishedCount() == 80);
    assertThat(follower.stateMachine.getInstallCount()).isZero();
  }

  @Test
  void smallLogThatKeepsGrowingGetsACheckpointAfterAMinute() {
    int initialCount = leader.stateMachine.checkpointCount;
    for (int value = 0; value < 14; value++) {
      assertThat(leader.stateMachine.checkpointCount).isEqualTo(initialCount);
      simulator.waitFor(leader.append(value));
      simulator.runFor(Duration.ofSeconds(4));
    }
    simulator.waitFor(leader.append(14));
    simulator.runFor(Duration.ofSeconds(8));

    assertThat(leader.stateMachine.checkpointCount).isEqualTo(initialCount + 1);
  }

  @Test
  void leaderThatLosesPacketsHandsOverAndIsNotGivenTheLeadershipBack() {
    loseMessagesFrom(leader);
    simulator.runFor(Duration.ofSeconds(20));

    Node newLeader = group.waitForLeader();
    assertThat(newLeader).isNotSameAs(leader);
    assertRefused(newLeader.getGroup().transferLeadership(leader.id), Reason.BUSY);
  }

  @Test
  void leaderStaysIfOnlyAFollowerLosesPackets() {
    long term = leader.getGroup().getStatus().term();
    loseMessagesFrom(follower);
    simulator.runFor(Duration.ofSeconds(60));

    assertThat(group.waitForLeader().getGroup().getStatus().term()).isEqualTo(term);
  }

  @Test
  void replacesADeadVoter() {
    otherFollower.process.crash();
    simulator.waitFor(leader.getGroup().changeVoters(1, group.getIds(0, 1, 3)));
    follower.process.crash();
    assertThat(simulator.waitFor(leader.append(1))).isZero();
  }

  @Test
  void doesNotCountAVoterThatReturnsAsAJoinerWithAnEmptyLog() throws IOException {
    follower.process.crash();
    DurableFiles.deleteRecursively(follower.machine.getDataDirectory());
    follower.start(List.of());
    leader.process.crash();

    assertThat(simulator.runUntil(() -> group.findLeader().isPresent(), Duration.ofSeconds(20)))
        .isFalse();
  }

  private void loseMessagesFrom(Node node) {
    group.network.holdMessages(
        message ->
            message.fromHost().equals(node.getHost()) && simulator.getRandom().nextInt(5) == 0);
  }

  private void appendValues(int count) {
    for (int i = 0; i < count; i++) {
      simulator.waitFor(leader.append(i));
    }
  }

  private void assertRefused(CompletableFuture<?> future, Reason reason) {
    assertThat(getFailure(future))
        .isInstanceOfSatisfying(
            RefusedException.class, e -> assertThat(e.getReason()).isEqualTo(reason));
  }

  private Throwable getFailure(CompletableFuture<?> future) {
    return simulator.waitFor(future.handle((_, e) -> e == null ? null : KavraException.unwrap(e)));
  }
}
