package com.kavra.search.cluster.search.fanout;

import com.kavra.search.cluster.search.protocol.PartitionSet;
import com.kavra.search.cluster.search.protocol.ShardTarget;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.Generation;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.IndexRouting;
import com.kavra.search.model.search.PointInTimeReference;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Where one cluster map places the partitions that a read must cover. Immutable.
 *
 * @param newestGeneration the newest generation among the routes; later ones are found by following
 *     sealed partitions
 * @param pointInTime not null if each route names the one node that has its snapshot
 */
public record ReadPlan(
    IndexMetadata index,
    int newestGeneration,
    List<Route> routes,
    @Nullable PointInTime pointInTime) {
  /** The point in time that a plan reads, and the size of the plan's index in it. */
  public record PointInTime(PointInTimeReference reference, long documentCount) {
    public static final String UNAVAILABLE_MESSAGE =
        "a node that holds a part of the point in time does not respond; retry, or create a new point in time";
  }

  /** Creates a plan that reads the latest state. */
  public ReadPlan(IndexMetadata index, int newestGeneration, List<Route> routes) {
    this(index, newestGeneration, routes, null);
  }

  /** The partitions of one shard, and the nodes that host it. */
  public record Route(ShardTarget target, List<NodeId> replicas) {}

  /** Returns the plan that covers all of {@code index}. */
  public static ReadPlan createForIndex(ClusterMap map, IndexMetadata index) {
    return create(map, index, map.getRouting(index.id()).getPartitionsByShard());
  }

  /** Returns the plan that covers {@code slots}, which must be distinct, in every generation. */
  public static ReadPlan createForSlots(
      ClusterMap map, IndexMetadata index, Collection<Integer> slots) {
    SortedMap<ShardId, List<PartitionId>> partitionsByShard = new TreeMap<>();
    for (Generation generation : map.getRouting(index.id()).getGenerations()) {
      for (int slot : slots) {
        partitionsByShard
            .computeIfAbsent(generation.getShard(slot), _ -> new ArrayList<>())
            .add(new PartitionId(generation.number(), slot));
      }
    }
    return create(map, index, partitionsByShard);
  }

  /** Returns the plan for some of this plan's routes, and the later generations of their slots. */
  public ReadPlan selectRoutes(List<Route> selectedRoutes) {
    return new ReadPlan(index, newestGeneration, selectedRoutes, pointInTime);
  }

  /** Returns the plan that reads again what {@code reply} covered, and no later generation. */
  public ReadPlan selectCoverOf(NodeReply<?> reply) {
    return new ReadPlan(index, Integer.MAX_VALUE, reply.routes(), pointInTime);
  }

  private static ReadPlan create(
      ClusterMap map,
      IndexMetadata index,
      SortedMap<ShardId, List<PartitionId>> partitionsByShard) {
    List<Route> routes = new ArrayList<>();
    partitionsByShard.forEach(
        (shardId, partitions) ->
            routes.add(
                new Route(
                    new ShardTarget(shardId, PartitionSet.copyOf(partitions), ShardTarget.NO_FENCE),
                    map.getShard(shardId).getServingReplicas())));
    IndexRouting routing = map.getRouting(index.id());

    return new ReadPlan(index, routing.getNewestGeneration().number(), List.copyOf(routes));
  }
}
