package com.kavra.search.cluster.planner;

/**
 * What the layout of an index depends on, besides the map and its own size.
 *
 * @param clusterBytes the size of one copy of all indices
 * @param maxGroupBytes the size above which a group of nodes with further copies is split, or 0 if
 *     no copy is added unasked
 */
public record LayoutContext(long clusterBytes, long maxGroupBytes) {
  /** For an index that holds no data yet. The first run of the planner corrects its voters. */
  static final LayoutContext NEW_INDEX = new LayoutContext(0, 0);
}
