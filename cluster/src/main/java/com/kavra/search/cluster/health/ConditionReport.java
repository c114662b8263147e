package com.kavra.search.cluster.health;

import com.kavra.search.transport.MessageType;

/**
 * What a node tells a peer that suspects itself of being slow.
 *
 * @param cpuLoss the share of its cores' time that the node needed and did not get
 * @param syncTime the time of a small write with a sync
 */
record ConditionReport(NodeCondition condition, Range cpuLoss, Range syncTime) {

  /** Needs feature version 4. */
  static final MessageType<Boolean, ConditionReport> REQUEST =
      MessageType.ofRecords("health.condition", Boolean.class, ConditionReport.class);

  /** The lowest and highest of the last few samples, as multiples of their limit. */
  record Range(double lowest, double highest) {}

  /** Returns the multiple of its limit that every recent sample of some resource has reached. */
  double computeSlowness() {
    return Math.max(cpuLoss.lowest(), syncTime.lowest());
  }
}
