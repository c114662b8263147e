package com.kavra.search.benchmark.load;

import com.kavra.search.benchmark.load.TrafficPlan.Purpose;
import java.time.Duration;
import java.util.OptionalDouble;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Finds the highest rate that a cluster sustains. Short steps bracket and bisect it. A full-length
 * run then confirms the best step, at a lower rate after each miss.
 */
public final class RateSearch {
  private static final double BRACKET_FACTOR = 1.6;
  private static final double PRECISION = 1.07;
  private static final double CONFIRMATION_BACKOFF = 0.9;
  private static final int STEP_ATTEMPT_COUNT = 2;
  private static final int MAX_STEP_COUNT = 16;
  private static final int MAX_CONFIRMATION_COUNT = 8;

  private final Variant variant;
  private final Duration stepDuration;
  private final Duration confirmationDuration;
  private final Predicate<TrafficPlan> runner;

  /**
   * Creates a search that skips the confirmation if {@code confirmationDuration} is zero.
   *
   * @param runner runs a plan and returns whether its rate was sustained
   */
  public RateSearch(
      Variant variant,
      Duration stepDuration,
      Duration confirmationDuration,
      Predicate<TrafficPlan> runner) {
    this.variant = variant;
    this.stepDuration = stepDuration;
    this.confirmationDuration = confirmationDuration;
    this.runner = runner;
  }

  /** Returns the highest sustained rate, or nothing if every rate that was tried missed a limit. */
  public OptionalDouble findRate(double startRate) {
    double passedRate = 0;
    double missedRate = Double.POSITIVE_INFINITY;
    double rate = startRate;
    for (int step = 0; step < MAX_STEP_COUNT && missedRate > passedRate * PRECISION; step++) {
      if (runStep(rate)) {
        passedRate = rate;
      } else {
        missedRate = rate;
      }
      if (passedRate == 0) {
        rate = missedRate / BRACKET_FACTOR;
      } else {
        rate =
            Double.isInfinite(missedRate)
                ? passedRate * BRACKET_FACTOR
                : Math.sqrt(passedRate * missedRate);
      }
    }
    return passedRate == 0 ? OptionalDouble.empty() : confirmRate(passedRate);
  }

  /** One pause can spoil a short step and would cap the search, so a miss must repeat. */
  private boolean runStep(double rate) {
    TrafficPlan plan = new TrafficPlan(variant, Purpose.STEP, rate, stepDuration);
    return IntStream.range(0, STEP_ATTEMPT_COUNT).anyMatch(_ -> runner.test(plan));
  }

  private OptionalDouble confirmRate(double stepRate) {
    double rate = stepRate;
    for (int attempt = 0; attempt < MAX_CONFIRMATION_COUNT; attempt++) {
      if (confirmationDuration.isZero()
          || runner.test(
              new TrafficPlan(variant, Purpose.CONFIRMATION, rate, confirmationDuration))) {
        return OptionalDouble.of(rate);
      }
      rate *= CONFIRMATION_BACKOFF;
    }
    return OptionalDouble.empty();
  }
}
