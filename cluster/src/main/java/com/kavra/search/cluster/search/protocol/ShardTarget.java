package com.kavra.search.cluster.search.protocol;

import com.kavra.search.model.ShardId;
import com.kavra.search.model.codec.Codec;

/**
 * The partitions to read on one shard.
 *
 * @param permittedFenceEpoch the epoch of a move whose target, asked after this read began, had not
 *     activated the partition; a source fenced at that epoch therefore holds every acknowledged
 *     write and may serve it. {@link #NO_FENCE} otherwise.
 */
public record ShardTarget(ShardId shardId, PartitionSet partitions, long permittedFenceEpoch) {
  public static final long NO_FENCE = 0;

  static final Codec<ShardTarget> CODEC =
      Codec.of(
          (writer, target) -> {
            writer.writeVarInt(target.shardId.value());
            PartitionSet.CODEC.write(writer, target.partitions);
            writer.writeVarLong(target.permittedFenceEpoch);
          },
          reader ->
              new ShardTarget(
                  new ShardId(reader.readVarInt()),
                  PartitionSet.CODEC.read(reader),
                  reader.readVarLong()));
}
