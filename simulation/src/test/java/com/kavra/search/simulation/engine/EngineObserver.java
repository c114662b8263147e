package com.kavra.search.simulation.engine;

import com.kavra.search.engine.DocumentState;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;

/** Sees what the engines of one node do. */
public interface EngineObserver {
  /** A client write has replaced {@code previous}, which is null for an unknown id. */
  void onWrite(ShardId shard, PartitionId partition, DocumentState previous, DocumentState current);
}
