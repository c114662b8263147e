package com.kavra.search.cluster.membership;

import com.kavra.search.model.NodeId;
import com.kavra.search.model.ShardId;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the controller needs to know about one shard replica.
 *
 * @param leader the leader that the replica follows, or itself once it accepts writes
 * @param serving whether the replica runs and has caught up since it was opened
 * @param degraded whether its disk or writer thread makes no progress, or its node is warming up
 * @param documentCount as of {@code appliedIndex} or later, unlike {@code generations}, which lag
 * @param generations the sizes of its partitions, summed by generation to keep reports small
 */
public record ReplicaReport(
    ShardId shardId,
    long term,
    @Nullable NodeId leader,
    boolean serving,
    boolean degraded,
    long appliedIndex,
    long documentCount,
    List<GenerationLoad> generations) {

  /**
   * The partitions of one generation on one shard.
   *
   * @param retirableSlots those that are sealed and hold no document or tombstone. That is
   *     permanent, so reports of different ages can be combined; counts could not, since a
   *     partition may move.
   */
  public record GenerationLoad(
      int generation,
      int partitionCount,
      List<Integer> retirableSlots,
      long documentCount,
      long sizeBytes,
      long maxPartitionDocuments,
      long maxPartitionBytes) {
    /** Returns the load of these partitions and those of {@code other} together. */
    public GenerationLoad add(GenerationLoad other) {
      return new GenerationLoad(
          generation,
          partitionCount + other.partitionCount,
          Stream.concat(retirableSlots.stream(), other.retirableSlots.stream()).toList(),
          documentCount + other.documentCount,
          sizeBytes + other.sizeBytes,
          Math.max(maxPartitionDocuments, other.maxPartitionDocuments),
          Math.max(maxPartitionBytes, other.maxPartitionBytes));
    }
  }
}
