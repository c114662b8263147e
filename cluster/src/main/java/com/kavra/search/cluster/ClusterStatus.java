package com.kavra.search.cluster;

import com.kavra.search.cluster.shard.ownership.MoveStatus;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ClusterMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the controller knows beyond the cluster map. Sizes are up to a few seconds old.
 *
 * @param mapVersion the version of the map that this status describes
 * @param rebalancing whether the planner has work that is running or waiting to start
 */
public record ClusterStatus(
    long mapVersion,
    NodeId controller,
    Health health,
    boolean rebalancing,
    List<ShardStatus> shards,
    List<GenerationStatus> generations,
    List<MoveProgress> moves) {

  /**
   * The state of one shard.
   *
   * @param activeReplicas the voters and search replicas that are reachable and up to date
   * @param expectedReplicaCount the copies that the index's settings ask for
   * @param sizeBytes the size of one replica's partitions
   * @param isReported whether {@code documentCount} and {@code sizeBytes} come from a majority of
   *     the voters
   * @param mayBeMoving whether they may include a partition that another shard reports too, or omit
   *     one
   */
  public record ShardStatus(
      ShardId id,
      IndexId indexId,
      Health health,
      @Nullable NodeId leader,
      List<NodeId> activeReplicas,
      int expectedReplicaCount,
      long documentCount,
      long sizeBytes,
      boolean isReported,
      boolean mayBeMoving) {}

  /** The size of one generation. A partition that is moving may count twice or not at all. */
  public record GenerationStatus(IndexId indexId, int number, long documentCount, long sizeBytes) {}

  /** The last known progress of one of {@link ClusterMap#getMoves}. */
  public record MoveProgress(long moveId, MoveStatus status) {}

  public List<ShardStatus> getShards(IndexId indexId) {
    return shards.stream().filter(shard -> shard.indexId().equals(indexId)).toList();
  }

  /** Returns the worst health among the shards of an index. */
  public Health getIndexHealth(IndexId indexId) {
    return getShards(indexId).stream()
        .map(ShardStatus::health)
        .reduce(Health.GREEN, Health::getWorse);
  }
}
