package com.kavra.search.scheduler.workers;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.scheduler.workers.SimulatedWorkers.Traffic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Generated mixes of light and costly shapes on the search workers, in simulated time (P4). */
final class ShapeMixTest {
  private static final Duration PHASE_DURATION = Duration.ofSeconds(4);

  private static final int WARM_UP_SEARCH_COUNT = 8192;

  private static final Traffic LIGHT =
      new Traffic(1, /* meanMillis= */ 0.1, /* logDeviation= */ 0, /* cpuShare= */ 0.5);
  private static final Traffic COSTLY =
      new Traffic(2, /* meanMillis= */ 3, /* logDeviation= */ 0.1, /* cpuShare= */ 1);

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("mixes.count", 16));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void lightSearchesThatNeedHalfOfTheCpuAreNotRefusedBesideAFlood(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    double lightShare = random.nextBoolean() ? 0.5 : random.nextDouble(0.02, 0.5);
    List<Traffic> light = generateShapes(random, random.nextInt(1, 5), 0.1, 1, lightShare);
    double costlyShare = drawLogUniform(random, 0.3, 20);
    int costlyShapeCount = (int) drawLogUniform(random, 1, 40);
    List<Traffic> costly =
        generateShapes(random, costlyShapeCount, 2, drawLogUniform(random, 2.1, 45), costlyShare);

    try (SimulatedWorkers workers = new SimulatedWorkers(random.nextInt(1, 5), random)) {
      while (workers.countCompletions(light) < WARM_UP_SEARCH_COUNT) {
        workers.runTraffic(light, PHASE_DURATION);
      }
      List<Traffic> mix = Stream.concat(light.stream(), costly.stream()).toList();
      workers.runTraffic(mix, PHASE_DURATION);
      workers.pauseWorkers(Duration.ofMillis(random.nextInt(100)));
      workers.runTraffic(mix, PHASE_DURATION.multipliedBy(3));
      workers.runTraffic(light, PHASE_DURATION);

      assertThat(workers.countRefusals(light))
          .as("refusals of %s beside %s", light, costly)
          .isZero();
      assertThat(workers.countCompletions(costly)).isPositive();
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void firstFloodThatDeoptimizesSharedCodeGetsNoLightSearchRefused(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Traffic> light =
        generateShapes(random, random.nextInt(1, 5), 0.2, 0.45, /* cpuShare= */ 0.5);
    List<Traffic> costly =
        generateShapes(
            random, (int) drawLogUniform(random, 1, 40), 2, 45, drawLogUniform(random, 0.3, 5));
    List<Traffic> mix = Stream.concat(light.stream(), costly.stream()).toList();

    try (SimulatedWorkers workers = new SimulatedWorkers(2, random)) {
      workers.runTraffic(light, PHASE_DURATION);
      workers.setCompiling(true);
      workers.setSlowdown(_ -> 2.5);
      workers.runTraffic(mix, Duration.ofSeconds(3));
      workers.setCompiling(false);
      workers.setSlowdown(_ -> 1);
      workers.runTraffic(mix, PHASE_DURATION.multipliedBy(2));

      assertThat(workers.countRefusals(light)).isZero();
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void floodOfSearchesShorterThanASliceGetsNoLightSearchRefused(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    double lightShare = random.nextBoolean() ? 0.5 : random.nextDouble(0.02, 0.5);
    List<Traffic> light = generateShapes(random, random.nextInt(1, 5), 0.15, 0.45, lightShare);
    List<Traffic> moderate =
        generateShapes(
            random, (int) drawLogUniform(random, 1, 40), 0.7, 2, drawLogUniform(random, 1.2, 5));

    try (SimulatedWorkers workers = new SimulatedWorkers(random.nextInt(1, 3), random)) {
      while (workers.countCompletions(light) < WARM_UP_SEARCH_COUNT) {
        workers.runTraffic(light, PHASE_DURATION);
      }
      workers.runTraffic(
          Stream.concat(light.stream(), moderate.stream()).toList(),
          PHASE_DURATION.multipliedBy(2));

      assertThat(workers.countRefusals(light)).isZero();
      assertThat(workers.countCompletions(moderate)).isPositive();
    }
  }

  @Test
  void shortStallBehindALongQueueDoesNotEndTheToleranceOfCompilation() {
    try (SimulatedWorkers workers = new SimulatedWorkers(2, new SplittableRandom(1))) {
      workers.runTraffic(List.of(LIGHT), PHASE_DURATION);
      workers.setCompiling(true);
      workers.setSlowdown(_ -> 2.2);
      workers.runTraffic(List.of(LIGHT), Duration.ofSeconds(3));
      workers.setSlowdown(_ -> 14);
      workers.runTraffic(List.of(LIGHT), Duration.ofMillis(250));
      workers.setCompiling(false);
      workers.setSlowdown(_ -> 1);
      workers.runTraffic(List.of(LIGHT), PHASE_DURATION);

      assertThat(workers.countRefusals(List.of(LIGHT))).isZero();
    }
  }

  @Test
  void lightShapeWithAFewStalledSlicesIsNotRefusedWithAFlood() {
    try (SimulatedWorkers workers = new SimulatedWorkers(2, new SplittableRandom(1))) {
      workers.runTraffic(List.of(LIGHT, COSTLY), PHASE_DURATION);
      int[] stalledStepCount = {0};
      workers.setSlowdown(traffic -> traffic.equals(LIGHT) && stalledStepCount[0]++ < 5 ? 50 : 1);
      workers.runTraffic(List.of(LIGHT, COSTLY), Duration.ofSeconds(1));

      assertThat(workers.countRefusals(List.of(LIGHT))).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void coldProcessQueuesLightSearchesUntilTheirCodeIsCompiled(boolean hasFlood) {
    Traffic light =
        new Traffic(1, /* meanMillis= */ 0.2, /* logDeviation= */ 0.1, /* cpuShare= */ 0.1);

    try (SimulatedWorkers workers = new SimulatedWorkers(2, new SplittableRandom(1))) {
      workers.setCompiling(true);
      workers.setSlowdown(_ -> workers.countCompletions(List.of(light)) < 1500 ? 20 : 2);
      workers.runTraffic(
          hasFlood ? List.of(light, COSTLY) : List.of(light), PHASE_DURATION.multipliedBy(3));

      assertThat(workers.countRefusals(List.of(light))).isZero();
    }
  }

  @Test
  void coldProcessAcceptsSearchesThatLaterNeedHalfOfTheCpu() {
    try (SimulatedWorkers workers = new SimulatedWorkers(2, new SplittableRandom(1))) {
      workers.setCompiling(true);
      workers.setSlowdown(_ -> workers.countCompletions(List.of(LIGHT)) < 1500 ? 20 : 1);
      workers.runTraffic(List.of(LIGHT), PHASE_DURATION);

      assertThat(workers.countRefusals(List.of(LIGHT))).isZero();
    }
  }

  @Test
  void lightSearchesThatStayUncompiledAreNotRefusedBesideAFlood() {
    Traffic light =
        new Traffic(1, /* meanMillis= */ 0.25, /* logDeviation= */ 0.1, /* cpuShare= */ 0.0125);

    try (SimulatedWorkers workers = new SimulatedWorkers(2, new SplittableRandom(1))) {
      workers.setCompiling(true);
      workers.setSlowdown(_ -> 20);
      workers.runTraffic(List.of(light, COSTLY), Duration.ofSeconds(20));

      assertThat(workers.countRefusals(List.of(light))).isZero();
    }
  }

  @Test
  void backlogOfTheStartOfAFloodIsRefused() {
    Traffic light =
        new Traffic(1, /* meanMillis= */ 0.2, /* logDeviation= */ 0.1, /* cpuShare= */ 0.5);
    Traffic costly =
        new Traffic(2, /* meanMillis= */ 3, /* logDeviation= */ 0.1, /* cpuShare= */ 4);

    try (SimulatedWorkers workers = new SimulatedWorkers(2, new SplittableRandom(1))) {
      workers.runTraffic(List.of(light), PHASE_DURATION);
      workers.runTraffic(List.of(light, costly), Duration.ofMillis(500));

      assertThat(workers.getMaxQueuedCount()).isBetween(500, 1000);
      assertThat(workers.getQueuedCount()).isLessThan(100);
    }
  }

  @ParameterizedTest(name = "{0} tasks, {1} ms apart")
  @CsvSource({"2000, 1", "4000, 0"})
  void searchIsNotRefusedBecauseOfItsOwnDeferredTasks(int shardCount, int intervalMillis) {
    try (SimulatedWorkers workers = new SimulatedWorkers(2, new SplittableRandom(1))) {
      workers.runTraffic(List.of(LIGHT), PHASE_DURATION);
      workers.setAvailableCpuShare(0.4);
      workers.submitShardTasks(COSTLY, shardCount, Duration.ofMillis(intervalMillis));
      workers.runFor(Duration.ofSeconds(30));

      assertThat(workers.countCompletions(List.of(COSTLY))).isEqualTo(shardCount);
      assertThat(workers.getMaxQueuedCount()).isGreaterThan(shardCount / 2);
    }
  }

  @Test
  void searchesOverManyShardsThatCannotAllFinishAreRefusedBeforeTheirTimeout() {
    List<Traffic> searches =
        IntStream.rangeClosed(1, 4)
            .mapToObj(
                shape ->
                    new Traffic(
                        shape, /* meanMillis= */ 240, /* logDeviation= */ 0, /* cpuShare= */ 0))
            .toList();
    try (SimulatedWorkers workers = new SimulatedWorkers(2, new SplittableRandom(1))) {
      searches.forEach(
          search -> workers.submitShardTasks(search, /* shardCount= */ 100, Duration.ZERO));
      workers.runFor(Duration.ofSeconds(30));

      assertThat(workers.countRefusals(searches)).isPositive();
    }
  }

  @Test
  void floodOfSearchesOverManyShardsIsRefusedWhileLightSearchesAreNot() {
    try (SimulatedWorkers workers = new SimulatedWorkers(2, new SplittableRandom(1))) {
      workers.runTraffic(List.of(LIGHT), PHASE_DURATION);
      for (int i = 0; i < 100; i++) {
        workers.submitShardTasks(COSTLY, /* shardCount= */ 100, Duration.ZERO);
        workers.runTraffic(List.of(LIGHT), Duration.ofMillis(50));
      }

      assertThat(workers.countRefusals(List.of(LIGHT))).isZero();
      assertThat(workers.countRefusals(List.of(COSTLY))).isPositive();
      assertThat(workers.getQueuedCount()).isLessThan(200);
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 0.4", "1, 0.6", "20, 0.4", "20, 0.6"})
  void floodIsDetectedWhileTheWorkersArePreempted(int costlyShapeCount, double availableCpuShare) {
    SplittableRandom random = new SplittableRandom(1);
    List<Traffic> light = generateShapes(random, 1, 0.15, 0.2, availableCpuShare / 2);
    List<Traffic> costly = generateShapes(random, costlyShapeCount, 2, 4, /* cpuShare= */ 1.5);

    try (SimulatedWorkers workers = new SimulatedWorkers(2, random)) {
      workers.setAvailableCpuShare(availableCpuShare);
      workers.runTraffic(light, PHASE_DURATION);
      workers.runTraffic(
          Stream.concat(light.stream(), costly.stream()).toList(), PHASE_DURATION.multipliedBy(2));

      assertThat(workers.countRefusals(light)).isZero();
    }
  }

  /** Like the main job, each shape is mostly short, and has a tail of several slices. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void ordinaryTrafficWithPausesIsNeitherDeferredNorRefused(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int shapeCount = random.nextInt(8, 60);
    List<Traffic> ordinary = new ArrayList<>();
    for (int i = 0; i < shapeCount; i++) {
      double meanMillis = drawLogUniform(random, 0.05, 0.4);
      ordinary.add(
          new Traffic(random.nextInt(), meanMillis, /* logDeviation= */ 0.8, 0.6 / shapeCount));
    }

    try (SimulatedWorkers workers = new SimulatedWorkers(random.nextInt(2, 5), random)) {
      for (int i = 0; i < 5; i++) {
        workers.runTraffic(ordinary, Duration.ofSeconds(2));
        workers.pauseWorkers(Duration.ofMillis(random.nextInt(10, 100)));
      }

      assertThat(workers.countRefusals(ordinary)).isZero();
      assertThat(workers.getDeferredCount()).isZero();
      assertThat(workers.computeP99Millis(ordinary))
          .as("at most the longest pause")
          .isLessThan(100);
    }
  }

  @Test
  void coldProcessDrainsItsBacklogWithoutARefusal() {
    try (SimulatedWorkers workers = new SimulatedWorkers(2, new SplittableRandom(1))) {
      workers.setCompiling(true);
      workers.setSlowdown(_ -> workers.countCompletions(List.of(LIGHT)) < 1500 ? 20 : 1);
      workers.runTraffic(List.of(LIGHT), PHASE_DURATION.multipliedBy(3));

      assertThat(workers.countRefusals(List.of(LIGHT))).isZero();
      assertThat(workers.getQueuedCount()).isLessThan(32);
    }
  }

  @Test
  void rareShapeThatWasSlowInAColdProcessIsNotRefusedWithAFlood() {
    Traffic rare =
        new Traffic(1, /* meanMillis= */ 0.2, /* logDeviation= */ 0.1, /* cpuShare= */ 0.002);
    try (SimulatedWorkers workers = new SimulatedWorkers(2, new SplittableRandom(1))) {
      workers.setSlowdown(_ -> 20);
      workers.runTraffic(List.of(rare), PHASE_DURATION);
      workers.setSlowdown(_ -> 1);
      workers.runTraffic(List.of(rare), PHASE_DURATION);
      workers.runTraffic(List.of(rare, COSTLY, COSTLY), PHASE_DURATION.multipliedBy(4));

      assertThat(workers.countRefusals(List.of(rare))).isZero();
      assertThat(workers.computeP99Millis(List.of(rare))).isLessThan(50);
    }
  }

  @Test
  void cheapShapeThatBecomesPopularIsNotDelayedBesideCostlyOnes() {
    Traffic popular =
        new Traffic(3, /* meanMillis= */ 1, /* logDeviation= */ 0.1, /* cpuShare= */ 0.3);
    try (SimulatedWorkers workers = new SimulatedWorkers(2, new SplittableRandom(1))) {
      workers.runTraffic(List.of(LIGHT), PHASE_DURATION);
      workers.runTraffic(List.of(LIGHT, popular, COSTLY), PHASE_DURATION);

      assertThat(workers.countRefusals(List.of(LIGHT, popular))).isZero();
      assertThat(workers.computeP99Millis(List.of(popular))).isLessThan(50);
    }
  }

  @ParameterizedTest
  @ValueSource(doubles = {3, 10})
  void overloadKeepsTheWorkersBusyAndTheAnswersFast(double load) {
    List<Traffic> usual =
        List.of(new Traffic(1, /* meanMillis= */ 0.4, /* logDeviation= */ 0.8, 0.6));
    List<Traffic> surge =
        List.of(new Traffic(1, /* meanMillis= */ 0.4, /* logDeviation= */ 0.8, load));
    try (SimulatedWorkers workers = new SimulatedWorkers(2, new SplittableRandom(1))) {
      workers.runTraffic(usual, PHASE_DURATION);
      workers.runTraffic(surge, PHASE_DURATION.multipliedBy(2));
      workers.runTraffic(usual, Duration.ofSeconds(1));
      int refusalCount = workers.countRefusals(usual);
      workers.runTraffic(usual, PHASE_DURATION);

      assertThat(workers.countCompletions(surge))
          .as("of the 40,000 possible")
          .isGreaterThan(38_000);
      assertThat(workers.computeP99Millis(surge)).isLessThan(50);
      assertThat(workers.countRefusals(usual)).isEqualTo(refusalCount);
    }
  }

  @Test
  void costlySearchesKeepAShareWhileCheapOnesOverloadTheWorkers() {
    Traffic light = new Traffic(1, /* meanMillis= */ 0.3, /* logDeviation= */ 0, /* cpuShare= */ 2);
    try (SimulatedWorkers workers = new SimulatedWorkers(2, new SplittableRandom(1))) {
      workers.runTraffic(List.of(LIGHT), PHASE_DURATION);
      workers.runTraffic(List.of(light, COSTLY), PHASE_DURATION);

      assertThat(workers.countCompletions(List.of(COSTLY))).as("5% of the CPU").isGreaterThan(133);
    }
  }

  @ParameterizedTest(name = "{0} ms")
  @ValueSource(doubles = {0.2, 1, 1.5, 3, 6})
  void floodOfUniqueShapesGetsNoCheaperSearchRefused(double meanMillis) {
    List<Traffic> light =
        List.of(new Traffic(1, meanMillis, /* logDeviation= */ 0.1, /* cpuShare= */ 0.3));
    Traffic flood =
        new Traffic(
            SimulatedWorkers.UNIQUE_SHAPES,
            /* meanMillis= */ 30,
            /* logDeviation= */ 0.1,
            /* cpuShare= */ 3);
    try (SimulatedWorkers workers = new SimulatedWorkers(2, new SplittableRandom(1))) {
      while (workers.countCompletions(light) < WARM_UP_SEARCH_COUNT) {
        workers.runTraffic(light, PHASE_DURATION);
      }
      List<Traffic> mix = List.of(light.getFirst(), flood);
      workers.runTraffic(mix, Duration.ofSeconds(2));
      assertThat(workers.countRefusals(light)).isZero();
      workers.clearResults();
      workers.runTraffic(mix, PHASE_DURATION.multipliedBy(3));

      assertThat(workers.countRefusals(light)).isZero();
      assertThat(workers.computeP99Millis(light)).isLessThan(50);
      assertThat(workers.countCompletions(List.of(flood))).isPositive();
    }
  }

  @Test
  void lightSearchesAreNotRefusedBesideAFloodOfTheirOwnShape() {
    Traffic flood =
        new Traffic(
            LIGHT.shape(), /* meanMillis= */ 30, /* logDeviation= */ 0.1, /* cpuShare= */ 3);
    try (SimulatedWorkers workers = new SimulatedWorkers(2, new SplittableRandom(1))) {
      workers.runTraffic(List.of(LIGHT), PHASE_DURATION);
      workers.runTraffic(List.of(LIGHT, flood), PHASE_DURATION);

      assertThat(workers.countRefusals(List.of(LIGHT))).isZero();
    }
  }

  @ParameterizedTest
  @CsvSource({"49, 0", "51, 1"})
  void taskIsDemotedAfter50MillisecondsOfCpuTime(int cpuMillis, int expectedDemotedCount) {
    Traffic search = new Traffic(1, cpuMillis, /* logDeviation= */ 0, /* cpuShare= */ 0);
    try (SimulatedWorkers workers = new SimulatedWorkers(2, new SplittableRandom(1))) {
      workers.submitShardTasks(search, /* shardCount= */ 1, Duration.ZERO);
      workers.runFor(Duration.ofSeconds(1));

      assertThat(workers.countCompletions(List.of(search))).isOne();
      assertThat(workers.getDemotedCount()).isEqualTo(expectedDemotedCount);
    }
  }

  /** Returns shapes that together ask for {@code cpuShare} of the workers' time. */
  private static List<Traffic> generateShapes(
      SplittableRandom random, int count, double minMillis, double maxMillis, double cpuShare) {
    return Stream.generate(
            () ->
                new Traffic(
                    random.nextInt(),
                    drawLogUniform(random, minMillis, maxMillis),
                    /* logDeviation= */ 0.1,
                    cpuShare / count))
        .limit(count)
        .toList();
  }

  private static double drawLogUniform(SplittableRandom random, double min, double max) {
    return min * Math.pow(max / min, random.nextDouble());
  }
}
