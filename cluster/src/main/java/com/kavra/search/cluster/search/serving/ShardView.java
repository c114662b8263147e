package com.kavra.search.cluster.search.serving;

import com.kavra.search.cluster.search.protocol.PartitionSet;
import com.kavra.search.cluster.shard.state.ShardSnapshot;
import com.kavra.search.engine.search.SearchScope;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import java.util.function.Predicate;

/**
 * The partitions that a read covers in one snapshot.
 *
 * @param wholeShard whether the snapshot holds no document outside {@code partitions}
 * @param snapshotOrdinal distinct among the views of one point in time; 0 in any other read
 */
public record ShardView(
    ShardId shardId,
    ShardSnapshot snapshot,
    PartitionSet partitions,
    boolean wholeShard,
    int snapshotOrdinal) {

  /** Returns the filter that the engine must apply to the snapshot's documents. */
  public Predicate<PartitionId> getPartitionFilter() {
    return wholeShard ? SearchScope.ALL_PARTITIONS : partitions.getFilter();
  }
}
