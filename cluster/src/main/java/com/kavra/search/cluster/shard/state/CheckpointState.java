package com.kavra.search.cluster.shard.state;

import static com.google.common.base.Preconditions.checkState;

import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import org.jspecify.annotations.Nullable;

/** What a checkpoint stores beside the engine's files. The engine keeps it under a checksum. */
@SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
record CheckpointState(byte @Nullable [] groupState, ShardMetadata metadata) {
  private static final int FORMAT_VERSION = 1;

  byte[] encode() {
    BinaryWriter writer = new BinaryWriter();
    writer.writeByte(FORMAT_VERSION).writeNullable(groupState, BinaryWriter::writeByteArray);
    metadata.writeTo(writer);
    return writer.toByteArray();
  }

  static CheckpointState decode(byte[] bytes) {
    BinaryReader reader = new BinaryReader(bytes);
    int version = reader.readByte();
    checkState(
        version == FORMAT_VERSION,
        "checkpoint has format version %s, but this release reads %s",
        version,
        FORMAT_VERSION);
    return new CheckpointState(
        reader.readNullable(BinaryReader::readByteArray), ShardMetadata.readFrom(reader));
  }
}
