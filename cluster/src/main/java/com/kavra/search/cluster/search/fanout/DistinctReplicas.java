package com.kavra.search.cluster.search.fanout;

import com.google.common.collect.Sets;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.ShardInfo;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Makes successive reads of one index use different replicas of each partition. The sole voter of a
 * shard may answer all of them. One instance serves one read, in its {@link ReadScope}.
 */
public final class DistinctReplicas {
  private record Copy(ShardId shardId, PartitionId partition, NodeId nodeId) {}

  private final Set<Copy> earlierCopies;
  private volatile Set<Copy> answeringCopies = Set.of();

  /** Creates the instance for the first read, which may use any replica. */
  public DistinctReplicas() {
    this(Set.of());
  }

  private DistinctReplicas(Set<Copy> earlierCopies) {
    this.earlierCopies = earlierCopies;
  }

  /** Returns the instance for the next read. Call it once this one's read has succeeded. */
  public DistinctReplicas createNext() {
    return new DistinctReplicas(Sets.union(earlierCopies, answeringCopies).immutableCopy());
  }

  /** Returns {@code plan} without the replicas that have answered an earlier read. */
  public ReadPlan restrictPlan(ReadPlan plan) {
    return plan.selectRoutes(
        plan.routes().stream()
            .map(
                route ->
                    new ReadPlan.Route(
                        route.target(),
                        route.replicas().stream()
                            .filter(
                                node -> listCopies(route, node).noneMatch(earlierCopies::contains))
                            .toList()))
            .toList());
  }

  /**
   * Records the replicas of {@code replies}. Throws a 503 if one has answered an earlier read,
   * since a read uses every replica once it is redirected, or once those of its plan have failed.
   */
  public void recordReplies(List<? extends NodeReply<?>> replies, ClusterMap map) {
    Set<Copy> copies = new HashSet<>();
    for (NodeReply<?> reply : replies) {
      NodeId nodeId = reply.request().getNodeId();
      for (ReadPlan.Route route : reply.routes()) {
        ShardInfo shard = map.findShard(route.target().shardId());
        if (listCopies(route, nodeId).anyMatch(earlierCopies::contains)) {
          throw ErrorType.UNAVAILABLE.createException(
              "no other replica of shard %s is available to confirm a read of node [%s]",
              route.target().shardId(), map.getNodeName(nodeId));
        }
        if (shard == null || !shard.getVoters().equals(List.of(nodeId))) {
          listCopies(route, nodeId).forEach(copies::add);
        }
      }
    }
    answeringCopies = copies;
  }

  private static Stream<Copy> listCopies(ReadPlan.Route route, NodeId nodeId) {
    return route.target().partitions().toList().stream()
        .map(partition -> new Copy(route.target().shardId(), partition, nodeId));
  }
}
