package com.kavra.search.model.cluster;

import com.kavra.search.model.IndexId;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;

/**
 * A partition move that the controller has started and that has not finished.
 *
 * @param id also the move's ownership epoch: it exceeds the id of every earlier move
 */
public record MoveInfo(
    long id,
    IndexId indexId,
    PartitionId partition,
    ShardId source,
    ShardId target,
    long startEpochMillis,
    boolean abortRequested) {

  public boolean involvesShard(ShardId shardId) {
    return source.equals(shardId) || target.equals(shardId);
  }

  public MoveInfo withAbortRequested() {
    return new MoveInfo(id, indexId, partition, source, target, startEpochMillis, true);
  }
}
