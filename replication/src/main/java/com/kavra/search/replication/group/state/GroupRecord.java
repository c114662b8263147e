package com.kavra.search.replication.group.state;

import com.kavra.search.model.NodeId;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.replication.UnsupportedFormatException;
import com.kavra.search.replication.log.LogEntry;
import com.kavra.search.replication.log.NodeIdCodecs;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The payload of a log entry. Its first byte identifies the kind and the format version. */
public sealed interface GroupRecord {
  byte COMMAND_V1 = 1;
  byte VOTERS_V1 = 2;
  byte VOTERS_CONFIRMED_V1 = 3;
  byte ELECTION_V1 = 4;
  byte FORCED_RECOVERY_V1 = 5;

  /** Returns a record without an effect: no {@link Voters} record has its index. */
  static GroupRecord createNoOp() {
    return new VotersConfirmed(Long.MAX_VALUE);
  }

  /** A command for the state machine. */
  record Command(byte[] command) implements GroupRecord {}

  /** Later entries and barriers count {@code voters}. Counted itself under the previous voters. */
  record Voters(long changeNumber, List<NodeId> voters) implements GroupRecord {}

  /**
   * The {@link Voters} record at {@code votersIndex} was quorum-applied under the previous voters.
   * Later leaders need not ask those again, so they may now be removed.
   */
  record VotersConfirmed(long votersIndex) implements GroupRecord {}

  /**
   * A leader's first record. A replica whose last {@link ElectionId} lacks {@code previousNonce}
   * has diverged.
   */
  record Election(long previousNonce, long nonce) implements GroupRecord {}

  /** An operator has chosen this log, so no earlier {@link Election} stops a replica. */
  record ForcedRecovery() implements GroupRecord {}

  default byte[] encode() {
    return switch (this) {
      case Command(byte[] command) -> {
        byte[] payload = new byte[command.length + 1];
        payload[0] = COMMAND_V1;
        System.arraycopy(command, 0, payload, 1, command.length);
        yield payload;
      }
      case Voters(long changeNumber, List<NodeId> voters) -> {
        BinaryWriter writer = new BinaryWriter().writeByte(VOTERS_V1).writeLong(changeNumber);
        NodeIdCodecs.NODE_LIST.write(writer, voters);
        yield writer.toByteArray();
      }
      case Election(long previousNonce, long nonce) ->
          new BinaryWriter()
              .writeByte(ELECTION_V1)
              .writeLong(previousNonce)
              .writeLong(nonce)
              .toByteArray();
      case ForcedRecovery _ -> new byte[] {FORCED_RECOVERY_V1};
      case VotersConfirmed(long votersIndex) ->
          new BinaryWriter().writeByte(VOTERS_CONFIRMED_V1).writeLong(votersIndex).toByteArray();
    };
  }

  /** Returns the command in {@code entry}, or null if it has another kind of content. */
  static byte @Nullable [] findCommand(LogEntry entry) {
    return entry instanceof LogEntry.Data data
            && decode(data.payload()) instanceof Command(byte[] command)
        ? command
        : null;
  }

  static GroupRecord decode(byte[] payload) {
    BinaryReader reader = new BinaryReader(payload);
    return switch (reader.readByte()) {
      case COMMAND_V1 -> new Command(Arrays.copyOfRange(payload, 1, payload.length));
      case VOTERS_V1 -> new Voters(reader.readLong(), NodeIdCodecs.NODE_LIST.read(reader));
      case VOTERS_CONFIRMED_V1 -> new VotersConfirmed(reader.readLong());
      case ELECTION_V1 -> new Election(reader.readLong(), reader.readLong());
      case FORCED_RECOVERY_V1 -> new ForcedRecovery();
      default -> throw new UnsupportedFormatException("the log record", payload[0]);
    };
  }
}
