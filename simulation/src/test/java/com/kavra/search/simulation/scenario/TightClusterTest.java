package com.kavra.search.simulation.scenario;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs {@link TightClusterRun} for many seeds. */
final class TightClusterTest {
  static LongStream generateFewSeeds() {
    return LongStream.range(0, 8);
  }

  static LongStream generateManySeeds() {
    long firstSeed = Long.getLong("kavra.first.seed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("kavra.seed.count", 300));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("generateFewSeeds")
  void planIsSafeAndEndsOrNamesItsCause(long seed) {
    new TightClusterRun(seed).run();
  }

  @Test
  void moveKeepsTheZonesOfASourceThatIsRepairedMeanwhile() {
    new TightClusterRun(14).run();
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("generateManySeeds")
  @Tag("long")
  void planIsSafeAndEndsOrNamesItsCauseForManySeeds(long seed) {
    new TightClusterRun(seed).run();
  }
}
