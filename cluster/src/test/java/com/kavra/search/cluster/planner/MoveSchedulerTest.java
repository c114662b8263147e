package com.kavra.search.cluster.planner;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.model.IndexId;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.GroupMembership;
import com.kavra.search.model.cluster.MapChange;
import com.kavra.search.model.cluster.MoveInfo;
import com.kavra.search.model.cluster.NodeInfo;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.cluster.ShardState;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

final class MoveSchedulerTest {
  @Test
  void runningMovesTakeAThirdOfTheSpareDiskSpace() {
    MoveScheduler.Limits limits = new MoveScheduler.Limits(2, 2);
    PlacementModel model = new PlacementModel(1);
    model.addNodes(3, 1);
    model.createIndex("{}", 1);
    model.dataDemand = 0.9;
    model.addNodes(1, 1);
    model.runStep();
    assertThat(model.planMoveStarts(limits)).hasSizeGreaterThan(12);

    // Each move of 1 MiB takes that space on three of the four nodes.
    model.spareDiskBytes = 9 << 20;
    assertThat(model.planMoveStarts(limits)).hasSizeBetween(1, 4);
    model.spareDiskBytes = 0;
    assertThat(model.planMoveStarts(limits)).hasSize(1);
    model.apply(model.planMoveStarts(limits));
    assertThat(model.planMoveStarts(limits)).isEmpty();
  }

  @Test
  void scarceNodeReceivesNoPartitionWhileItsOwnWaitToLeave() {
    PlacementModel model = new PlacementModel(1);
    model.addNodes(6, 1);
    model.createIndex("{\"number_of_shards\": 2}", 1);
    ClusterMap map = model.getMap();
    ShardInfo first = map.getShards(model.getIndex().id()).getFirst();
    ShardInfo second = map.getShards(model.getIndex().id()).getLast();
    ShardInfo active = createShard(100, first, ShardState.ACTIVE);
    ShardInfo creating = createShard(101, first, ShardState.CREATING);
    model.apply(List.of(new MapChange.PutShard(active), new MapChange.PutShard(creating)));
    Map<ShardId, List<PartitionId>> owned = map.getRouting(first.indexId()).getPartitionsByShard();
    List<PlannedMove> planned =
        List.of(
            new PlannedMove(owned.get(second.id()).subList(0, 1), second.id(), active.id()),
            new PlannedMove(owned.get(first.id()).subList(0, 1), first.id(), creating.id()));
    Supplier<List<ShardId>> listStartedSources =
        () ->
            MoveScheduler.startMoves(
                    model.getMap(),
                    planned,
                    model,
                    PlacementModel.EQUAL_SIZES,
                    new MoveScheduler.Limits(2, 2),
                    0)
                .stream()
                .map(change -> ((MapChange.PutMove) change).move().source())
                .toList();
    assertThat(listStartedSources.get()).containsExactly(second.id());

    // The nodes of the first shard have room for only one of the two moves of 1 MiB.
    model.spareDiskBytes = 3 << 20;
    assertThat(listStartedSources.get()).isEmpty();

    model.apply(List.of(new MapChange.PutShard(creating.withState(ShardState.ACTIVE))));
    assertThat(listStartedSources.get()).containsExactly(first.id());
  }

