package com.kavra.search.cluster.planner;

import com.kavra.search.model.cluster.LayoutChoice;

/**
 * The numbers of groups that an index can form on the current nodes.
 *
 * @param copyCount the copies that the index asks for, at most {@code nodeCount}
 * @param minShardCount the shards that its settings and size require
 * @param maxShardCount the shards that its partitions can fill
 * @param allowsSearchReplicas whether a node that is left over may hold a further copy
 */
record GroupLimits(
    int nodeCount,
    int copyCount,
    int minShardCount,
    int maxShardCount,
    boolean allowsSearchReplicas) {
  /** A ring adds three or four shards, which is not worth less than this share of the capacity. */
  private static final double MIN_RING_GAIN = 0.05;

  int getMaxGroupCount() {
    return Math.min(nodeCount / copyCount, maxShardCount);
  }

  /** Returns the copies of the smallest group of {@code choice}. */
  int getCopyCount(LayoutChoice choice) {
    return choice.addsSearchReplicas() ? choice.nodeCount() / choice.groupCount() : copyCount;
  }

  /** Returns the layout with {@code groupCount} groups, or with as many as the limits allow. */
  LayoutChoice createGroups(int groupCount, String reason) {
    return groupCount > getMaxGroupCount()
        ? spreadOverAllNodes(reason)
        : new LayoutChoice(groupCount, nodeCount, nodeCount > groupCount * copyCount, reason);
  }

  /** Returns {@code current} for these nodes. */
  LayoutChoice keepGroups(LayoutChoice current) {
    if (current.addsSearchReplicas() && current.groupCount() <= getMaxGroupCount()) {
      return createGroups(current.groupCount(), current.reason());
    }
    return current.nodeCount() == nodeCount
        ? spreadOverAllNodes(current.reason())
        : spreadPartitions("the nodes were too few for further copies");
  }

  /** Returns the layout with the most groups, and with a ring unless that adds little capacity. */
  LayoutChoice spreadPartitions(String reason) {
    int leftOverCount = nodeCount - getMaxGroupCount() * copyCount;
    return allowsSearchReplicas
            && leftOverCount < MIN_RING_GAIN * nodeCount
            && minShardCount <= getMaxGroupCount()
        ? createGroups(getMaxGroupCount(), reason)
        : spreadOverAllNodes(reason);
  }

  /** A ring counts as two groups. */
  private LayoutChoice spreadOverAllNodes(String reason) {
    return new LayoutChoice(
        Math.min(Math.ceilDiv(nodeCount, copyCount), maxShardCount),
        nodeCount,
        /* addsSearchReplicas= */ false,
        reason);
  }
}
