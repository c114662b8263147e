package com.kavra.search.cluster.planner;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.model.cluster.MapChange;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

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
      for (PlannedMove move :
          PartitionBalancer.planMoves(model.getMap(), model.getIndex(), number -> sizes[number])) {
        model.apply(
            List.of(
                new MapChange.AssignPartition(
                    model.getIndex().id(), move.partitions().getFirst(), move.target())));
        moveCount += round < 10 ? 0 : 1;
      }
    }

    assertThat(moveCount).isZero();
  }
}
