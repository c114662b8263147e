package com.kavra.search.cluster.search.statistics;

import com.kavra.search.cluster.search.protocol.ReadMessages;
import com.kavra.search.model.codec.Codec;

/**
 * The true counts of a search's statistics keys in one snapshot. Needs feature version 6.
 *
 * @param values parallel to the keys; neither rounded nor raised to 1
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record ShardCounts(long[] values) {
  public static final Codec<ShardCounts> CODEC =
      Codec.of(
          (writer, counts) -> ReadMessages.COUNTS_CODEC.write(writer, counts.values),
          reader -> new ShardCounts(ReadMessages.COUNTS_CODEC.read(reader)));

  public long estimateMemoryBytes() {
    return (long) Long.BYTES * values.length;
  }
}
