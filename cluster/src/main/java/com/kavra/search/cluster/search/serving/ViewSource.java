package com.kavra.search.cluster.search.serving;

import com.kavra.search.cluster.search.protocol.ShardTarget;
import com.kavra.search.model.search.PointInTimeReference;
import java.util.List;

/** Supplies the snapshots that this node keeps for points in time. Thread-safe. */
public interface ViewSource {
  /**
   * Returns the view of each of {@code targets}, whose snapshots the caller releases, and renews
   * the point in time. Throws a 404 if it does not exist.
   */
  List<ShardView> acquireViews(PointInTimeReference reference, List<ShardTarget> targets);
}
