package com.kavra.search.cluster.health;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.transport.MessageType;
import org.jspecify.annotations.Nullable;

/**
 * What a node tells a peer that suspects itself of being slow.
 *
 * @param cpuLoss the share of its cores' time that the node needed and did not get
 * @param syncTime the time of a small write with a sync
 * @param requestedCpuLoss the share of the CPU time that the node asked for and did not get; null
 *     in a message below feature version 6
 */
record ConditionReport(
    NodeCondition condition,
    Range cpuLoss,
    Range syncTime,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Range requestedCpuLoss) {

  static final MessageType<Boolean, ConditionReport> REQUEST =
      MessageType.ofRecords("health.condition", Boolean.class, ConditionReport.class);

  /** The lowest and highest of the last few samples, as multiples of their limit. */
  record Range(double lowest, double highest) {}

  /** Returns {@link #requestedCpuLoss}, or without it the lower bound {@link #cpuLoss}. */
  Range getRequestedCpuLoss() {
    return requireNonNullElse(requestedCpuLoss, cpuLoss);
  }

  ConditionReport toFeatureVersion(FeatureVersion version) {
    return version.isAtLeast(FeatureVersion.V6)
        ? this
        : new ConditionReport(condition, cpuLoss, syncTime, /* requestedCpuLoss= */ null);
  }

  /** Returns the multiple of its limit that every recent sample of some resource has reached. */
  double computeSlowness() {
    return Math.max(cpuLoss.lowest(), syncTime.lowest());
  }
}
