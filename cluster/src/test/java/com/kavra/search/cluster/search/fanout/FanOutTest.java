package com.kavra.search.cluster.search.fanout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.collect.MoreCollectors;
import com.google.common.reflect.Reflection;
import com.kavra.search.cluster.search.fanout.ReadNode.Finding;
import com.kavra.search.cluster.search.protocol.ReadMessages;
import com.kavra.search.cluster.shard.ownership.PartitionPhase;
import com.kavra.search.engine.search.ResumableTask;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.MapChange;
import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.scheduler.memory.MemoryBudget;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class FanOutTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Duration LATENCY_TARGET = Duration.ofMillis(50);
  private static final PartitionId FIRST_PARTITION = new PartitionId(0, 0);

  private ReadCluster cluster = new ReadCluster(1);
  private final ReadNode coordinator = cluster.nodes.get(6);

  @Test
  void tasksArePendingUntilTheirBarriersHavePassed() {
    cluster.nodes.forEach(node -> node.barrierDelay = Duration.ofMillis(5));

    CompletableFuture<?> read = startCheckedRead(coordinator, 1);
    cluster.simulator.runFor(Duration.ofMillis(4));

    assertThat(cluster.nodes.stream().mapToInt(node -> node.pendingTaskCount).sum()).isEqualTo(3);
    cluster.simulator.waitFor(read);
    cluster.simulator.runFor(Duration.ofSeconds(1));
    assertThat(cluster.nodes).allMatch(node -> node.pendingTaskCount == 0);
  }

  @Test
  void visitsTheFewestNodes() {
    readAndCheck(coordinator);

    assertThat(coordinator.dispatcher.getMetrics().subRequests().sum()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsTheThirdReplicaWhenTheWorkersOfTwoAreBlocked(boolean isExpensive) {
    ReadNode blockedNode = cluster.nodes.get(3);
    blockedNode.sliceDelay = Duration.ofSeconds(20);
    cluster.nodes.get(4).sliceDelay = Duration.ofSeconds(20);
    // Each node prefers itself, so both get a task.
    CompletableFuture<?> otherRead = startCheckedRead(cluster.nodes.get(4), 1);
    blockedNode.coordinatesExpensiveReads = isExpensive;

    assertThat(readAndCheck(blockedNode)).isLessThan(Duration.ofSeconds(3));
    cluster.simulator.waitFor(otherRead);
    cluster.simulator.runFor(Duration.ofSeconds(2));
    assertThat(readAndCheck(blockedNode)).isLessThan(LATENCY_TARGET);

    blockedNode.sliceDelay = Duration.ofMillis(1);
    cluster.simulator.runFor(Duration.ofSeconds(20));
    readAndCheck(blockedNode);
    assertThat(blockedNode.sliceCount).isPositive();
  }

  @Test
  void taskAfterAPrerequisiteContinuesTheReadInItsScope() {
    coordinator.completesTasksAtOnce = true;
    CompletableFuture<Void> prerequisite = new CompletableFuture<>();
    CompletableFuture<Void> read =
        coordinator.dispatcher.runRead(
            TIMEOUT,
            (scope, _) ->
                scope
                    .submitTaskAfter(prerequisite, ResumableTask.fromStep(() -> 1))
                    .thenRun(scope::checkOwnership));
    prerequisite.complete(null);
    assertThat(read).isCompleted();
  }

  @Test
  void prefersTheLocalReplica() {
    readAndCheck(cluster.nodes.get(1));

    assertThat(cluster.nodes.get(1).sliceCount).isEqualTo(2);
  }

  @Test
  void coversAPartitionAtEveryStepOfAMoveWithAStaleMap() {
    for (int target : new int[] {3, 2, 0}) {
      // The first owner forgets where the partition went when it imports it again.
      cluster.controllerRunning = target == 0;
      for (Runnable step : cluster.startMove(FIRST_PARTITION, cluster.shards.get(target))) {
        step.run();
        assertThat(readAndCheck(coordinator)).isLessThan(LATENCY_TARGET);
      }
    }
  }

  @Test
  void followsSealedPartitionsThroughGenerationsThatTheMapLacks() {
    cluster.controllerRunning = false;
    for (int generation = 1; generation <= 3; generation++) {
      for (Runnable step : cluster.startRollover()) {
        step.run();
        readAndCheck(coordinator);
      }
    }
  }

  @Test
  void followsARetiredPartitionToItsSuccessor() {
    cluster.controllerRunning = false;
    cluster.startRollover().forEach(Runnable::run);
    cluster.writeEverywhere();
    cluster.writeCounts.remove(FIRST_PARTITION);
    cluster
        .findOwner(FIRST_PARTITION)
        .updateState(FIRST_PARTITION, state -> state.withPhase(PartitionPhase.RETIRED, null));

    readAndCheck(coordinator);
  }

  @Test
  void startsAgainWithTheNewSchema() {
    IndexMetadata index = cluster.map.getIndex(ReadCluster.INDEX_ID);
    IndexMetadata changed =
        index.createSuccessor(index.settings(), index.schema().mapping(), List.of());
    cluster.shards.forEach(shard -> shard.schema = changed.schema());
    CompletableFuture<?> read = startCheckedRead(coordinator, 1);
    cluster.simulator.runFor(Duration.ofSeconds(1));
    assertThat(read).isNotDone();

    cluster.changeMap(new MapChange.PutIndex(changed));
    cluster.simulator.waitFor(read);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void meetsTheLatencyTargetWhenANodeStops(boolean crash) {
    for (int targetNode = 0; targetNode < 6; targetNode++) {
      cluster = new ReadCluster(targetNode);
      ReadNode node = cluster.nodes.get(6);
      if (crash) {
        cluster.nodes.get(targetNode).process.crash();
      } else {
        cluster.nodes.get(targetNode).process.pause();
      }
      for (int i = 0; i < 20; i++) {
        assertThat(readAndCheck(node)).isLessThan(LATENCY_TARGET);
      }
      assertThat(node.dispatcher.getMetrics().hedgedSubRequests().sum()).isLessThanOrEqualTo(1);
    }
  }

  @Test
  void usesANodeAgainAfterItResumes() {
    ReadNode targetNode = cluster.nodes.get(0);
    targetNode.process.pause();
    for (int i = 0; i < 20; i++) {
      readAndCheck(coordinator);
    }
    assertThat(coordinator.dispatcher.isSuspected(targetNode.id)).isTrue();

    targetNode.process.resume();
    cluster.simulator.runFor(Duration.ofMillis(100));
    int slicesBefore = targetNode.sliceCount;
    for (int i = 0; i < 20; i++) {
      readAndCheck(coordinator);
    }
    assertThat(targetNode.sliceCount).isGreaterThan(slicesBefore);
  }

  @Test
  void sendsANodeOnlyTheShareOfReadsThatItAsksFor() {
    ReadNode node = cluster.nodes.get(5);
    node.server.setServingShare(0.2);

    for (int i = 0; i < 200; i++) {
      readAndCheck(coordinator);
    }

    // Its full share is a third of the reads.
    assertThat(node.sliceCount).isBetween(7, 20);
  }

  @Test
  void searchReplicasTakeOverTheReadsOfTheVotersOnceTheyAreWarm() {
    FakeShard shard = cluster.addShard(0, /* voterCount= */ 1, /* searchReplicaCount= */ 5);
    for (int slot = 0; slot < ReadCluster.SLOT_COUNT; slot++) {
      cluster.startMove(new PartitionId(0, slot), shard).forEach(Runnable::run);
    }
    coordinator.refreshMap();
    List<ReadNode> searchReplicas = cluster.nodes.subList(1, 6);
    searchReplicas.forEach(node -> node.server.setServingShare(0));
    IntStream.range(0, 200).forEach(_ -> readAndCheck(coordinator));
    assertThat(searchReplicas).allMatch(node -> node.sliceCount == 0);

    searchReplicas.forEach(node -> node.server.setServingShare(1));
    cluster.simulator.runFor(Duration.ofSeconds(1));
    IntStream.range(0, 200).forEach(_ -> readAndCheck(coordinator));

    assertThat(searchReplicas).allMatch(node -> node.sliceCount > 20);
    assertThat(cluster.nodes.getFirst().sliceCount).isEqualTo(201);
  }

  @Test
  void firstWarmSearchReplicaSharesTheFramesWithTheVoters() {
    FakeShard shard = cluster.addShard(0, /* voterCount= */ 1, /* searchReplicaCount= */ 5);
    cluster.startMove(new PartitionId(0, 0), shard).forEach(Runnable::run);
    List<NodeId> replicas = shard.location.replicas();
    ReadPlan.Route route =
        ReadPlan.createForIndex(cluster.map, cluster.map.getIndex(ReadCluster.INDEX_ID))
            .routes()
            .stream()
            .filter(candidate -> candidate.replicas().equals(replicas))
            .collect(MoreCollectors.onlyElement());
    ReplicaSelector selector = coordinator.dispatcher.getSelector();
    long nowNanos = coordinator.dispatcher.getNowNanos();
    List<NodeId> selected = new ArrayList<>();

    for (NodeId warmReplica : replicas.subList(1, replicas.size())) {
      for (NodeId replica : replicas.subList(1, replicas.size())) {
        selector
            .getPeer(replica, nowNanos)
            .recordServingPercent(replica.equals(warmReplica) ? 100 : 0);
      }
      for (int i = 0; i < 100; i++) {
        var pendingSet = new PendingPartitions(route.target(), replicas, null, 0);
        selected.add(
            selector
                .selectPeer(
                    pendingSet,
                    ReplicaSelector.COORDINATOR_AFFINITY,
                    Map.of(),
                    cluster.map,
                    nowNanos)
                .getNodeId());
      }
    }

    assertThat(Collections.frequency(selected, replicas.getFirst()))
        .isGreaterThan(selected.size() / 4);
  }

  @Test
  void hedgesALocalReplicaThatIsBehind() {
    cluster.nodes.get(0).barrierDelay = Duration.ofSeconds(1);

    assertThat(readAndCheck(cluster.nodes.get(0))).isLessThan(LATENCY_TARGET);
  }

  @ParameterizedTest
  @CsvSource({"100, 500", "5000, 50", "16000, 31"})
  void watchdogVisitsManyReadsLessOften(int readCount, int expectedVisitCount) {
    SerialExecutor executor = cluster.simulator.startProcess("watchdog").createSerialExecutor();
    int[] timerCount = {0};
    SerialExecutor countingExecutor =
        Reflection.newProxy(
            SerialExecutor.class,
            (_, method, arguments) -> {
              timerCount[0] += method.getName().equals("schedule") ? 1 : 0;
              return method.invoke(executor, arguments);
            });
    Watchdog watchdog = new Watchdog(coordinator.transport, countingExecutor);
    ReadScope scope =
        new ReadScope(
            coordinator.dispatcher,
            new CompletableFuture<>(),
            TIMEOUT,
            MemoryBudget.createUnlimited().openAccount());
    for (int i = 0; i < readCount; i++) {
      watchdog.watchScope(scope);
    }

    cluster.simulator.runFor(Duration.ofSeconds(1));

    assertThat(timerCount[0]).isCloseTo(expectedVisitCount, withinPercentage(10));
  }

  @Test
  void doesNotHedgeASearchThatIsMerelyLong() {
    cluster.simulator.waitFor(startCheckedRead(coordinator, 500));

    assertThat(cluster.countSlices()).isEqualTo(3 * 500);
  }

  @Test
  void hedgesAStragglerThatStillAnswersProbes() {
    spreadOverDistinctNodes();
    cluster.nodes.get(0).sliceDelay = Duration.ofSeconds(1);

    for (int i = 0; i < 20; i++) {
      assertThat(readAndCheck(coordinator)).isLessThan(LATENCY_TARGET);
    }
    assertThat(coordinator.dispatcher.getMetrics().hedgedSubRequests().sum()).isPositive();
  }

  /** {@link ReadDispatcher} repeats a read with a recorded hedge before it answers 413. */
  @ParameterizedTest
  @CsvSource({"0, false", "1000, true"})
  void recordsAHedgeInTheScopeOfItsRead(long delayMillis, boolean expectsHedge) {
    spreadOverDistinctNodes();
    cluster.nodes.subList(0, 3).forEach(node -> node.sliceDelay = Duration.ofMillis(delayMillis));

    CompletableFuture<Boolean> hasHedge =
        coordinator.dispatcher.runRead(
            TIMEOUT,
            (scope, map) ->
                coordinator
                    .readIndex(scope, map, /* slicesPerShard= */ 1)
                    .thenApply(_ -> scope.hasHedge()));

    assertThat(cluster.simulator.waitFor(hasHedge)).isEqualTo(expectsHedge);
  }

  /** Workers that take no task for 2 s count as blocked, which allows a second hedge. */
  @ParameterizedTest
  @CsvSource({"1900, 1", "10000, 2"})
  void waitsForAShardThatStragglesOnEveryReplica(long delayMillis, long expectedHedgeCount) {
    spreadOverDistinctNodes();
    cluster.nodes.subList(0, 3).forEach(node -> node.sliceDelay = Duration.ofMillis(delayMillis));

    assertThat(readAndCheck(coordinator)).isGreaterThan(Duration.ofMillis(delayMillis));
    assertThat(coordinator.dispatcher.getMetrics().hedgedSubRequests().sum())
        .isEqualTo(expectedHedgeCount);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void expensiveReadRunsOnAtMostTwoNodesOfOneHost(boolean isOneHost) {
    if (isOneHost) {
      cluster.advertiseOneHost();
    }
    spreadOverDistinctNodes();
    coordinator.coordinatesExpensiveReads = true;

    CompletableFuture<?> read = startCheckedRead(coordinator, 100);
    cluster.simulator.runFor(Duration.ofMillis(50));

    assertThat(cluster.nodes).filteredOn(node -> node.sliceCount > 0).hasSize(isOneHost ? 2 : 5);
    cluster.simulator.waitFor(read);
  }

  @Test
  void failsRetryablyWhenNoReplicaOfAShardAnswers() {
    cluster.nodes.get(3).process.crash();
    cluster.nodes.get(4).process.crash();
    cluster.nodes.get(5).process.pause();

    assertThat(waitForFailure(coordinator.read(1, TIMEOUT))).isEqualTo(ErrorType.UNAVAILABLE);
    assertThat(cluster.simulator.getNowNanos()).isLessThan(Duration.ofSeconds(6).toNanos());
  }

  @Test
  void timeoutOfACutOffCoordinatorIsRetryableOnAnotherNode() {
    cluster
        .nodes
        .subList(0, 6)
        .forEach(
            node -> cluster.network.cutBothWays(node.id.toString(), coordinator.id.toString()));

    assertRetryableTimeout(coordinator.read(1, Duration.ofMillis(500)));
  }

  @Test
  void timeoutWithoutAControllerIsRetryableOnAnotherNode() {
    coordinator.receivesMapConfirmations = false;

    assertRetryableTimeout(
        coordinator.dispatcher.runRead(
            Duration.ofMillis(500),
            (_, map) ->
                CompletableFuture.completedFuture(
                    map.getNameResolver().resolveExpression("new-index"))));
  }

  @Test
  void timeoutOnHealthyReplicasIsNotRetryableOnAnotherNode() {
    CompletableFuture<?> read = coordinator.read(10_000, Duration.ofMillis(500));

    waitForFailure(read);

    assertThat(read.exceptionNow()).isInstanceOf(ReadTimeoutException.class);
  }

  @Test
  void wideReadWithoutCreditSurvivesOneOverloadedReplica() {
    cluster.startRollover().forEach(Runnable::run);
    for (int i = 0; i < ReadMessages.MIN_WIDE_READ_SHARD_COUNT; i++) {
      PartitionId partition =
          new PartitionId(i / ReadCluster.SLOT_COUNT, i % ReadCluster.SLOT_COUNT);
      cluster.startMove(partition, cluster.addShard(3)).forEach(Runnable::run);
    }
    coordinator.refreshMap();

    for (ReadNode node : cluster.nodes.subList(3, 6)) {
      node.overloaded = true;
      for (int i = 0; i < 5; i++) {
        readAndCheck(coordinator);
      }
      node.overloaded = false;
      cluster.simulator.runFor(Duration.ofSeconds(1));
    }

    cluster.nodes.subList(3, 6).forEach(node -> node.overloaded = true);
    assertThat(waitForFailure(coordinator.read(1, TIMEOUT))).isEqualTo(ErrorType.BUSY);
  }

  @Test
  void overloadedNodeAcceptsFurtherRequestsOfAReadThatItServes() {
    ReadNode servingNode = cluster.nodes.get(3);
    // With a queue delay, it would send the second request to another replica.
    servingNode.overloadDelay = Duration.ZERO;
    CompletableFuture<?> read =
        servingNode.dispatcher.runRead(
            TIMEOUT,
            (scope, map) ->
                servingNode
                    .readIndex(scope, map, 1)
                    .thenCompose(
                        _ -> {
                          cluster.nodes.subList(3, 6).forEach(node -> node.overloaded = true);
                          return servingNode.readIndex(scope, map, 1);
                        }));

    cluster.simulator.waitFor(read);

    assertThat(read).isCompleted();
    assertThat(cluster.nodes.stream().flatMap(node -> node.searchKeys.stream()))
        .hasSizeGreaterThan(1)
        .containsOnly(servingNode.searchKeys.iterator().next());
    assertThat(waitForFailure(servingNode.read(1, TIMEOUT))).isEqualTo(ErrorType.BUSY);
  }

  @Test
  void refusalOfOneCostDoesNotRejectTheNextRead() {
    cluster.nodes.forEach(node -> node.refusesOneCost = true);
    List<CompletableFuture<?>> reads = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      reads.add(coordinator.read(1, TIMEOUT));
    }
    reads.forEach(read -> assertThat(waitForFailure(read)).isEqualTo(ErrorType.BUSY));
    cluster.nodes.forEach(node -> node.refusesOneCost = false);

    readAndCheck(coordinator);
  }

  @Test
  void rejectsBeforeTheFanOutOnceAllReplicasAreKnownToBeOverloaded() {
    cluster.nodes.subList(3, 6).forEach(node -> node.overloaded = true);
    List<CompletableFuture<?>> reads = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      reads.add(coordinator.read(1, TIMEOUT));
    }
    reads.forEach(read -> assertThat(waitForFailure(read)).isEqualTo(ErrorType.BUSY));
    long subRequestCount = coordinator.dispatcher.getMetrics().subRequests().sum();

    assertThat(waitForFailure(coordinator.read(1, TIMEOUT))).isEqualTo(ErrorType.BUSY);
    assertThat(coordinator.dispatcher.getMetrics().subRequests().sum()).isEqualTo(subRequestCount);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stopsWorkOnEveryNodeAtADisconnectOrDeadline(boolean disconnect) {
    CompletableFuture<?> read = coordinator.read(10_000, disconnect ? TIMEOUT : LATENCY_TARGET);
    cluster.simulator.runFor(LATENCY_TARGET);
    if (disconnect) {
      read.cancel(false);
    }
    cluster.simulator.runFor(Duration.ofMillis(20));

    assertThat(read).isCompletedExceptionally();
    assertThat(cluster.countOpenSnapshots()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void promptReleaseCoversAReadThatTimesOutBeforeItsLastReply(boolean isPrompt) {
    spreadOverDistinctNodes();
    cluster.nodes.subList(0, 3).forEach(node -> node.sliceDelay = Duration.ofMillis(100));
    coordinator.requiresPromptRelease = isPrompt;

    CompletableFuture<?> read = coordinator.read(1, Duration.ofMillis(30));
    cluster.simulator.runFor(Duration.ofMillis(400));

    assertThat(read).isCompletedExceptionally();
    assertThat(cluster.countOpenSnapshots() == 0).isEqualTo(isPrompt);
  }

  @Test
  void releasesPinnedSnapshotsWhenTheCoordinatorDies() {
    readAndCheck(coordinator);
    assertThat(cluster.countOpenSnapshots()).isEqualTo(3);

    coordinator.process.crash();
    cluster.simulator.runFor(Duration.ofSeconds(2));
    assertThat(cluster.countOpenSnapshots()).isZero();
  }

  static LongStream getSeeds() {
    return LongStream.range(0, 40);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void coversEachPartitionOnceUnderMovesRolloversPausesAndLostMessages(long seed) {
    cluster = new ReadCluster(seed);
    cluster.network.setLossProbability(0.01);
    cluster.network.setLateMessages(0.02, Duration.ofMillis(100));
    SplittableRandom random = new SplittableRandom(seed);
    Queue<Runnable> steps = new ArrayDeque<>();
    List<CompletableFuture<?>> reads = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      if (steps.isEmpty()) {
        steps.addAll(i % 7 == 6 ? cluster.startRollover() : startRandomMove(random));
      }
      steps.remove().run();
      ReadNode node = cluster.nodes.get(random.nextInt(cluster.nodes.size()));
      if (random.nextInt(20) == 0) {
        node.process.pause();
        cluster.simulator.schedule(Duration.ofMillis(random.nextInt(100)), node.process::resume);
      } else if (node.process.isRunning()) {
        node.map = random.nextInt(8) == 0 ? cluster.map : node.map;
        reads.add(startCheckedRead(node, 1 + random.nextInt(4)));
      }
      cluster.simulator.runFor(Duration.ofMillis(random.nextInt(6)));
    }

    reads.forEach(cluster.simulator::waitFor);
    cluster.simulator.runFor(Duration.ofSeconds(3));
    assertThat(cluster.countOpenSnapshots()).isZero();
    assertThat(cluster.nodes).allMatch(node -> node.server.getOpenReadCount() == 0);
  }

  private List<Runnable> startRandomMove(SplittableRandom random) {
    int generation = cluster.map.getRouting(ReadCluster.INDEX_ID).getNewestGeneration().number();
    PartitionId partition =
        new PartitionId(random.nextInt(generation + 1), random.nextInt(ReadCluster.SLOT_COUNT));
    int sourceIndex = cluster.shards.indexOf(cluster.findOwner(partition));
    return cluster.startMove(
        partition, cluster.shards.get((sourceIndex + 1 + random.nextInt(3)) % 4));
  }

  /** Writes, and then starts a read whose future fails unless it is fresh (I5) and exact (I6). */
  private CompletableFuture<?> startCheckedRead(ReadNode node, int slicesPerShard) {
    cluster.writeEverywhere();
    Map<PartitionId, Long> acknowledged = new TreeMap<>(cluster.writeCounts);
    return node.read(slicesPerShard, TIMEOUT)
        .thenAccept(
            findings -> {
              assertThat(findings)
                  .extracting(Finding::partition)
                  .doesNotHaveDuplicates()
                  .containsAll(acknowledged.keySet());
              assertThat(findings)
                  .allMatch(
                      seen -> seen.writeCount() >= acknowledged.getOrDefault(seen.partition(), 0L));
            });
  }

  /** Returns the latency of a checked read. */
  private Duration readAndCheck(ReadNode node) {
    long startNanos = cluster.simulator.getNowNanos();
    cluster.simulator.waitFor(startCheckedRead(node, 1));
    return Duration.ofNanos(cluster.simulator.getNowNanos() - startNanos);
  }

  private void assertRetryableTimeout(CompletableFuture<?> read) {
    assertThat(waitForFailure(read)).isEqualTo(ErrorType.UNAVAILABLE);
    assertThat(read.exceptionNow())
        .hasMessageContaining("timeout of 500 ms")
        .isNotInstanceOf(ReadTimeoutException.class);
  }

  private ErrorType waitForFailure(CompletableFuture<?> read) {
    cluster.simulator.waitUntil(read::isDone);
    return KavraException.from(read.exceptionNow()).getType();
  }

  /** Leaves slot 0 on nodes 0 to 2, and moves the others to four shards of one node each. */
  private void spreadOverDistinctNodes() {
    for (int slot = 1; slot < ReadCluster.SLOT_COUNT; slot++) {
      FakeShard target = cluster.addShard(3 + slot % 4, 1);
      cluster.startMove(new PartitionId(0, slot), target).forEach(Runnable::run);
    }
    coordinator.refreshMap();
  }
}
