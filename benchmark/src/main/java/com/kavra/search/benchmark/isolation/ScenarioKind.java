package com.kavra.search.benchmark.isolation;

import com.kavra.search.benchmark.load.RequestClass;
import com.kavra.search.benchmark.load.Variant;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;

/** The isolation scenarios. docs/internals/scheduling.md describes their phases and limits. */
public enum ScenarioKind {
  EXPENSIVE_SEARCHES(Variant.MAIN),
  BACKLOG_DRAIN(Variant.MAIN),
  BACKLOG_RESTART(Variant.MAIN),
  OVERLOAD(Variant.MAIN),
  SEARCH_OVERLOAD(Variant.SEARCHES_ALONE),
  WRITE_OVERLOAD(Variant.UPDATES_ALONE);

  private final Variant peakVariant;

  ScenarioKind(Variant peakVariant) {
    this.peakVariant = peakVariant;
  }

  /** Returns the traffic whose highest sustained rate is the scenario's peak rate. */
  public Variant getPeakVariant() {
    return peakVariant;
  }

  /** Returns the default latency window, which is the resolution of a recovery time. */
  public Duration getWindow() {
    return peakVariant == Variant.MAIN && this != OVERLOAD
        ? Duration.ofSeconds(5)
        : OverloadScenario.WINDOW;
  }

  /** Runs the scenario. If a step fails, the result has the criteria so far and a missed one. */
  public ScenarioResult runScenario(ScenarioContext context) {
    List<Criterion> criteria = new ArrayList<>();
    try {
      switch (this) {
        case EXPENSIVE_SEARCHES -> new ExpensiveSearchScenario(context, criteria).runPhases();
        case BACKLOG_DRAIN -> new BacklogScenario(context, criteria).runDrainPhases();
        case BACKLOG_RESTART -> new BacklogScenario(context, criteria).runRestartPhases();
        case OVERLOAD, SEARCH_OVERLOAD ->
            new OverloadScenario(context, criteria, peakVariant, RequestClass.SIMPLE_SEARCH)
                .runPhases();
        case WRITE_OVERLOAD ->
            new OverloadScenario(context, criteria, peakVariant, RequestClass.WRITE).runPhases();
      }
    } catch (IllegalStateException | UncheckedIOException | CompletionException e) {
      criteria.add(Criterion.requireAtMost("stopped", String.valueOf(e.getMessage()), 1, 0));
    }
    return new ScenarioResult(this, List.copyOf(criteria));
  }
}
