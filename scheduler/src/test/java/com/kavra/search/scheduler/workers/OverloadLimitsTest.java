package com.kavra.search.scheduler.workers;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.scheduler.workers.SimulatedWorkers.Traffic;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The limits of latency under overload, in simulated time. See journal/admission.md. */
final class OverloadLimitsTest {
  private static final Duration PHASE_DURATION = Duration.ofSeconds(8);

  private final SimulatedWorkers workers = new SimulatedWorkers(2, new SplittableRandom(1));

  @AfterEach
  void closeWorkers() {
    workers.close();
  }

  @Test
  void loadJustAboveThePeakIsShedWhileTheCompilerIsBusy() {
    workers.runTraffic(createLightTraffic(0.5), PHASE_DURATION);
    workers.setCompiling(true);
    // The compiler leaves the workers three quarters of the CPU.
    List<Traffic> overload = createLightTraffic(1.2 * 0.75);
    workers.runTraffic(overload, PHASE_DURATION);

    assertThat(workers.computeP99Millis(overload)).isLessThanOrEqualTo(100);
  }

  @ParameterizedTest(name = "load {0}, compiling {1}")
  @CsvSource({"1.05, false", "1.2, false", "1.2, true", "3, false", "3, true", "10, false"})
  void overloadOfSeveralCostLevelsIsShedWithoutASurge(double load, boolean isCompiling) {
    double availableShare = isCompiling ? 0.75 : 0.5;
    workers.setCompiling(isCompiling);
    workers.setAvailableCpuShare(availableShare);
    workers.runTraffic(createMixedTraffic(0.9 * availableShare), PHASE_DURATION.multipliedBy(2));

    List<Traffic> overload = createMixedTraffic(load * availableShare);
    workers.runTraffic(overload, PHASE_DURATION.multipliedBy(2));

    assertThat(workers.computeP99Millis(overload)).isLessThanOrEqualTo(100);
    double servedSeconds =
        overload.stream()
            .mapToDouble(it -> workers.countCompletions(List.of(it)) * it.meanMillis() / 1000)
            .sum();
    assertThat(servedSeconds / (2 * availableShare * 2 * PHASE_DURATION.toSeconds()))
        .as("the share of the capacity that is served")
        .isGreaterThan(0.95);
  }

  @ParameterizedTest(name = "{0} clients")
  @ValueSource(ints = {16, 24, 31})
  void fewBusyClientsAreNotRefusedLongAfterASpike(int clientCount) {
    Traffic search =
        new Traffic(2, /* meanMillis= */ 6, /* logDeviation= */ 0.1, /* cpuShare= */ 0);
    workers.runTraffic(createLightTraffic(0.5), PHASE_DURATION);
    workers.runClients(search, /* clientCount= */ 200, PHASE_DURATION);
    assertThat(workers.countRefusals(List.of(search))).isPositive();
    workers.runClients(search, clientCount, Duration.ofSeconds(11));
    workers.clearResults();

    workers.runClients(search, clientCount, PHASE_DURATION);

    assertThat(workers.countRefusals(List.of(search))).isZero();
    assertThat(workers.countCompletions(List.of(search))).isPositive();
  }

  @ParameterizedTest(name = "{0} ms")
  @CsvSource({"0.05, true", "0.4, false"})
  void onlyACheapCountingRoundSkipsTheQueue(double countingMillis, boolean isSkipExpected) {
    List<Traffic> counting =
        List.of(
            new Traffic(
                SimulatedWorkers.COUNTING_SHAPE,
                countingMillis,
                /* logDeviation= */ 0.1,
                /* cpuShare= */ 0.1));
    workers.runTraffic(
        List.of(counting.getFirst(), createLightTraffic(0.5).getFirst()), PHASE_DURATION);
    workers.clearResults();

    workers.runTraffic(
        List.of(counting.getFirst(), createLightTraffic(2).getFirst()), PHASE_DURATION);

    assertThat(workers.computeP99Millis(counting) < 2).isEqualTo(isSkipExpected);
  }

  @ParameterizedTest(name = "load {0}, barrier of {1} ms")
  @CsvSource({"1.2, 3", "1.2, 8", "3, 3", "3, 8", "10, 3", "10, 8"})
  void overloadIsRefusedBeforeTheBarrier(double load, int barrierMillis) {
    workers.setBarrierDelay(Duration.ofMillis(barrierMillis));
    workers.runTraffic(createLightTraffic(0.5), PHASE_DURATION);
    List<Traffic> overload = createLightTraffic(load);
    workers.runTraffic(overload, Duration.ofSeconds(1));
    workers.clearResults();

    workers.runTraffic(overload, PHASE_DURATION);

    int completionCount = workers.countCompletions(overload);
    assertThat(workers.getEarlyRefusalCount()).isPositive();
    assertThat(workers.countRefusals(overload))
        .as("the refusals after the barrier")
        .isLessThan(completionCount / 100);
    assertThat(completionCount * overload.getFirst().meanMillis() / (2 * PHASE_DURATION.toMillis()))
        .as("the share of the capacity that is served")
        .isGreaterThan(0.95);
  }

