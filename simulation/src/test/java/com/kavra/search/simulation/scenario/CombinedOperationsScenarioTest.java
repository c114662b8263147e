package com.kavra.search.simulation.scenario;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs {@link CombinedRun} for a few seeds. */
final class CombinedOperationsScenarioTest {
  static LongStream listSeeds() {
    long firstSeed = Long.getLong("kavra.first.seed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("kavra.seed.count", 8));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void invariantsHold(long seed) {
    CombinedRun.run(seed);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void invariantsHoldUnderNetworkFaults(long seed) {
    CombinedRun.runWithNetworkFaults(seed);
  }
}
