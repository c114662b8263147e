package com.kavra.search.cluster.search.protocol;

import com.kavra.search.model.codec.Codec;

/**
 * Where a sub-request spent its time on the node that served it.
 *
 * @param barrierNanos until all its replicas had passed their read barriers
 * @param queueNanos the longest wait of one of its tasks for a first time slice
 * @param executionNanos the rest, which includes waits between time slices
 */
public record ReadTiming(long barrierNanos, long queueNanos, long executionNanos) {
  public static final ReadTiming NONE = new ReadTiming(0, 0, 0);

  static final Codec<ReadTiming> CODEC =
      Codec.of(
          (writer, timing) ->
              writer
                  .writeSignedVarLong(timing.barrierNanos)
                  .writeSignedVarLong(timing.queueNanos)
                  .writeSignedVarLong(timing.executionNanos),
          reader ->
              new ReadTiming(
                  reader.readSignedVarLong(),
                  reader.readSignedVarLong(),
                  reader.readSignedVarLong()));
}
