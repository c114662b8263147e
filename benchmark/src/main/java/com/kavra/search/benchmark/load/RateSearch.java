package com.kavra.search.benchmark.load;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.kavra.search.benchmark.load.TrafficPlan.Purpose;
import java.time.Duration;
import java.util.OptionalDouble;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Finds the highest rate that a cluster sustains. Short steps bracket and bisect it. A full-length
 * run then confirms the best step, at a lower rate after each miss. An instance makes one search.
 */
public final class RateSearch {
  private static final double BRACKET_FACTOR = 1.6;
  private static final double PRECISION = 1.07;
  private static final double CONFIRMATION_BACKOFF = 0.9;
  private static final int STEP_ATTEMPT_COUNT = 2;
  private static final int MAX_STEP_COUNT = 16;
  private static final int MAX_CONFIRMATION_COUNT = 8;

  /**
   * How long the search and its runs take.
   *
   * @param step zero to confirm the start rate without steps
   * @param confirmation zero to accept the best step
   * @param limit no run starts that would end later; steps leave time for one confirmation
   */
  public record Durations(Duration step, Duration confirmation, Duration limit) {}

  private final Variant variant;
  private final Durations durations;
  private final Stopwatch stopwatch;
  private final Predicate<TrafficPlan> runner;

  /**
   * Starts the clock of the time limit.
   *
   * @param runner runs a plan and returns whether its rate was sustained
   */
  public RateSearch(
      Variant variant, Durations durations, Ticker ticker, Predicate<TrafficPlan> runner) {
    this.variant = variant;
    this.durations = durations;
    this.stopwatch = Stopwatch.createStarted(ticker);
    this.runner = runner;
  }

  /** Returns the highest sustained rate, or nothing if every rate that was tried missed a limit. */
  public OptionalDouble findRate(double startRate) {
    double stepRate = durations.step().isZero() ? startRate : findStepRate(startRate);
    if (stepRate == 0) {
      return OptionalDouble.empty();
    }
    return durations.confirmation().isZero() ? OptionalDouble.of(stepRate) : confirmRate(stepRate);
  }

  /** Returns the highest rate that held for a step, or 0. */
  private double findStepRate(double startRate) {
    double passedRate = 0;
    double missedRate = Double.POSITIVE_INFINITY;
    double rate = startRate;
    Duration requiredTime =
        durations.step().multipliedBy(STEP_ATTEMPT_COUNT + 1).plus(durations.confirmation());
    for (int step = 0;
        step < MAX_STEP_COUNT && missedRate > passedRate * PRECISION && hasTimeFor(requiredTime);
        step++) {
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
    return passedRate;
  }

  /** One pause can spoil a short step and would cap the search, so a miss must repeat. */
  private boolean runStep(double rate) {
    TrafficPlan plan = new TrafficPlan(variant, Purpose.STEP, rate, durations.step());
    return IntStream.range(0, STEP_ATTEMPT_COUNT).anyMatch(_ -> runner.test(plan));
  }

  private OptionalDouble confirmRate(double stepRate) {
    Duration duration = durations.confirmation();
    double rate = stepRate;
    for (int attempt = 0; attempt < MAX_CONFIRMATION_COUNT && hasTimeFor(duration); attempt++) {
      if (runner.test(new TrafficPlan(variant, Purpose.CONFIRMATION, rate, duration))) {
        return OptionalDouble.of(rate);
      }
      rate *= CONFIRMATION_BACKOFF;
    }
    return OptionalDouble.empty();
  }

  private boolean hasTimeFor(Duration duration) {
    return stopwatch.elapsed().plus(duration).compareTo(durations.limit()) <= 0;
  }
}
