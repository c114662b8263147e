package com.kavra.search.cluster.shard.protocol;

import com.kavra.search.engine.WriteOperation;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.model.document.WriteAction;

/**
 * The writes that one coordinator sends to one shard at a time, and the unit of retries (I3). The
 * leader copies it into the log without decoding the writes.
 *
 * @param sessionId from {@link CommandResult.SessionOpened}
 * @param sequenceNumber unique in the session, and the same in every attempt
 * @param lowWatermark the coordinator no longer waits for any batch of the session below this
 * @param schemaEpoch the epoch of the schema that the writes were validated against
 * @param hasColumnUpdate whether any write can be applied while the write buffer is full
 * @param encodedWrites {@code writeCount} times: the first partition to try, as a variable-length
 *     ordinal, then a {@link WriteOperation}. Every older partition of the slot is known to be
 *     sealed and to lack the id (I9).
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
public record WriteBatch(
    long sessionId,
    long sequenceNumber,
    long lowWatermark,
    long schemaEpoch,
    boolean hasColumnUpdate,
    int writeCount,
    byte[] encodedWrites) {
  private static final int MAX_HEADER_BYTES = 52;

  public static final Codec<WriteBatch> CODEC =
      Codec.of(
          (writer, batch) ->
              writer
                  .writeVarLong(batch.sessionId)
                  .writeVarLong(batch.sequenceNumber)
                  .writeVarLong(batch.lowWatermark)
                  .writeVarLong(batch.schemaEpoch)
                  .writeBoolean(batch.hasColumnUpdate)
                  .writeVarInt(batch.writeCount)
                  .writeByteArray(batch.encodedWrites),
          reader ->
              new WriteBatch(
                  reader.readVarLong(),
                  reader.readVarLong(),
                  reader.readVarLong(),
                  reader.readVarLong(),
                  reader.readBoolean(),
                  reader.readVarInt(),
                  reader.readByteArray()));

  /** Returns an upper bound on the size of the encoding. */
  public int getSizeBytes() {
    return MAX_HEADER_BYTES + encodedWrites.length;
  }

  /** Decodes the writes. */
  public boolean hasOnlyDeletes() {
    BinaryReader reader = new BinaryReader(encodedWrites);
    for (int i = 0; i < writeCount; i++) {
      reader.readVarInt();
      if (!(WriteOperation.CODEC.read(reader).action() instanceof WriteAction.Delete)) {
        return false;
      }
    }
    return true;
  }
}
