package com.kavra.search.cluster.controller;

import java.time.Duration;

/**
 * The policies of a node, for when it is the controller.
 *
 * @param repairDelay how long a node may be unreachable before its replicas are replaced
 * @param rebalanceDelay how long after the last join or drain the planner waits for another
 * @param maxMovesPerNode the batches of partition moves that one node takes part in at a time
 * @param maxMovesPerHost the same for all nodes with one advertised host, which share its cores and
 *     disk
 */
public record ControllerSettings(
    Duration repairDelay, Duration rebalanceDelay, int maxMovesPerNode, int maxMovesPerHost) {
  public static final ControllerSettings DEFAULT =
      new ControllerSettings(Duration.ofSeconds(60), Duration.ofSeconds(5), 2, 8);

  public ControllerSettings withDelays(Duration newRepairDelay, Duration newRebalanceDelay) {
    return new ControllerSettings(
        newRepairDelay, newRebalanceDelay, maxMovesPerNode, maxMovesPerHost);
  }
}
