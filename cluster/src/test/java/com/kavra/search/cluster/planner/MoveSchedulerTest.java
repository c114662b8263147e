package com.kavra.search.cluster.planner;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.model.IndexId;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.MapChange;
import com.kavra.search.model.cluster.MoveInfo;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.cluster.ShardState;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

final class MoveSchedulerTest {
  @Test
  void runningMovesTakeAThirdOfTheSpareDiskSpace() {
    MoveScheduler.Limits limits = new MoveScheduler.Limits(2, 2);
    PlacementModel model = new PlacementModel(1);
    model.addNodes(3, 1);
    model.createIndex("{}", 1);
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
