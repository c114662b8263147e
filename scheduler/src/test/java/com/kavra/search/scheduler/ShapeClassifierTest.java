package com.kavra.search.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class ShapeClassifierTest {
  @Test
  void twoOverrunsShowARiseInCostBeforeAnyTaskHasEnded() {
    try (SimulatedWorkers clock = new SimulatedWorkers(2, new SplittableRandom(1))) {
      ShapeClassifier shapes = new ShapeClassifier(/* workerCount= */ 2, clock);
      shapes.recordOverrun(/* shape= */ 1);
      assertThat(shapes.hasCostRisen(0)).isFalse();

      shapes.recordOverrun(/* shape= */ 2);
      assertThat(shapes.hasCostRisen(Duration.ofMillis(499).toNanos())).isTrue();
      assertThat(shapes.hasCostRisen(Duration.ofMillis(500).toNanos())).isFalse();
    }
  }
}