  @Test
  void preemptedLightSearchIsNotRefusedAsAnOutlier() {
    List<Traffic> light = createLightTraffic(0.2);
    // The costly searches of a mostly cheap shape keep the queue of outliers late.
    List<Traffic> mix =
        List.of(
            light.getFirst(),
            new Traffic(2, /* meanMillis= */ 0.3, /* logDeviation= */ 0.1, /* cpuShare= */ 0.2),
            new Traffic(2, /* meanMillis= */ 40, /* logDeviation= */ 0.1, /* cpuShare= */ 1));
    workers.runTraffic(mix, PHASE_DURATION);
    workers.clearResults();

    for (int i = 0; i < 100; i++) {
      workers.setAvailableCpuShare(0.02);
      workers.runTraffic(mix, Duration.ofMillis(15));
      workers.setAvailableCpuShare(1);
      workers.runTraffic(mix, Duration.ofMillis(100));
    }

    assertThat(workers.countRefusals(List.of(mix.getLast()))).isPositive();
    assertThat(workers.countRefusals(light)).isZero();
  }

  @Test
  void stalledBarriersDoNotProlongShedding() {
    workers.setBarrierDelay(Duration.ofMillis(3));
    workers.runTraffic(createLightTraffic(3), PHASE_DURATION);
    workers.setBarrierDelay(Duration.ofMinutes(1));
    workers.runTraffic(createLightTraffic(0.5), Duration.ofSeconds(1));
    int refusalCount = workers.getEarlyRefusalCount();

    workers.runTraffic(createLightTraffic(0.5), Duration.ofSeconds(1));

    assertThat(workers.getEarlyRefusalCount()).isEqualTo(refusalCount);
  }

  @Test
  @ExpectedToFail(
      value = "Refusing 38,000 requests a second takes half of two cores, mostly in the kernel",
      withExceptions = AssertionError.class)
  void twoCoresAnswerSeventyPercentOfTheirPeakAtTenTimesThatRate() {
    // As measured on a node, whose peak is 4,000 searches a second.
    workers.setRefusalCost(Duration.ofNanos(25_000));
    workers.runTraffic(createLightTraffic(0.5), PHASE_DURATION);
    List<Traffic> overload =
        List.of(new Traffic(1, /* meanMillis= */ 0.4, /* logDeviation= */ 0.1, /* cpuShare= */ 8));

    workers.runTraffic(overload, PHASE_DURATION);

    assertThat(workers.countCompletions(overload) / PHASE_DURATION.toSeconds())
        .isGreaterThanOrEqualTo(2800);
  }

  @Test
  @ExpectedToFail(
      value = "A process needs about 30 s to compile its code, and has no warm peer to rely on",
      withExceptions = AssertionError.class)
  void coldProcessServesSixtyPercentOfItsPeak() {
    List<Traffic> usual = createLightTraffic(0.6);
    workers.setCompiling(true);
    workers.setSlowdown(_ -> 2);

    workers.runTraffic(usual, Duration.ofSeconds(30));

    assertThat(workers.countRefusals(usual)).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "A flood with the shape of light searches shares their queue, and its shedding",
      withExceptions = AssertionError.class)
  void floodWithTheShapeOfLightSearchesNeitherDelaysNorRefusesThem() {
    List<Traffic> light = createLightTraffic(0.3);
    Traffic flood =
        new Traffic(1, /* meanMillis= */ 3, /* logDeviation= */ 0.1, /* cpuShare= */ 10);
    workers.runTraffic(light, PHASE_DURATION);
    workers.clearResults();
    workers.runTraffic(List.of(light.getFirst(), flood), PHASE_DURATION);

    assertThat(workers.countRefusals(light)).isZero();
    assertThat(workers.computeP99Millis(light)).isLessThanOrEqualTo(50);
  }

  @Test
  void searchOfOneRoundIsAnsweredWithin100MillisecondsInBursts() {
    assertThat(measureP99MillisInBursts(/* roundCount= */ 1)).isLessThanOrEqualTo(100);
  }

  @Test
  @ExpectedToFail(
      value = "Each round of a search may wait for 50 ms in an overloaded queue",
      withExceptions = AssertionError.class)
  void searchOfTwoRoundsIsAnsweredWithin100MillisecondsInBursts() {
    assertThat(measureP99MillisInBursts(/* roundCount= */ 2)).isLessThanOrEqualTo(100);
  }

  /** Includes the barriers, messages and fetch of several shards, as measured below the peak. */
  private double measureP99MillisInBursts(int roundCount) {
    int unqueuedMillis = 17;
    workers.setRoundCount(roundCount);
    workers.runTraffic(createLightTraffic(0.6 / roundCount), PHASE_DURATION);
    workers.clearResults();
    List<Traffic> usual = createLightTraffic(0.9 / roundCount);
    List<Traffic> burst = createLightTraffic(1.5 / roundCount);
    for (int i = 0; i < 10; i++) {
      workers.runTraffic(usual, Duration.ofSeconds(1));
      workers.runTraffic(burst, Duration.ofMillis(500));
    }
    return unqueuedMillis + workers.computeP99Millis(List.of(usual.getFirst(), burst.getFirst()));
  }

  /** The shapes of a sale: keyword searches, filters, later pages and facets. */
  private static List<Traffic> createMixedTraffic(double cpuShare) {
    return List.of(
        new Traffic(1, /* meanMillis= */ 0.25, /* logDeviation= */ 0.3, 0.5 * cpuShare),
        new Traffic(2, /* meanMillis= */ 0.9, /* logDeviation= */ 0.3, 0.2 * cpuShare),
        new Traffic(3, /* meanMillis= */ 1.8, /* logDeviation= */ 0.3, 0.2 * cpuShare),
        new Traffic(4, /* meanMillis= */ 3.5, /* logDeviation= */ 0.3, 0.1 * cpuShare));
  }

  private static List<Traffic> createLightTraffic(double cpuShare) {
    return List.of(new Traffic(1, /* meanMillis= */ 0.3, /* logDeviation= */ 0.1, cpuShare));
  }
}
