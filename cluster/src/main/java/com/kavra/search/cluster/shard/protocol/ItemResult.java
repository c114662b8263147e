package com.kavra.search.cluster.shard.protocol;

import com.kavra.search.cluster.shard.ownership.ShardLocation;
import com.kavra.search.engine.OperationOutcome;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.codec.Codec;
import org.jspecify.annotations.Nullable;

/** What a shard did with one write of an applied batch. */
public sealed interface ItemResult {
  Codec<ItemResult> CODEC = Codec.of(ItemResult::write, ItemResult::read);

  /** The write reached the partition that owns its id. A conflict or a 429 is an outcome too. */
  record Finished(OperationOutcome outcome) implements ItemResult {}

  /**
   * The write was not applied, and continues at a partition that this shard does not own.
   *
   * @param generation every older partition of the slot is sealed and lacks the id (I9)
   * @param location where this shard last knew the partition to be
   */
  record Redirected(int generation, @Nullable ShardLocation location) implements ItemResult {}

  private static void write(BinaryWriter writer, ItemResult result) {
    writer.writeBoolean(result instanceof Finished);
    switch (result) {
      case Finished(OperationOutcome outcome) -> OperationOutcome.CODEC.write(writer, outcome);
      case Redirected redirect ->
          writer
              .writeVarInt(redirect.generation())
              .writeNullable(redirect.location(), ShardLocation.CODEC::write);
    }
  }

  private static ItemResult read(BinaryReader reader) {
    return reader.readBoolean()
        ? new Finished(OperationOutcome.CODEC.read(reader))
        : new Redirected(reader.readVarInt(), reader.readNullable(ShardLocation.CODEC::read));
  }
}
