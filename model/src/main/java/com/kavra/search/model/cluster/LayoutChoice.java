package com.kavra.search.model.cluster;

/**
 * How the planner has divided the nodes between the shards and the copies of one index.
 *
 * @param groupCount the sets of nodes between which the partitions are divided
 * @param nodeCount the nodes for which the choice was made
 * @param addsSearchReplicas whether every node beyond the configured copies of each group holds a
 *     search replica. Otherwise the other nodes are spares, or form a ring with the last group.
 * @param reason a sentence for operators
 */
public record LayoutChoice(
    int groupCount, int nodeCount, boolean addsSearchReplicas, String reason) {
  /** Returns whether both choices give the same layout on the same nodes. */
  public boolean isEquivalentTo(LayoutChoice other) {
    return addsSearchReplicas == other.addsSearchReplicas
        && (!addsSearchReplicas || groupCount == other.groupCount);
  }
}
