package com.kavra.search.model.cluster;

/** A node's standing in the cluster, as decided by the controller. */
public enum NodeState {
  /** Eligible to host replicas. */
  ACTIVE,

  /** An operator asked for its replicas to be moved elsewhere. It still serves them meanwhile. */
  DRAINING,

  /** Unreachable past the repair delay, so its replicas are being replaced. It may still return. */
  LOST,

  /**
   * A node with a new disk took over its name or address (I11). If only its name, it may still run
   * behind a network cut.
   */
  SUPERSEDED
}
