package com.kavra.search.benchmark.load;

import java.time.Duration;
import java.util.OptionalDouble;

/**
 * One run at {@code rate}, in the unit of its {@link Variant}.
 *
 * @param updateRate replaces the updates a second of the variant and of the {@link LoadSettings}
 */
public record TrafficPlan(
    Variant variant,
    Purpose purpose,
    double rate,
    Duration duration,
    OptionalDouble updateRate,
    Surge surge) {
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
    this(variant, purpose, rate, duration, OptionalDouble.empty(), Surge.NONE);
  }

  public TrafficPlan withUpdateRate(double updatesPerSecond) {
    return new TrafficPlan(
        variant, purpose, rate, duration, OptionalDouble.of(updatesPerSecond), surge);
  }

  public TrafficPlan withSurge(Surge newSurge) {
    return new TrafficPlan(variant, purpose, rate, duration, updateRate, newSurge);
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
