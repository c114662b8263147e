package com.kavra.search.simulation;

import java.io.IOException;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs the simulations of an operator's larger tasks for a few seeds. See
 * docs/internals/testing.md.
 */
final class OperationsSimulationTest {
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("getSeeds")
  void neverServesAReplacedIndex(long seed) {
    IndexNameRun.run(seed);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("getSeeds")
  void restoresEverySnapshotWhole(long seed) throws IOException {
    new SnapshotRun(seed).run();
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("getSeeds")
  void recoversFromALostMajority(long seed) {
    new LostMajorityRun(seed).run();
  }

  static LongStream getSeeds() {
    long firstSeed = Long.getLong("kavra.first.seed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("kavra.seed.count", 6));
  }
}
