package com.kavra.search.cluster.membership;

import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.NodeInfo;
import com.kavra.search.model.cluster.NodeState;

/**
 * The configured attributes of a node: all of {@link NodeInfo} that does not come from its disk.
 */
public record NodeDescription(
    String name, String zone, String host, int httpPort, int transportPort) {
  /** Returns the map's entry for this node when it has just joined. */
  public NodeInfo toNodeInfo(NodeId nodeId) {
    return new NodeInfo(nodeId, name, zone, host, httpPort, transportPort, NodeState.ACTIVE, true);
  }
}
