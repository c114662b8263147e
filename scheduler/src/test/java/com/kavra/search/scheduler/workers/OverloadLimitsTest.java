package com.kavra.search.scheduler.workers;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.scheduler.workers.SimulatedWorkers.Traffic;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Limits of latency that the search workers miss, in simulated time. See journal/admission.md. */
final class OverloadLimitsTest {
  private static final Duration PHASE_DURATION = Duration.ofSeconds(8);

  private final SimulatedWorkers workers = new SimulatedWorkers(2, new SplittableRandom(1));

  @AfterEach
  void closeWorkers() {
    workers.close();
  }

  @Test
  @ExpectedToFail(
      value = "A busy compiler suspends shedding for 10 s, so searches queue for over a second",
      withExceptions = AssertionError.class)
  void loadJustAboveThePeakIsShedWhileTheCompilerIsBusy() {
    workers.runTraffic(createLightTraffic(0.5), PHASE_DURATION);
    workers.setCompiling(true);
    // The compiler leaves the workers three quarters of the CPU.
    List<Traffic> overload = createLightTraffic(1.2 * 0.75);
    workers.runTraffic(overload, PHASE_DURATION);

    assertThat(workers.computeP99Millis(overload)).isLessThanOrEqualTo(100);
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

  private static List<Traffic> createLightTraffic(double cpuShare) {
    return List.of(new Traffic(1, /* meanMillis= */ 0.3, /* logDeviation= */ 0.1, cpuShare));
  }
}
