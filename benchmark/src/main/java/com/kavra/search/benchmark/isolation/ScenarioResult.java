package com.kavra.search.benchmark.isolation;

import java.util.List;

/** What a scenario measured. Only a stress scenario has {@code windows}. */
public record ScenarioResult(
    ScenarioKind kind, List<Criterion> criteria, List<WindowVerdict> windows) {
  public boolean isPassed() {
    return criteria.stream().allMatch(Criterion::isMet);
  }
}
