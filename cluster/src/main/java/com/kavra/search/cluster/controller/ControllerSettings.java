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
 * @param maxGroupBytes nodes that join receive further copies, and no partitions, while one copy of
 *     a group's data is at most this large. Four times the nodes then served about three times the
 *     searches (journal/search-replicas.md). It is 0, which is off, because copies multiply the
 *     disk use and add no space for data. Turn it on, at the size of a node's page cache, if nodes
 *     are added for searches.
 */
public record ControllerSettings(
    Duration repairDelay,
    Duration rebalanceDelay,
    int maxMovesPerNode,
    int maxMovesPerHost,
    long maxGroupBytes) {
  public static final ControllerSettings DEFAULT =
      new ControllerSettings(Duration.ofSeconds(60), Duration.ofSeconds(5), 2, 8, 0);

  public ControllerSettings withDelays(Duration newRepairDelay, Duration newRebalanceDelay) {
    return new ControllerSettings(
        newRepairDelay, newRebalanceDelay, maxMovesPerNode, maxMovesPerHost, maxGroupBytes);
  }
}
