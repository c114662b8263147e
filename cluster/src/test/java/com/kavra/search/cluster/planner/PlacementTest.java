package com.kavra.search.cluster.planner;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.Generation;
import com.kavra.search.model.cluster.MapChange;
import com.kavra.search.model.cluster.NodeInfo;
import com.kavra.search.model.cluster.NodeState;
import com.kavra.search.model.cluster.ShardInfo;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PlacementTest {
  private static final String FIXED_COPIES = "{\"number_of_replicas\": 2}";

  private final PlacementModel model = new PlacementModel(1);

  @ParameterizedTest
  @CsvSource({"1,1", "2,1", "3,1", "4,1", "5,1", "6,2", "12,4", "20,6", "40,13", "160,52"})
  void newIndexHasOneShardForEveryThreeNodes(int nodeCount, int expectedShardCount) {
    model.addNodes(nodeCount, 1);
    model.createIndex("{}", 1);

    assertThat(model.getMap().getShards())
        .hasSize(expectedShardCount)
        .allSatisfy(
            shard ->
                assertThat(shard.getVoters())
                    .hasSize(Math.min(3, nodeCount))
                    .doesNotHaveDuplicates());
    assertBalanced();
  }

  @ParameterizedTest
  @CsvSource({"3, 1", "3, 2", "12, 1", "12, 2", "39, 1", "39, 2"})
  void nodesThatCompleteNoGroupMoveNoPartition(int nodeCount, int addedCount) {
    for (boolean isCopyCountFixed : List.of(false, true)) {
      PlacementModel cluster = new PlacementModel(1);
      cluster.addNodes(nodeCount, 1);
      cluster.createIndex(isCopyCountFixed ? FIXED_COPIES : "{}", 1);
      cluster.dataDemand = 0.79 * nodeCount / 3;

      cluster.addNodes(addedCount, 1);

      assertThat(cluster.converge()).isZero();
      assertThat(cluster.getMap().getShards()).hasSize(nodeCount / 3);
      assertThat(cluster.getNodeLoads().values())
          .filteredOn(load -> load == 0)
          .hasSize(isCopyCountFixed ? addedCount : 0);
    }
  }

  @ParameterizedTest
  @CsvSource({"4, 1", "14, 4", "40, 13", "160, 52"})
  void newIndexWithFixedCopiesLeavesSpareNodes(int nodeCount, int expectedShardCount) {
    model.addNodes(nodeCount, 1);
    model.createIndex(FIXED_COPIES, 1);

    assertThat(model.getMap().getShards()).hasSize(expectedShardCount);
    assertThat(model.getNodeLoads().values())
        .filteredOn(load -> load == 0)
        .hasSize(nodeCount - 3 * expectedShardCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 7, 8, 160})
  void fullLayoutStaysIfItsSparesAreInOnlySomeZones(int nodeCount) {
    model.addNodes(nodeCount, 3);
    model.createIndex(FIXED_COPIES, 1);

    model.dataDemand = 0.95 * model.getMap().getShards().size();

    assertThat(model.runStep()).isFalse();
  }

  @Test
  void ringThatAddsLittleCapacityIsNotFormed() {
    model.addNodes(40, 1);
    model.createIndex(FIXED_COPIES, 1);

    model.dataDemand = 0.9 * 13;

    assertThat(model.converge()).isZero();
    assertThat(model.getMap().getShards()).hasSize(13);
  }

  @ParameterizedTest
  @ValueSource(strings = {"{}", FIXED_COPIES})
  void ringExistsOnlyWhileTheDataDoesNotFitTheCompleteGroups(String settingsJson) {
    model.addNodes(14, 1);
    model.createIndex(settingsJson, 1);

    assertShardCountAtDemand(0.79 * 4, 4);
    assertShardCountAtDemand(0.81 * 4, 8);
    assertBalanced();
    assertShardCountAtDemand(0.61 * 4, 8);
    assertShardCountAtDemand(0.59 * 4, 4);
  }

  @Test
  void ringStaysUntilTheUpgradeIsFinalized() {
    model.apply(List.of(new MapChange.SetFeatureVersion(FeatureVersion.V5, FeatureVersion.V5)));
    model.addNodes(5, 1);
    model.createIndex("{}", 1);
    assertShardCountAtDemand(1, 5);

    assertShardCountAtDemand(0, 5);
    model.apply(List.of(new MapChange.SetFeatureVersion(FeatureVersion.V6, FeatureVersion.V6)));
    assertShardCountAtDemand(0, 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5, 14})
  void replacementNodeTakesThePositionOfItsPredecessorInARing(int nodeCount) {
    model.dataDemand = nodeCount / 3.0;
    replacementNodeReceivesOnlyTheReplicasOfItsPredecessor(nodeCount);
    assertThat(model.getMap().getShards()).hasSize(nodeCount / 3 + 2 + nodeCount % 3);
  }

  private void assertShardCountAtDemand(double dataDemand, int expectedShardCount) {
    model.dataDemand = dataDemand;
    model.converge();
    assertThat(model.getMap().getShards()).hasSize(expectedShardCount);
  }

  @ParameterizedTest
  @CsvSource({"1,3", "3,12", "12,4", "40,160", "160,40", "6,3", "12,48"})
  void resizingBalancesTheNodesAndCopiesCloseToTheMinimum(int oldNodeCount, int newNodeCount) {
    model.addNodes(oldNodeCount, 1);
    model.createIndex("{}", 4);
    Map<NodeId, Integer> oldLoads = model.getNodeLoads();

    resizeTo(newNodeCount, 1);
    long copiedCount = model.converge();

    assertBalanced();
    assertThat((double) copiedCount)
        .isLessThanOrEqualTo(1.25 * model.computeMinimumCopies(oldLoads));
    assertThat(model.getMap().getNodes())
        .filteredOn(node -> node.state() == NodeState.DRAINING)
        .noneMatch(node -> model.getMap().hostsAnyReplica(node.id()));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void ringsConvergeAfterRandomChangesThatInterruptEachOther(long seed) {
    model.dataDemand = 100;
    convergesAfterRandomChangesThatInterruptEachOther(seed);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void convergesAfterRandomChangesThatInterruptEachOther(long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    model.addNodes(random.nextInt(3, 20), 1);
    model.createIndex("{}", random.nextInt(1, 4));
    for (int round = 0; round < 20; round++) {
      List<NodeInfo> nodes = new ArrayList<>(model.getActiveNodes());
      Collections.shuffle(nodes, random);
      model.setState(nodes.subList(0, random.nextInt(nodes.size() - 2)), NodeState.DRAINING);
      model.addNodes(random.nextInt(12), 1);
      for (int step = random.nextInt(6); step > 0; step--) {
        model.runStep();
      }
      if (random.nextBoolean()) {
        model.converge();
        assertBalanced();
        assertSlotsAreWhole();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 7, 12, 40})
  void replicasAndMetadataVotersSpreadOverZones(int nodeCount) {
    model.addNodes(3, 1);
    model.createIndex("{}", 1);
    model.addNodes(nodeCount, 3);
    model.converge();

    ClusterMap map = model.getMap();
    assertThat(map.getShards())
        .allSatisfy(
            shard ->
                assertThat(shard.getVoters())
                    .extracting(voter -> map.getNode(voter).zone())
                    .hasSize(3)
                    .doesNotHaveDuplicates());
    assertThat(
            map.getMetadataGroup().voters().stream()
                .map(voter -> map.getNode(voter).zone())
                .distinct())
        .hasSize(3);
  }

  @Test
  void shardsThatAnOpenIndexGainsOnOneHostOpenTwoAtATime() {
    model.addNodes(3, 1);
    model.createIndex("{}", 1);
    model.addNodes(15, 1);

    model.apply(
        LayoutPlanner.planLayout(
            model.getMap(), model.getIndex(), GenerationSizes.EMPTY, /* usage= */ null));

    assertThat(model.getMap().getShards())
        .map(shard -> CreationPacing.isDeferred(model.getMap(), shard))
        .containsExactly(false, false, false, true, true, true);
  }

  /** Each of four shards gives half of its 64 partitions, and below version 6 in batches of 24. */
  @ParameterizedTest
  @CsvSource({"V5, 24", "V6, 32"})
  void nodesOfOneHostShareItsMoveLimit(FeatureVersion version, int batchSize) {
    model.apply(List.of(new MapChange.SetFeatureVersion(version, version)));
    model.addNodes(12, 1);
    model.createIndex("{}", 1);
    model.addNodes(12, 1);
    model.runStep();

    assertThat(model.planMoveStarts(new MoveScheduler.Limits(4, 100))).hasSize(4 * batchSize);
    assertThat(model.planMoveStarts(new MoveScheduler.Limits(4, 3))).hasSize(3 * batchSize);
  }

  @Test
  void zonesOfEqualSizeAreEvenlyLoaded() {
    model.addNodes(6, 3);
    model.createIndex("{}", 1);
    model.addNodes(18, 3);
    model.converge();

    assertBalanced();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 12, 14})
  void replacementNodeReceivesOnlyTheReplicasOfItsPredecessor(int nodeCount) {
    model.addNodes(nodeCount, 1);
    model.createIndex("{}", 1);
    for (NodeInfo node : model.getActiveNodes()) {
      int oldLoad = model.getNodeLoads().get(node.id());
      model.setState(List.of(node), NodeState.SUPERSEDED);
      model.addNodes(1, 1);

      assertThat(model.converge()).isEqualTo(oldLoad);
      assertThat(model.getMap().hostsAnyReplica(node.id())).isFalse();
    }
  }

  @Test
  void lostNodeIsKeptWhileNoOtherCanReplaceIt() {
    model.addNodes(3, 1);
    model.createIndex("{}", 1);
    NodeInfo lostNode = model.getActiveNodes().getFirst();
    model.setState(List.of(lostNode), NodeState.LOST);
    model.converge();
    assertThat(model.getMap().getShards())
        .singleElement()
        .satisfies(shard -> assertThat(shard.getVoters()).hasSize(3));

    model.addNodes(1, 1);
    model.converge();
    assertThat(model.getMap().hostsAnyReplica(lostNode.id())).isFalse();
  }

  @Test
  void numberOfShardsIsAMinimum() {
    model.addNodes(3, 1);
    model.createIndex("{\"number_of_shards\": 4}", 1);

    assertThat(model.getMap().getRouting(model.getIndex().id()).getPartitionsByShard().values())
        .hasSize(4)
        .allSatisfy(partitions -> assertThat(partitions).hasSize(64));
  }

  @Test
  void shardsAreAddedBeforeTheyPassTheSizeLimit() {
    model.addNodes(3, 1);
    model.createIndex("{\"partitions_per_generation\": 16}", 1);

    model.apply(
        LayoutPlanner.planLayout(
            model.getMap(),
            model.getIndex(),
            _ -> LayoutPlanner.MAX_SHARD_BYTES / 5,
            /* usage= */ null));

    assertThat(model.getMap().getShards()).hasSize(4);
  }

  @Test
  void slotsAreSplitWhenTheyAreTooFewToUseEveryNode() {
    model.addNodes(3, 1);
    model.createIndex("{\"partitions_per_generation\": 2}", 4);
    model.addNodes(9, 1);
    model.converge();

    assertBalanced();
  }

  @Test
  void manualPlacementStaysUntilTheNodesChange() {
    model.addNodes(6, 1);
    model.createIndex("{\"partitions_per_generation\": 4}", 1);
    IndexId indexId = model.getIndex().id();
    ShardId target = model.getMap().getRouting(indexId).findShard(new PartitionId(0, 0));
    model.apply(
        List.of(
            new MapChange.AssignPartition(indexId, new PartitionId(0, 3), target),
            new MapChange.PutPlacement(indexId, model.getMap().getPlacement(indexId).asManual())));
    assertThat(model.converge()).isZero();

    model.addNodes(6, 1);
    model.converge();
    assertBalanced();
  }

  @Test
  void leadersMoveOffANodeThatLeadsTwoMoreThanAnother() {
    model.addNodes(3, 1);
    model.createIndex("{\"number_of_shards\": 3}", 1);
    NodeId busyNode = model.getActiveNodes().getFirst().id();
    assertThat(LeaderBalancer.planTransfers(model.getMap(), ShardInfo::getVoters, _ -> false))
        .isEmpty();
    model.apply(
        model.getMap().getShards().stream()
            .map(
                shard ->
                    new MapChange.PutShard(
                        shard.withMembership(shard.membership().withLeader(busyNode))))
            .toList());

    assertThat(
            LeaderBalancer.planTransfers(model.getMap(), ShardInfo::getVoters, _ -> false).values())
        .hasSize(2)
        .doesNotHaveDuplicates()
        .doesNotContain(busyNode);
  }

  @Test
  void degradedNodesGiveUpLeadershipUnlessAllVotersAreDegraded() {
    model.addNodes(3, 1);
    model.createIndex("{\"number_of_shards\": 6}", 1);
    NodeId healthyNode = model.getActiveNodes().getFirst().id();

    assertThat(
            LeaderBalancer.planTransfers(
                    model.getMap(), ShardInfo::getVoters, node -> !node.equals(healthyNode))
                .values())
        .hasSize(4)
        .containsOnly(healthyNode);
    assertThat(LeaderBalancer.planTransfers(model.getMap(), ShardInfo::getVoters, _ -> true))
        .isEmpty();
  }

  @Test
  void plansAThousandNodesAndAHundredGenerationsInUnderASecond() {
    model.addNodes(40, 3);
    model.createIndex("{}", 100);
    model.addNodes(960, 3);

    // CPU time, because a busy test machine can stretch the elapsed time without limit.
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long startNanos = threads.getCurrentThreadCpuTime();
    model.apply(
        LayoutPlanner.planLayout(model.getMap(), model.getIndex(), _ -> 1000, model.createUsage()));
    List<PlannedMove> moves =
        PartitionBalancer.planMoves(model.getMap(), model.getIndex(), _ -> 1000);
    Duration elapsed = Duration.ofNanos(threads.getCurrentThreadCpuTime() - startNanos);

    System.out.printf(
        "Planned %d shards and %d moves in %d ms%n",
        model.getMap().getShards().size(), moves.size(), elapsed.toMillis());
    assertThat(moves.stream().map(PlannedMove::target).distinct().count()).isGreaterThan(300);
    assertThat(elapsed).isLessThan(Duration.ofSeconds(1));
  }

  private void resizeTo(int nodeCount, int zoneCount) {
    int currentCount = model.getActiveNodes().size();
    if (nodeCount > currentCount) {
      model.addNodes(nodeCount - currentCount, zoneCount);
    } else {
      model.shrinkTo(nodeCount);
    }
  }

  private void assertBalanced() {
    IntSummaryStatistics loads = model.summarizeActiveNodeLoads();
    assertThat(loads.getMin()).isPositive();
    assertThat((double) loads.getMax()).isLessThanOrEqualTo(1.15 * loads.getAverage());
  }

  private void assertSlotsAreWhole() {
    List<Generation> generations =
        model.getMap().getRouting(model.getIndex().id()).getGenerations();
    assertThat(generations)
        .extracting(Generation::shardsBySlot)
        .containsOnly(generations.getFirst().shardsBySlot());
  }
}
