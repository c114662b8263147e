package com.kavra.search.cluster.shard.protocol;

import static com.google.common.base.Preconditions.checkState;

import com.kavra.search.engine.WriteBudget;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import java.util.List;

/** One entry of a shard's log. It holds every input of its effect, so that replicas agree. */
public sealed interface ShardEntry {
  /** The version of the encoding, which is the first byte of every entry. */
  int FORMAT_VERSION = 2;

  /**
   * Client writes from any number of coordinators.
   *
   * @param timestampMillis the leader's wall clock, which tombstones keep
   * @param isBufferFull whether every replica must refuse the writes that need the write buffer
   * @param budget unlimited in an entry of version 1
   */
  record Writes(
      long timestampMillis, boolean isBufferFull, WriteBudget budget, List<WriteBatch> batches)
      implements ShardEntry {
    public static final String BUFFER_FULL_MESSAGE =
        "the shard's write buffer is full because indexing is behind; only updates of numeric, boolean and date fields are accepted";
  }

  record Command(ShardCommand command) implements ShardEntry {}

  default byte[] encode() {
    BinaryWriter writer = new BinaryWriter(estimateSizeBytes());
    writer.writeByte(FORMAT_VERSION).writeBoolean(this instanceof Writes);
    switch (this) {
      case Writes writes ->
          writer
              .writeVarLong(writes.timestampMillis())
              .writeBoolean(writes.isBufferFull())
              .writeVarLong(writes.budget().indexingBytes())
              .writeVarLong(writes.budget().documentMemoryBytes())
              .writeList(writes.batches(), WriteBatch.CODEC::write);
      case Command(ShardCommand command) -> ShardCommand.CODEC.write(writer, command);
    }
    return writer.toByteArray();
  }

  /** Inverts {@link #encode}. */
  static ShardEntry decode(byte[] bytes) {
    BinaryReader reader = new BinaryReader(bytes);
    int version = reader.readByte();
    checkState(
        version >= 1 && version <= FORMAT_VERSION,
        "log entry has format version %s, but this release reads 1 to %s",
        version,
        FORMAT_VERSION);
    return reader.readBoolean()
        ? new Writes(
            reader.readVarLong(),
            reader.readBoolean(),
            version == 1
                ? WriteBudget.UNLIMITED
                : new WriteBudget(reader.readVarLong(), reader.readVarLong()),
            reader.readList(WriteBatch.CODEC::read))
        : new Command(ShardCommand.CODEC.read(reader));
  }

  private int estimateSizeBytes() {
    int sizeBytes = 64;
    if (this instanceof Writes writes) {
      for (WriteBatch batch : writes.batches()) {
        sizeBytes += batch.getSizeBytes();
      }
    }
    return sizeBytes;
  }
}
