package com.kavra.search.benchmark.load;

import java.time.Duration;

/** One run at a fixed {@code rate}, in the unit of its {@link Variant}. */
public record TrafficPlan(Variant variant, Purpose purpose, double rate, Duration duration) {
  /** Why a run is made. */
  public enum Purpose {
    WARM_UP,
    /** A short run of the rate search. It stops as soon as it has missed a limit. */
    STEP,
    /** The full-length run that ends the rate search. It stops early as a step does. */
    CONFIRMATION,
    FIXED_RATE
  }

  double getSearchRate() {
    return variant.hasSearches() ? rate : 0;
  }

  double getUpdateRate(LoadSettings settings) {
    double updateRate = variant.getUpdateRate(rate);
    return variant.hasSearches() && updateRate > 0 && settings.updateRate().isPresent()
        ? settings.updateRate().getAsInt()
        : updateRate;
  }
}
