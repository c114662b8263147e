package com.kavra.search.engine;

import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.codec.Codec;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a partition stores about one id: a live document or a tombstone.
 *
 * @param source the document's JSON, or null for a tombstone
 * @param deletedAtMillis when a tombstone was written, as {@link TombstoneTimes} encodes it, and 0
 *     for a live document
 */
public record DocumentState(
    String id, long version, long sequenceNumber, byte @Nullable [] source, long deletedAtMillis) {
  public static final Codec<DocumentState> CODEC =
      Codec.of(
          (writer, state) ->
              writer
                  .writeString(state.id)
                  .writeVarLong(state.version)
                  .writeVarLong(state.sequenceNumber)
                  .writeNullable(state.source, BinaryWriter::writeByteArray)
                  .writeVarLong(state.deletedAtMillis),
          reader ->
              new DocumentState(
                  reader.readString(),
                  reader.readVarLong(),
                  reader.readVarLong(),
                  reader.readNullable(BinaryReader::readByteArray),
                  reader.readVarLong()));

  public boolean isTombstone() {
    return source == null;
  }
}
