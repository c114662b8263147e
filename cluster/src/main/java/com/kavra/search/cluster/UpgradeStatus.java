package com.kavra.search.cluster;

import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.NodeInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * How far an upgrade to this node's release has got.
 *
 * @param releases those of the members that answered
 */
public record UpgradeStatus(ClusterMap map, Map<NodeId, NodeRelease> releases) {
  /** Describes each member that is down or runs an earlier release. */
  public List<String> listBlockingNodes() {
    List<String> descriptions = new ArrayList<>();
    for (NodeInfo node : map.getMembers()) {
      NodeRelease release = releases.get(node.id());
      if (release == null) {
        descriptions.add("node [%s] does not answer".formatted(node.name()));
      } else if (!release.supportsVersion(FeatureVersion.LATEST)) {
        descriptions.add("node [%s] runs release %s".formatted(node.name(), release.name()));
      }
    }
    return descriptions;
  }

  /** Returns the version of the oldest release that can still replace a node. */
  public FeatureVersion getMinReleaseVersion() {
    return map.getRequiredFeatureVersion().isAtLeast(FeatureVersion.MIN_ROLLING)
        ? map.getRequiredFeatureVersion()
        : FeatureVersion.LATEST;
  }

  /** Returns whether a finalization has been accepted, after which no node can be rolled back. */
  public boolean hasFinalizationStarted() {
    return map.getRequiredFeatureVersion() == FeatureVersion.LATEST;
  }
}
