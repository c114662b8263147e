package com.kavra.search.benchmark.scaling;

import java.util.List;

/** What happened in a grow-and-shrink scenario. It passed if {@code missedLimits} is empty. */
public record ScalingResult(
    List<Event> events, List<ClusterTimeline.Sample> samples, List<String> missedLimits) {
  /** A step of the scenario, at a time since its start. */
  public record Event(double seconds, String description) {}
}
