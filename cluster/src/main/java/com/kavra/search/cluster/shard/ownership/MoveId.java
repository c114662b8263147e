package com.kavra.search.cluster.shard.ownership;

import static com.google.common.base.Preconditions.checkArgument;

import com.kavra.search.model.PartitionId;
import com.kavra.search.model.codec.Codec;

/**
 * Identifies one attempt to move a partition.
 *
 * @param epoch the ownership epoch: at least 1, and higher than that of every earlier move of the
 *     partition
 */
public record MoveId(PartitionId partition, long epoch) {
  public static final Codec<MoveId> CODEC =
      Codec.of(
          (writer, move) -> writer.writeVarInt(move.partition.toOrdinal()).writeVarLong(move.epoch),
          reader -> new MoveId(PartitionId.fromOrdinal(reader.readVarInt()), reader.readVarLong()));

  public MoveId {
    checkArgument(epoch > 0, "epoch must be positive, got %s", epoch);
  }

  @Override
  public String toString() {
    return partition + "@" + epoch;
  }
}
