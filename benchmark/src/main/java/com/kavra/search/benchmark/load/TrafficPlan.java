package com.kavra.search.benchmark.load;

import java.time.Duration;
import java.util.OptionalDouble;

/**
 * One run at {@code rate}, in the unit of its {@link Variant}.
 *
 * @param updateRate replaces the updates a second of the variant and of the {@link LoadSettings}
 * @param ramp the time in which every rate rises linearly to its full value
 */
public record TrafficPlan(
    Variant variant,
    Purpose purpose,
    double rate,
    Duration duration,
    OptionalDouble updateRate,
    Surge surge,
    Duration ramp) {

  private static final double FIRST_RAMP_FACTOR = 0.02;

  /** Why a run is made. */
  public enum Purpose {
    WARM_UP,
    /** A short run of the rate search. It stops as soon as it has missed a limit. */
    STEP,
    /** The full-length run that ends the rate search. It stops early as a step does. */
    CONFIRMATION,
    FIXED_RATE
  }

  /** An interval of a run in which every rate is multiplied by {@code factor}. */
  public record Surge(Duration start, Duration end, double factor) {
    static final Surge NONE = new Surge(Duration.ZERO, Duration.ZERO, 1);

    double getFactorAt(double offsetNanos) {
      return offsetNanos >= start.toNanos() && offsetNanos < end.toNanos() ? factor : 1;
    }
  }

  /** Creates a plan with a constant rate. */
  public TrafficPlan(Variant variant, Purpose purpose, double rate, Duration duration) {
    this(variant, purpose, rate, duration, OptionalDouble.empty(), Surge.NONE, Duration.ZERO);
  }

  public TrafficPlan withUpdateRate(double updatesPerSecond) {
    return new TrafficPlan(
        variant, purpose, rate, duration, OptionalDouble.of(updatesPerSecond), surge, ramp);
  }

  public TrafficPlan withSurge(Surge newSurge) {
    return new TrafficPlan(variant, purpose, rate, duration, updateRate, newSurge, ramp);
  }

  public TrafficPlan withRamp(Duration newRamp) {
    return new TrafficPlan(variant, purpose, rate, duration, updateRate, surge, newRamp);
  }

  /** Returns the factor of every rate at {@code offsetNanos} from the run's start. */
  double getRateFactorAt(double offsetNanos) {
    double rampFactor =
        ramp.isZero() ? 1 : Math.clamp(offsetNanos / ramp.toNanos(), FIRST_RAMP_FACTOR, 1);
    return rampFactor * surge.getFactorAt(offsetNanos);
  }

  double getSearchRate() {
    return variant.hasSearches() ? rate : 0;
  }

  double getUpdateRate(LoadSettings settings) {
    double variantRate = variant.getUpdateRate(rate);
    return updateRate.orElse(
        variant.hasSearches() && variantRate > 0 && settings.updateRate().isPresent()
            ? settings.updateRate().getAsInt()
            : variantRate);
  }
}
