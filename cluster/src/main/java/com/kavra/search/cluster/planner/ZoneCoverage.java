package com.kavra.search.cluster.planner;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.NodeInfo;
import com.kavra.search.model.cluster.NodeState;
import java.util.List;

/** How the voters of a group are spread over zones. Lost and superseded nodes cover none. */
record ZoneCoverage(int voterCount, int zoneCount, boolean survivesZoneLoss) {
  static ZoneCoverage compute(ClusterMap map, List<NodeId> voters) {
    Multiset<String> zones = HashMultiset.create();
    for (NodeId voter : voters) {
      NodeInfo node = map.findNode(voter);
      if (node != null
          && (node.state() == NodeState.ACTIVE || node.state() == NodeState.DRAINING)) {
        zones.add(node.zone());
      }
    }
    int largestZoneSize =
        zones.entrySet().stream().mapToInt(Multiset.Entry::getCount).max().orElse(0);
    return new ZoneCoverage(
        voters.size(),
        zones.elementSet().size(),
        zones.size() - largestZoneSize > voters.size() / 2);
  }

  /**
   * Returns whether this step is worse than both {@code current} and {@code planned}. A group that
   * changes its size passes through an even one, which may not survive the loss of a zone.
   */
  boolean isWorseThan(ZoneCoverage current, ZoneCoverage planned) {
    return zoneCount < Math.min(current.zoneCount, planned.zoneCount)
        || (voterCount == planned.voterCount
            && !survivesZoneLoss
            && current.survivesZoneLoss
            && planned.survivesZoneLoss);
  }
}
