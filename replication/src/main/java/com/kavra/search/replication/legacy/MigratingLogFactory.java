package com.kavra.search.replication.legacy;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.NodeId;
import com.kavra.search.replication.GroupId;
import com.kavra.search.replication.LogPosition;
import com.kavra.search.replication.files.DurableFiles;
import com.kavra.search.replication.log.LogCheckpoint;
import com.kavra.search.replication.log.LogEntry;
import com.kavra.search.replication.log.LogFactory;
import com.kavra.search.replication.log.LogListener;
import com.kavra.search.replication.log.ReplicatedLog;
import com.kavra.search.replication.raft.storage.StorageSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Converts a log that Ratis wrote when it is first opened. That needs its checkpoint, since Ratis
 * does not store the term before the first entry. Thread-safe.
 */
public record MigratingLogFactory(
    LogFactory delegate, StorageSettings settings, Executor fileExecutor) implements LogFactory {
  @Override
  public CompletableFuture<ReplicatedLog> openLog(
      GroupId groupId,
      Path directory,
      List<NodeId> foundingVoters,
      LogCheckpoint checkpoint,
      long minimumIndex,
      LogListener listener) {
    return CompletableFuture.runAsync(
            () -> {
              try {
                new RatisDirectory(directory)
                    .migrateLog(!foundingVoters.isEmpty(), checkpoint, minimumIndex, settings);
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            },
            fileExecutor)
        .thenCompose(
            _ ->
                delegate.openLog(
                    groupId, directory, foundingVoters, checkpoint, minimumIndex, listener));
  }

  @Override
  public LogPosition readBasePosition(Path directory) throws IOException {
    RatisDirectory ratis = new RatisDirectory(directory);
    return ratis.needsMigration() ? ratis.readBasePosition() : delegate.readBasePosition(directory);
  }

  @Override
  public void forEachEntry(Path directory, Consumer<LogEntry> consumer) throws IOException {
    RatisDirectory ratis = new RatisDirectory(directory);
    if (ratis.needsMigration()) {
      ratis.forEachEntry(consumer);
    } else {
      delegate.forEachEntry(directory, consumer);
    }
  }

  @Override
  public void recordExistingGroups(List<GroupId> groupIds) {
    delegate.recordExistingGroups(groupIds);
  }

  @Override
  public void forgetLog(GroupId groupId) throws IOException {
    delegate.forgetLog(groupId);
  }

  @Override
  public void setFeatureVersion(FeatureVersion version) {
    delegate.setFeatureVersion(version);
  }

  @Override
  public long getDiskReserveBytes() {
    return delegate.getDiskReserveBytes();
  }

  /**
   * Makes an earlier release with {@code replication.log=ratis} refuse {@code dataDirectory}, whose
   * converted logs it would take for empty. Must precede the first conversion.
   */
  public static void markDataDirectory(Path dataDirectory) throws IOException {
    Path marker = dataDirectory.resolve("replication-log");
    byte[] content = "builtin".getBytes(UTF_8);
    if (Files.exists(marker) && !Arrays.equals(Files.readAllBytes(marker), content)) {
      DurableFiles.writeAtomically(marker, content);
    }
  }
}
