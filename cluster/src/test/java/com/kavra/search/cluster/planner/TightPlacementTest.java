package com.kavra.search.cluster.planner;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.kavra.search.cluster.membership.ColumnMemory;
import com.kavra.search.cluster.shard.ShardService;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.MapChange;
import com.kavra.search.model.cluster.MoveInfo;
import com.kavra.search.model.cluster.NodeInfo;
import com.kavra.search.model.cluster.NodeState;
import com.kavra.search.model.cluster.SearchReplicas;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.cluster.ShardState;
import com.kavra.search.replication.GroupId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Plans joins, drains, cancellations and losses on nodes at 40 to 95% of their column limit. */
final class TightPlacementTest {
  private static final int MAX_STEP_COUNT = 2000;
  private static final long LARGE_LIMIT_BYTES = 1L << 40;

  private PlacementModel model;
  private int zoneCount;
  private long limitBytes;
  private double dataDemand;

  static IntStream generateSeeds() {
    return IntStream.range(0, 150);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("generateSeeds")
  void planKeepsZonesAndLimitsAndEndsOrNamesItsCause(int seed) {
    runEvents(seed);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("generateSeeds")
  void planWithRingsKeepsZonesAndLimitsAndEndsOrNamesItsCause(int seed) {
    dataDemand = 100;
    runEvents(seed);
  }

  private void runEvents(int seed) {
    Random random = new Random(seed * 7919L);
    createCluster(
        seed, 4 + random.nextInt(9), random.nextBoolean() ? 3 : 1, random.nextDouble(0.4, 0.95));
    for (int event = 0; event < 4; event++) {
      List<NodeInfo> nodes = new ArrayList<>(model.getActiveNodes());
      Collections.shuffle(nodes, random);
      switch (nodes.size() < 5 ? 0 : random.nextInt(4)) {
        case 0 -> addNodes(1 + random.nextInt(6), (long) (limitBytes * random.nextDouble(1, 1.3)));
        case 1 -> model.setState(nodes.subList(0, 1 + random.nextInt(2)), NodeState.DRAINING);
        case 2 -> {
          model.setState(nodes.subList(0, 2), NodeState.DRAINING);
          runSteps(1 + random.nextInt(10));
          model.setState(nodes.subList(0, 2), NodeState.ACTIVE);
        }
        default -> {
          if (model.getMap().getShards().stream().allMatch(this::hasOnlyReachableVoters)) {
            model.setState(nodes.subList(0, 1), NodeState.LOST);
          }
        }
      }
      assertThat(runSteps(MAX_STEP_COUNT)).as("the map stops changing").isTrue();
      if (model.getMap().getShards().stream().anyMatch(shard -> !hasOnlyActiveVoters(shard))) {
        assertThat(listProblems()).as(this::describePlacement).isNotEmpty();
      }
    }

    limitBytes = LARGE_LIMIT_BYTES;
    model.getMap().getNodes().forEach(node -> model.setColumnLimit(node.id(), limitBytes));
    assertThat(runSteps(MAX_STEP_COUNT)).isTrue();
    assertThat(model.getMap().getShards())
        .as(this::describePlacement)
        .allMatch(ShardInfo::hasPlannedVoters);
    assertThat(listProblems()).isEmpty();
  }

  @Test
  void repairWaitsForTheLastNodeOfItsZone() {
    createCluster(/* seed= */ 1, /* nodeCount= */ 6, /* zones= */ 3, /* share= */ 0.6);

    model.setState(model.getActiveNodes().subList(5, 6), NodeState.LOST);
    runSteps(MAX_STEP_COUNT);

    assertThat(model.getActiveNodes()).noneMatch(node -> model.hasReachedColumnLimit(node.id()));
    assertThat(listProblems())
        .anyMatch(problem -> problem.contains("column memory on node [node-2]"));
  }

  @ParameterizedTest(name = "at {0} of the limit")
  @CsvSource({"0.2, true", "0.4, false"})
  void voterOfADrainingShardStartsACopyOnlyIfTwiceItsSizeFits(double share, boolean isStarted) {
    createCluster(/* seed= */ 1, /* nodeCount= */ 12, /* zones= */ 3, share);
    model.setState(model.getActiveNodes().subList(11, 12), NodeState.LOST);
    model.limitMoveStarts(0);
    model.converge();
    NodeId host =
        model.getMap().getShards().stream()
            .filter(shard -> shard.state() == ShardState.DRAINING)
            .flatMap(shard -> shard.getVoters().stream())
            .filter(voter -> model.measureColumns(voter).replicas().size() == 1)
            .findFirst()
            .orElseThrow();

    assertThat(startsSearchReplica(host)).isEqualTo(isStarted);

    model.limitMoveStarts(Integer.MAX_VALUE);
    model.converge();
    assertThat(startsSearchReplica(host)).as("after the moves").isTrue();
  }

  /** Plans a search replica of an active shard on {@code host}, and then restores the plan. */
  private boolean startsSearchReplica(NodeId host) {
    ShardInfo shard =
        Iterables.find(model.getMap().getShards(), it -> it.state() == ShardState.ACTIVE);
    List<NodeId> hosts = Stream.concat(shard.getVoters().stream(), Stream.of(host)).toList();
    model.apply(List.of(new MapChange.PutShard(shard.withPlannedHosts(shard.getVoters(), hosts))));
    ClusterMap nextMap = model.getMap().applyChanges(model.planSearchReplicas());
    model.apply(List.of(new MapChange.PutShard(shard)));
    return nextMap.getShard(shard.id()).membership().isHostedBy(host);
  }

  @Test
  void fullNodeIsReplacedByAnEqualOne() {
    createCluster(/* seed= */ 1, /* nodeCount= */ 3, /* zones= */ 1, /* share= */ 1.05);

    model.setState(model.getActiveNodes().subList(0, 1), NodeState.LOST);
    addNodes(1, limitBytes);
    model.converge();

    assertThat(model.getMap().getShards()).allMatch(this::hasOnlyActiveVoters);
  }

  @Test
  void loadingCopyCountsOnceAndBeforeItIsReported() {
    createCluster(/* seed= */ 1, /* nodeCount= */ 6, /* zones= */ 1, /* share= */ 0.6);
    addNodes(1, limitBytes);
    NodeId joiner = model.getActiveNodes().getLast().id();
    List<ShardInfo> shards = model.getMap().getShards(model.getIndex().id());
    ShardInfo copied = shards.getFirst();
    SearchReplicas loading = new SearchReplicas(List.of(joiner), List.of());
    model.apply(
        List.of(
            new MapChange.PutShard(
                copied.withMembership(copied.membership().withSearchReplicas(loading)))));
    GroupId groupId = ShardService.toGroupId(copied.id());
    NodeId voter = copied.getVoters().getFirst();
    ColumnMemory voterReport = model.measureColumns(voter);
    ColumnMemory loadingReport =
        new ColumnMemory(
            limitBytes,
            voterReport.usedBytes(),
            List.of(new ColumnMemory.ReplicaBytes(groupId, 0)));

    assertThat(
            new ColumnUsage(model.getMap(), Map.of(voter, voterReport, joiner, loadingReport))
                .lacksCapacityFor(joiner, groupId))
        .isFalse();
    assertThat(
            model
                .getColumnUsage()
                .lacksCapacityFor(joiner, ShardService.toGroupId(shards.getLast().id())))
        .isTrue();
  }

  @Test
  void cancelledDrainAbortsItsFailingMovesAndStartsOthers() {
    MoveScheduler.Limits limits = new MoveScheduler.Limits(1, 1);
    createCluster(/* seed= */ 1, /* nodeCount= */ 6, /* zones= */ 1, /* share= */ 0.1);
    ClusterMap map = model.getMap();
    List<NodeInfo> drained =
        map.getShards(model.getIndex().id()).getLast().getVoters().stream()
            .map(map::getNode)
            .toList();
    model.setState(drained, NodeState.DRAINING);
    model.limitMoveStarts(24);
    model.runStep();
    model.runStep();
    model.apply(model.planMoveStarts(limits));
    model.apply(
        model.getMap().getMoves().stream()
            .map(move -> new MapChange.PutMove(move.withFailure("no space")))
            .toList());
    List<MoveInfo> failingMoves = List.copyOf(model.getMap().getMoves());
    assertThat(failingMoves).isNotEmpty();
    assertThat(findObsoleteMoves()).isEmpty();
    assertThat(model.planMoveStarts(limits)).isEmpty();

    model.setState(drained, NodeState.ACTIVE);
    model.apply(
        LayoutPlanner.planLayout(
            model.getMap(), model.getIndex(), PlacementModel.EQUAL_SIZES, null));
    model.apply(
        model.getMap().getShards().stream()
            .filter(shard -> shard.state() == ShardState.CREATING)
            .map(shard -> new MapChange.PutShard(shard.withState(ShardState.ACTIVE)))
            .toList());

    assertThat(findObsoleteMoves()).isEqualTo(failingMoves);
    assertThat(model.planMoveStarts(limits)).isNotEmpty();
  }

  private List<MoveInfo> findObsoleteMoves() {
    return MoveScheduler.findObsoleteMoves(
        model.getMap(), model.getIndex(), PlacementModel.EQUAL_SIZES);
  }

  /** The fullest node uses {@code share} of its limit. */
  private void createCluster(int seed, int nodeCount, int zones, double share) {
    model = new PlacementModel(seed);
    model.dataDemand = dataDemand;
    zoneCount = zones;
    model.addNodes(nodeCount, zoneCount);
    model.createIndex("{\"number_of_replicas\": 2}", 1);
    limitBytes =
        (long)
            ((double)
                    (PlacementModel.PARTITION_COLUMN_BYTES
                        * model.summarizeActiveNodeLoads().getMax())
                / share);
    model.getActiveNodes().forEach(node -> model.setColumnLimit(node.id(), limitBytes));
  }

  private void addNodes(int count, long nodeLimitBytes) {
    int oldCount = model.getActiveNodes().size();
    model.addNodes(count, zoneCount);
    model.getActiveNodes().stream()
        .skip(oldCount)
        .forEach(node -> model.setColumnLimit(node.id(), nodeLimitBytes));
  }

  /** Checks each step, and returns whether the planner had nothing left to do. */
  private boolean runSteps(int maxStepCount) {
    for (int step = 0; step < maxStepCount; step++) {
      ClusterMap before = model.getMap();
      List<NodeId> nodesWithRoom =
          before.getNodes().stream()
              .map(NodeInfo::id)
              .filter(id -> !model.hasReachedColumnLimit(id))
              .toList();
      if (!model.runStep()) {
        return true;
      }
      ClusterMap after = model.getMap();
      assertThat(nodesWithRoom).as(this::describePlacement).noneMatch(model::hasReachedColumnLimit);
      for (ShardInfo shard : before.getShards()) {
        ShardInfo next = after.findShard(shard.id());
        if (next != null && after.isInUse(next)) {
          assertThat(countZones(next.getVoters()))
              .as("zones of %s", next)
              .isGreaterThanOrEqualTo(
                  Math.min(countZones(shard.getVoters()), countZones(next.plannedVoters())));
          assertThat(next.getVoters().stream().filter(after::isReachable).count())
              .isGreaterThanOrEqualTo(
                  Math.min(3, shard.getVoters().stream().filter(after::isReachable).count()));
        }
      }
    }
    return false;
  }

  private String describePlacement() {
    ClusterMap map = model.getMap();
    return Stream.concat(
            map.getNodes().stream()
                .map(
                    node ->
                        "%s %s %s %.2f"
                            .formatted(
                                node.name(),
                                node.zone(),
                                node.state(),
                                model.getColumnUsage().computeShare(node.id(), 0))),
            map.getShards().stream()
                .map(
                    shard ->
                        "%s with %d partitions on %s, planned on %s"
                            .formatted(
                                shard.state(),
                                model.countPartitions(shard),
                                map.getSortedNodeNames(shard.getVoters()),
                                map.getSortedNodeNames(shard.plannedVoters()))))
        .collect(Collectors.joining("; "));
  }

  private long countZones(List<NodeId> voters) {
    ClusterMap map = model.getMap();
    return voters.stream()
        .filter(map::isReachable)
        .map(voter -> map.getNode(voter).zone())
        .distinct()
        .count();
  }

  private boolean hasOnlyReachableVoters(ShardInfo shard) {
    return shard.getVoters().stream().allMatch(model.getMap()::isReachable);
  }

  private boolean hasOnlyActiveVoters(ShardInfo shard) {
    return shard.getVoters().stream()
        .allMatch(voter -> VoterPlanner.isActive(model.getMap(), voter));
  }

  private List<String> listProblems() {
    ClusterMap map = model.getMap();
    List<PlannedMove> moves =
        PartitionBalancer.planMoves(map, model.getIndex(), PlacementModel.EQUAL_SIZES);
    return Stream.concat(
            map.getShards().stream()
                .flatMap(shard -> PlacementProblems.describeShard(map, shard, model).stream()),
            BlockedMove.findAll(map, moves, model, PlacementModel.EQUAL_SIZES).stream()
                .map(move -> PlacementProblems.describeMove(map, move)))
        .toList();
  }
}
