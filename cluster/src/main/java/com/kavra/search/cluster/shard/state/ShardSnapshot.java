package com.kavra.search.cluster.shard.state;

import com.kavra.search.cluster.shard.ownership.PartitionTable;
import com.kavra.search.cluster.shard.protocol.EmptiedShard;
import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.model.mapping.IndexSchema;
import java.util.List;

/**
 * One replica's documents, schema and partition ownership at one log index (I5). Immutable and
 * thread-safe. Whoever acquires a snapshot calls {@link #release} once.
 *
 * @param servingState if suspended, the shard must answer no read
 * @param emptiedShards those whose progress this shard reports
 * @param engine also holds hidden and fenced partitions, so a reader always filters by {@code
 *     partitions}
 */
public record ShardSnapshot(
    long appliedIndex,
    IndexSchema schema,
    ServingState servingState,
    PartitionTable partitions,
    List<EmptiedShard> emptiedShards,
    EngineSnapshot engine) {
  /** Returns this snapshot with the schema of {@code schemaEpoch}, which the shard must serve. */
  public ShardSnapshot withSchemaOf(long schemaEpoch) {
    return schemaEpoch == schema.epoch()
        ? this
        : new ShardSnapshot(
            appliedIndex,
            schema.toOldestServedSchema(),
            servingState,
            partitions,
            emptiedShards,
            engine);
  }

  /**
   * Returns this snapshot under {@code previous}; see {@link IndexSchema#isReadableSuccessorOf}.
   */
  public ShardSnapshot withPreviousSchema(IndexSchema previous) {
    return new ShardSnapshot(
        appliedIndex,
        previous,
        servingState,
        partitions,
        emptiedShards,
        engine.withColumnsOf(previous.mapping()));
  }

  public void release() {
    engine.release();
  }
}