  @Test
  void moveIsAbortedOnceItsSourceIsRepairedIntoMoreZonesThanItsTarget() {
    PlacementModel model = new PlacementModel(1);
    model.addNodes(6, 3);
    model.createIndex("{\"number_of_shards\": 2}", 1);
    IndexId indexId = model.getIndex().id();
    ShardInfo source = model.getMap().getShards(indexId).getFirst();
    ShardInfo target = model.getMap().getShards(indexId).getLast();
    MoveInfo move =
        new MoveInfo(100, indexId, new PartitionId(0, 0), source.id(), target.id(), 0, false);
    model.apply(
        List.of(
            new MapChange.PutShard(substituteInFirstZone(model.getMap(), source)),
            new MapChange.PutShard(substituteInFirstZone(model.getMap(), target)),
            new MapChange.PutMove(move)));
    assertThat(MoveScheduler.findMovesThatLoseZones(model.getMap(), model)).isEmpty();

    model.apply(List.of(new MapChange.PutShard(source)));
    assertThat(MoveScheduler.findMovesThatLoseZones(model.getMap(), model)).containsExactly(move);

    model.apply(List.of(new MapChange.PutShard(target)));
    assertThat(MoveScheduler.findMovesThatLoseZones(model.getMap(), model)).isEmpty();
  }

  /** Replaces the last voter by another node in the zone of the first, and keeps the plan. */
  private static ShardInfo substituteInFirstZone(ClusterMap map, ShardInfo shard) {
    List<NodeId> voters = shard.getVoters();
    NodeId substitute =
        map.getNodes().stream()
            .filter(node -> node.zone().equals(map.getNode(voters.getFirst()).zone()))
            .map(NodeInfo::id)
            .filter(node -> !voters.contains(node))
            .findFirst()
            .orElseThrow();
    return new ShardInfo(
        shard.id(),
        shard.indexId(),
        shard.state(),
        GroupMembership.create(List.of(voters.get(0), voters.get(1), substitute)),
        shard.plannedVoters());
  }

  @Test
  void growthGivesEachTargetFewSources() {
    PlacementModel model = new PlacementModel(1);
    model.addNodes(39, 3);
    model.createIndex("{\"number_of_replicas\": 2}", 1);
    model.addNodes(111, 3);
    model.runStep();

    List<PlannedMove> moves =
        PartitionBalancer.planMoves(model.getMap(), model.getIndex(), PlacementModel.EQUAL_SIZES);
    long sourceCount = moves.stream().map(PlannedMove::source).distinct().count();
    long targetCount = moves.stream().map(PlannedMove::target).distinct().count();

    assertThat(targetCount).isGreaterThan(30);
    assertThat(moves.stream().map(move -> List.of(move.source(), move.target())).distinct().count())
        .isLessThan(sourceCount + targetCount);
  }

  private static ShardInfo createShard(int id, ShardInfo neighbor, ShardState state) {
    return new ShardInfo(
        new ShardId(id),
        neighbor.indexId(),
        state,
        neighbor.membership(),
        neighbor.plannedVoters());
  }

  @Test
  void movesOfAnAbandonedShardLeaveTheirCapacityToOthers() {
    MoveScheduler.Limits limits = new MoveScheduler.Limits(1, 1);
    PlacementModel model = new PlacementModel(1);
    model.addNodes(6, 1);
    model.createIndex("{\"number_of_shards\": 2}", 1);
    IndexId indexId = model.getIndex().id();
    List<ShardInfo> shards = model.getMap().getShards(indexId);
    ShardInfo first = shards.getFirst();
    ShardId abandoned = new ShardId(100);
    model.apply(
        List.of(
            new MapChange.PutShard(
                new ShardInfo(
                    abandoned,
                    indexId,
                    ShardState.ACTIVE,
                    first.membership(),
                    first.plannedVoters())),
            new MapChange.PutMove(
                new MoveInfo(
                    100, indexId, new PartitionId(0, 0), abandoned, first.id(), 0, false))));
    List<PlannedMove> planned =
        List.of(new PlannedMove(List.of(new PartitionId(0, 1)), shards.getLast().id(), first.id()));
    Supplier<List<MapChange>> startMoves =
        () ->
            MoveScheduler.startMoves(
                model.getMap(), planned, model, PlacementModel.EQUAL_SIZES, limits, 0);
    assertThat(startMoves.get()).isEmpty();

    model.apply(List.of(new MapChange.AbandonShard(abandoned)));

    assertThat(startMoves.get()).hasSize(1);
  }
}
