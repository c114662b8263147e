package com.kavra.search.model.cluster;

import com.kavra.search.model.NodeId;
import java.net.InetSocketAddress;

/**
 * One member of the cluster.
 *
 * @param host the address that other nodes and clients connect to
 * @param reachable whether the controller has recently heard from the node; only a hint
 */
public record NodeInfo(
    NodeId id,
    String name,
    String zone,
    String host,
    int httpPort,
    int transportPort,
    NodeState state,
    boolean reachable) {

  public NodeInfo withState(NodeState newState, boolean newReachable) {
    return new NodeInfo(id, name, zone, host, httpPort, transportPort, newState, newReachable);
  }

  /** Returns the unresolved address of the node's transport. */
  public InetSocketAddress getTransportAddress() {
    return InetSocketAddress.createUnresolved(host, transportPort);
  }

  /** Returns whether other nodes would reach this node and {@code other} at the same socket. */
  public boolean hasSameAddress(NodeInfo other) {
    return host.equals(other.host) && transportPort == other.transportPort;
  }
}
