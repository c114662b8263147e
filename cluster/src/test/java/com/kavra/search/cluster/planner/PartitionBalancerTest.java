package com.kavra.search.cluster.planner;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.model.cluster.MapChange;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class PartitionBalancerTest {
  @Test
  void driftingSizesOfASmallIndexStartNoMove() {
    PlacementModel model = new PlacementModel(1);
    model.addNodes(3, 1);
    model.createIndex("{\"number_of_shards\": 3, \"partitions_per_generation\": 4}", 9);
    SplittableRandom random = new SplittableRandom(1);

    int moveCount = 0;
    for (int round = 0; round < 100; round++) {
      long[] sizes =
          LongStream.range(0, 9)
              .map(number -> (long) (number * 4000 * random.nextDouble(0.8, 1.2)))
              .toArray();
      int roundMoveCount = applyMoves(model, number -> sizes[number]);
      moveCount += round < 10 ? 0 : roundMoveCount;
    }

    assertThat(moveCount).isZero();
  }

  /** Twelve generations are empty, and the documents of the other four are rewritten. */
  @ParameterizedTest
  @CsvSource({"1000, 60000", "60000000, 100000000"})
  void indexWithFluctuatingGenerationsSettles(long minPartitionBytes, long maxPartitionBytes) {
    PlacementModel model = new PlacementModel(1);
    model.addNodes(5, 1);
    model.createIndex("{\"partitions_per_generation\": 4}", 16);
    SplittableRandom random = new SplittableRandom(1);
    GenerationWeights weights = new GenerationWeights();

    int moveCount = 0;
    for (int round = 0; round < 200; round++) {
      long[] sizes = random.longs(16, minPartitionBytes, maxPartitionBytes).toArray();
      int roundMoveCount =
          applyMoves(model, weights.smoothSizes(number -> number < 12 ? 0 : sizes[number]));
      moveCount += round < 100 ? 0 : roundMoveCount;
    }

    assertThat(moveCount).isZero();
  }

  @Test
  void weightFollowsGrowthAndALossOfOverHalf() {
    GenerationWeights weights = new GenerationWeights();

    assertThat(
            LongStream.of(100, 120, 61, 59, 70)
                .map(size -> weights.smoothSizes(_ -> size).getMeanPartitionBytes(0)))
        .containsExactly(100L, 120L, 120L, 59L, 70L);
  }

  private static int applyMoves(PlacementModel model, GenerationSizes sizes) {
    List<PlannedMove> moves = PartitionBalancer.planMoves(model.getMap(), model.getIndex(), sizes);
    for (PlannedMove move : moves) {
      model.apply(
          List.of(
              new MapChange.AssignPartition(
                  model.getIndex().id(), move.partitions().getFirst(), move.target())));
    }
    return moves.size();
  }
}
