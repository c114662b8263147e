package com.kavra.search.replication.group.state;

import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.replication.CorruptLogException;
import com.kavra.search.replication.UnsupportedFormatException;
import com.kavra.search.replication.log.LogCheckpoint;
import com.kavra.search.replication.log.NodeIdCodecs;
import org.jspecify.annotations.Nullable;

/** The group's own state as of an entry. The state machine stores it in each checkpoint. */
public record GroupCheckpoint(LogCheckpoint log, VoterState voters, ElectionId election) {
  static final GroupCheckpoint EMPTY =
      new GroupCheckpoint(LogCheckpoint.EMPTY, VoterState.UNKNOWN, ElectionId.NONE);

  /** Version 1 has no election. */
  private static final int FORMAT_VERSION = 2;

  public long getIndex() {
    return log.index();
  }

  public byte[] encode() {
    BinaryWriter writer = new BinaryWriter().writeByte(FORMAT_VERSION);
    NodeIdCodecs.NODE_LIST.write(writer.writeLong(log.term()).writeLong(log.index()), log.voters());
    NodeIdCodecs.NODE_LIST.write(writer, voters.current());
    NodeIdCodecs.NODE_LIST.write(
        writer.writeLong(voters.index()).writeLong(voters.changeNumber()), voters.previous());
    return election.write(writer.writeBoolean(voters.isConfirmed())).toByteArray();
  }

  /** Returns {@link #EMPTY} for null. */
  public static GroupCheckpoint decode(byte @Nullable [] bytes) {
    if (bytes == null) {
      return EMPTY;
    }
    BinaryReader reader = new BinaryReader(bytes);
    int version = reader.readByte();
    if (version > FORMAT_VERSION) {
      throw new UnsupportedFormatException("the checkpoint state", version);
    }
    if (version < 1) {
      throw new CorruptLogException(
          "checkpoint state has format version %d, expected 1 to %d"
              .formatted(version, FORMAT_VERSION));
    }
    return new GroupCheckpoint(
        new LogCheckpoint(
            reader.readLong(), reader.readLong(), NodeIdCodecs.NODE_LIST.read(reader)),
        new VoterState(
            NodeIdCodecs.NODE_LIST.read(reader),
            reader.readLong(),
            reader.readLong(),
            NodeIdCodecs.NODE_LIST.read(reader),
            reader.readBoolean()),
        version == 1 ? ElectionId.NONE : ElectionId.read(reader));
  }
}
