package com.kavra.search.cluster.search.protocol;

import com.kavra.search.model.ShardId;
import com.kavra.search.model.codec.Codec;
import org.jspecify.annotations.Nullable;

/**
 * Where a sub-request spent its time on the node that served it.
 *
 * @param barrierNanos until all its replicas had passed their read barriers
 * @param queueNanos the longest wait of one of its tasks for a first time slice
 * @param executionNanos the rest, which includes waits between time slices
 * @param slowestShard the shard whose search finished last; null if none was searched
 */
public record ReadTiming(
    long barrierNanos, long queueNanos, long executionNanos, @Nullable ShardId slowestShard) {
  public static final ReadTiming NONE = new ReadTiming(0, 0, 0, null);

  public static final Codec<ReadTiming> CODEC =
      Codec.of(
          (writer, timing) ->
              writer
                  .writeSignedVarLong(timing.barrierNanos)
                  .writeSignedVarLong(timing.queueNanos)
                  .writeSignedVarLong(timing.executionNanos)
                  .writeNullable(
                      timing.slowestShard, (output, shard) -> output.writeVarInt(shard.value())),
          reader ->
              new ReadTiming(
                  reader.readSignedVarLong(),
                  reader.readSignedVarLong(),
                  reader.readSignedVarLong(),
                  reader.readNullable(input -> new ShardId(input.readVarInt()))));

  public long getTotalNanos() {
    return barrierNanos + queueNanos + executionNanos;
  }
}
