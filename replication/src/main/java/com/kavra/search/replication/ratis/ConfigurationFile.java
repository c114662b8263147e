package com.kavra.search.replication.ratis;

import com.kavra.search.replication.UnreadableLogException;
import com.kavra.search.replication.files.DurableFiles;
import com.kavra.search.replication.log.LogCheckpoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.jspecify.annotations.Nullable;

/**
 * The file in which Ratis keeps the voters for the entries that it has purged. It has no checksum,
 * and does not follow a checkpoint that is installed while the log is closed.
 */
record ConfigurationFile(Path path) {
  /**
   * Makes the file hold the voters as of {@code checkpoint}. Ratis reads later ones from the log.
   *
   * @param loggedEntry the last configuration up to {@code checkpoint}, if the log has it
   */
  void repairFile(LogCheckpoint checkpoint, @Nullable LogEntryProto loggedEntry)
      throws IOException {
    LogEntryProto stored = readEntry();
    if (checkpoint.index() == 0) {
      Files.deleteIfExists(path);
    } else if (loggedEntry != null) {
      if (!loggedEntry.equals(stored)) {
        DurableFiles.writeAtomically(path, loggedEntry.toByteArray());
      }
    } else if (!matchesCheckpoint(stored, checkpoint)) {
      DurableFiles.writeAtomically(path, createEntry(checkpoint).toByteArray());
    }
  }

  /** Returns an empty entry if the file is missing or malformed. */
  private LogEntryProto readEntry() throws IOException {
    try {
      return LogEntryProto.parseFrom(
          Files.exists(path) ? UnreadableLogException.readFile(path) : new byte[0]);
    } catch (InvalidProtocolBufferException _) {
      return LogEntryProto.getDefaultInstance();
    }
  }

  private static boolean matchesCheckpoint(LogEntryProto entry, LogCheckpoint checkpoint) {
    return entry.getIndex() < checkpoint.index()
        && collectVoterIds(entry).equals(collectVoterIds(createEntry(checkpoint)));
  }

  private static Set<ByteString> collectVoterIds(LogEntryProto entry) {
    RaftConfigurationProto configuration = entry.getConfigurationEntry();
    return Stream.concat(
            configuration.getPeersList().stream(), configuration.getOldPeersList().stream())
        .map(RaftPeerProto::getId)
        .collect(Collectors.toSet());
  }

  private static LogEntryProto createEntry(LogCheckpoint checkpoint) {
    return LogEntryProto.newBuilder()
        .setTerm(checkpoint.term())
        .setIndex(checkpoint.index() - 1)
        .setConfigurationEntry(
            RaftConfigurationProto.newBuilder()
                .addAllPeers(
                    RatisIds.toPeers(checkpoint.voters()).stream()
                        .map(RaftPeer::getRaftPeerProto)
                        .toList()))
        .build();
  }
}
