package com.kavra.search.benchmark.isolation;

import java.util.List;

/** What an isolation scenario measured. */
public record ScenarioResult(ScenarioKind kind, List<Criterion> criteria) {
  public boolean isPassed() {
    return criteria.stream().allMatch(Criterion::isMet);
  }
}
