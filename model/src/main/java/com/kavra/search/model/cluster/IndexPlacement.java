package com.kavra.search.model.cluster;

/**
 * What the planner remembers about one index.
 *
 * @param layoutFingerprint a hash of the nodes and settings for which the shards were last planned
 * @param manual whether an operator has moved a partition since then, which suspends balancing
 */
public record IndexPlacement(long layoutFingerprint, boolean manual) {
  /** The placement of an index whose shards have not been planned. */
  public static final IndexPlacement UNPLANNED = new IndexPlacement(0, false);
}
