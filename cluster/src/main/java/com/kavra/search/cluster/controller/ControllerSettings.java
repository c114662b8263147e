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
 *     a group's data is at most this large
 */
public record ControllerSettings(
    Duration repairDelay,
    Duration rebalanceDelay,
    int maxMovesPerNode,
    int maxMovesPerHost,
    long maxGroupBytes) {
  public static final ControllerSettings DEFAULT =
      new ControllerSettings(Duration.ofSeconds(60), Duration.ofSeconds(5), 2, 8, 4L << 30);

  /** Columns and caches take heap in proportion to the data. */
  private static final int MAX_DATA_BYTES_PER_HEAP_BYTE = 3;

  /** Returns the defaults, with groups as large as a node of this size keeps in its page cache. */
  public static ControllerSettings createForMemory(long memoryBytes, long heapBytes) {
    long cachedBytes = Math.min(memoryBytes - heapBytes, MAX_DATA_BYTES_PER_HEAP_BYTE * heapBytes);
    return new ControllerSettings(
        DEFAULT.repairDelay,
        DEFAULT.rebalanceDelay,
        DEFAULT.maxMovesPerNode,
        DEFAULT.maxMovesPerHost,
        Math.max(DEFAULT.maxGroupBytes, cachedBytes));
  }

  public ControllerSettings withDelays(Duration newRepairDelay, Duration newRebalanceDelay) {
    return new ControllerSettings(
        newRepairDelay, newRebalanceDelay, maxMovesPerNode, maxMovesPerHost, maxGroupBytes);
  }
}
