package com.kavra.search.model.cluster;

import com.kavra.search.model.IndexId;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import org.jspecify.annotations.Nullable;

/**
 * A partition move that the controller has started and that has not finished.
 *
 * @param id also the move's ownership epoch: it exceeds the id of every earlier move
 * @param failure what blocks the move, recorded for the next controller; null if nothing does
 */
public record MoveInfo(
    long id,
    IndexId indexId,
    PartitionId partition,
    ShardId source,
    ShardId target,
    long startEpochMillis,
    boolean abortRequested,
    @Nullable String failure) {

  /** Creates a move without a failure. */
  public MoveInfo(
      long id,
      IndexId indexId,
      PartitionId partition,
      ShardId source,
      ShardId target,
      long startEpochMillis,
      boolean abortRequested) {
    this(id, indexId, partition, source, target, startEpochMillis, abortRequested, null);
  }

  public boolean involvesShard(ShardId shardId) {
    return source.equals(shardId) || target.equals(shardId);
  }

  public MoveInfo withAbortRequested() {
    return new MoveInfo(id, indexId, partition, source, target, startEpochMillis, true, failure);
  }

  public MoveInfo withFailure(@Nullable String newFailure) {
    return new MoveInfo(
        id, indexId, partition, source, target, startEpochMillis, abortRequested, newFailure);
  }
}
