package com.kavra.search.model.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * What the planner remembers about one index.
 *
 * @param layoutFingerprint a hash of the nodes and settings for which the shards were last planned
 * @param manual whether an operator has moved a partition since then, which suspends balancing
 * @param choice null if the shards were last planned before feature version 4
 */
public record IndexPlacement(
    long layoutFingerprint,
    boolean manual,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable LayoutChoice choice) {
  /** The placement of an index whose shards have not been planned. */
  public static final IndexPlacement UNPLANNED = new IndexPlacement(0, false, null);

  public IndexPlacement asManual() {
    return new IndexPlacement(layoutFingerprint, true, choice);
  }
}
