package com.kavra.search.cluster.planner;

import com.kavra.search.cluster.membership.ColumnMemory;
import com.kavra.search.cluster.shard.ShardService;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.replication.GroupId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The column memory of each node once the copies that the map lists have loaded. A copy counts with
 * the size of its group's largest replica. A node without a report has no limit. Immutable.
 */
public final class ColumnUsage {
  /** Leaves room for growth, so that a copy does not return to a node that it must soon leave. */
  private static final double MAX_SHARE_AFTER_JOIN = 0.9;

  /** The limits of equal nodes differ slightly, because definitions take from them. */
  private static final double EQUAL_SHARE_TOLERANCE = 1.02;

  private final Map<GroupId, Long> bytesByGroup = new HashMap<>();
  private final Map<NodeId, NodeUsage> usagesByNode = new HashMap<>();

  private static final class NodeUsage {
    final ColumnMemory report;
    final Map<GroupId, Long> reportedBytesByGroup = new HashMap<>();
    final Set<GroupId> hostedGroups = new HashSet<>();

    /** The size of the hosted groups. Unlike the report, it never counts a loading copy twice. */
    long hostedBytes;

    /** The part of {@link #hostedBytes} that joining copies have yet to load. */
    long incomingBytes;

    NodeUsage(ColumnMemory report) {
      this.report = report;
      report.replicas().forEach(it -> reportedBytesByGroup.put(it.groupId(), it.byteCount()));
    }

    long getCommittedBytes() {
      return Math.max(hostedBytes, report.usedBytes() + incomingBytes);
    }

    double computeShare(long byteCount) {
      return (double) byteCount / (double) report.limitBytes();
    }
  }

  public ColumnUsage(ClusterMap map, Map<NodeId, ColumnMemory> reportsByNode) {
    reportsByNode.forEach(
        (nodeId, report) -> {
          usagesByNode.put(nodeId, new NodeUsage(report));
          report
              .replicas()
              .forEach(it -> bytesByGroup.merge(it.groupId(), it.byteCount(), Math::max));
        });
    for (ShardInfo shard : map.getShards()) {
      GroupId groupId = ShardService.toGroupId(shard.id());
      long byteCount = getGroupBytes(groupId);
      for (NodeId host : shard.membership().getHosts()) {
        NodeUsage usage = usagesByNode.get(host);
        if (usage != null) {
          long reportedBytes = usage.reportedBytesByGroup.getOrDefault(groupId, 0L);
          usage.hostedGroups.add(groupId);
          usage.hostedBytes += byteCount;
          if (reportedBytes == 0 || !shard.getServingReplicas().contains(host)) {
            usage.incomingBytes += byteCount - reportedBytes;
          }
        }
      }
    }
  }

  long getGroupBytes(GroupId groupId) {
    return bytesByGroup.getOrDefault(groupId, 0L);
  }

  /** Returns the share of its limit that the node uses with {@code addedBytes} more. */
  double computeShare(NodeId nodeId, long addedBytes) {
    NodeUsage usage = usagesByNode.get(nodeId);
    return usage == null ? 0 : usage.computeShare(usage.getCommittedBytes() + addedBytes);
  }

  /**
   * Returns whether a new copy would take the node near its limit, or the node's copies, among them
   * one of the group, exceed it.
   */
  public boolean lacksCapacityFor(NodeId nodeId, GroupId groupId) {
    NodeUsage usage = usagesByNode.get(nodeId);
    if (usage == null || !bytesByGroup.containsKey(groupId)) {
      return false;
    }
    return usage.hostedGroups.contains(groupId)
        ? usage.computeShare(usage.hostedBytes) > 1
        : computeShare(nodeId, computeMissingBytes(usage, groupId)) > MAX_SHARE_AFTER_JOIN;
  }

  /** Returns whether an active node that is no voter of {@code shard} has room for it. */
  public boolean fitsAnotherNode(ClusterMap map, ShardInfo shard) {
    GroupId groupId = ShardService.toGroupId(shard.id());
    return usagesByNode.keySet().stream()
        .anyMatch(
            nodeId ->
                map.findNode(nodeId) != null
                    && VoterPlanner.isActive(map, nodeId)
                    && !shard.getVoters().contains(nodeId)
                    && !lacksCapacityFor(nodeId, groupId));
  }

  /**
   * Returns whether a voter on the node would stop new documents, which forbids even a repair. A
   * node that would hold no more than a full one of {@code voters} is exempt, so that full nodes
   * can be replaced by equal ones.
   */
  boolean wouldReachLimit(NodeId nodeId, GroupId groupId, List<NodeId> voters) {
    NodeUsage usage = usagesByNode.get(nodeId);
    if (usage == null || getGroupBytes(groupId) == 0) {
      return false;
    }
    boolean isHost = usage.hostedGroups.contains(groupId);
    double hostedShare =
        usage.computeShare(usage.hostedBytes + (isHost ? 0 : getGroupBytes(groupId)));
    return (isHost ? hostedShare : computeShare(nodeId, computeMissingBytes(usage, groupId))) >= 1
        && voters.stream()
            .map(usagesByNode::get)
            .noneMatch(
                voter ->
                    voter != null
                        && voter.computeShare(voter.getCommittedBytes()) >= 1
                        && hostedShare
                            <= EQUAL_SHARE_TOLERANCE * voter.computeShare(voter.hostedBytes));
  }

  /** A replica that the map no longer lists is deleted before the node copies it again. */
  private long computeMissingBytes(NodeUsage usage, GroupId groupId) {
    return getGroupBytes(groupId) - usage.reportedBytesByGroup.getOrDefault(groupId, 0L);
  }
}
