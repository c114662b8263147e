package com.kavra.search.cluster.controller;

import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.GroupMembership;
import java.util.List;

/**
 * Tells a group that has lost its majority from one that is only out of the controller's reach.
 *
 * <p>Reads and writes need no controller (I1), so nodes that it cannot reach may be serving each
 * other, however long they have been silent and even if another node has taken their name and
 * address: a host name can move to another machine. Only an operator can declare a node gone, by a
 * recovery.
 */
final class Majorities {
  private Majorities() {}

  /** Returns whether {@code group} can never again acknowledge a write or pass a read barrier. */
  static boolean isPermanentlyLost(ClusterMap map, GroupMembership group) {
    return !canFormMajority(map, group.voters()) && !canFormMajority(map, group.nextVoters());
  }

  private static boolean canFormMajority(ClusterMap map, List<NodeId> voters) {
    return voters.stream().filter(voter -> !map.getExpelledNodes().contains(voter)).count()
        > voters.size() / 2;
  }
}
