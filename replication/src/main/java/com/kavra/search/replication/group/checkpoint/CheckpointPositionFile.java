package com.kavra.search.replication.group.checkpoint;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.kavra.search.model.codec.Crc32c;
import com.kavra.search.replication.LogPosition;
import com.kavra.search.replication.group.state.GroupContext;
import com.kavra.search.replication.log.LogCheckpoint;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The log position of a replica's newest checkpoint, outside that checkpoint. If the checkpoint is
 * damaged, it still shows which entries are committed. It is a hint that may be missing or
 * outdated.
 */
public record CheckpointPositionFile(GroupContext context) {
  private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointPositionFile.class);

  /** Never fails. */
  CompletableFuture<Void> writePosition(LogCheckpoint checkpoint) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            Files.write(
                getPath(), encodePosition(new LogPosition(checkpoint.term(), checkpoint.index())));
          } catch (IOException e) {
            LOGGER.debug("Cannot write {}: {}", getPath(), e.toString());
          }
        },
        context.fileExecutor());
  }

  /** Returns nothing if the file is missing, unreadable or damaged. Blocks. */
  public Optional<LogPosition> readPosition() {
    try {
      byte[] content = Files.readAllBytes(getPath());
      DataInputStream input = new DataInputStream(new ByteArrayInputStream(content));
      return Optional.of(new LogPosition(input.readLong(), input.readLong()))
          .filter(position -> Arrays.equals(encodePosition(position), content));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  private static byte[] encodePosition(LogPosition position) {
    byte[] fields =
        Bytes.concat(Longs.toByteArray(position.term()), Longs.toByteArray(position.index()));
    return Bytes.concat(fields, Ints.toByteArray(Crc32c.computeChecksum(fields)));
  }

  private Path getPath() {
    return context.directory().resolve("checkpoint-position");
  }
}
