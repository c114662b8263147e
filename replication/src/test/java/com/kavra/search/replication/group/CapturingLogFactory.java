package com.kavra.search.replication.group;

import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.NodeId;
import com.kavra.search.replication.GroupId;
import com.kavra.search.replication.LogPosition;
import com.kavra.search.replication.log.LogCheckpoint;
import com.kavra.search.replication.log.LogEntry;
import com.kavra.search.replication.log.LogFactory;
import com.kavra.search.replication.log.LogListener;
import com.kavra.search.replication.log.ReplicatedLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Passes each log that {@code delegate} opens to {@code logConsumer}. */
record CapturingLogFactory(LogFactory delegate, Consumer<ReplicatedLog> logConsumer)
    implements LogFactory {
  @Override
  public CompletableFuture<ReplicatedLog> openLog(
      GroupId groupId,
      Path directory,
      List<NodeId> foundingVoters,
      LogCheckpoint checkpoint,
      long minimumIndex,
      LogListener listener) {
    return delegate
        .openLog(groupId, directory, foundingVoters, checkpoint, minimumIndex, listener)
        .thenApply(
            log -> {
              logConsumer.accept(log);
              return log;
            });
  }

  @Override
  public void setFeatureVersion(FeatureVersion version) {
    delegate.setFeatureVersion(version);
  }

  @Override
  public LogPosition readBasePosition(Path directory) throws IOException {
    return delegate.readBasePosition(directory);
  }

  @Override
  public void forEachEntry(Path directory, Consumer<LogEntry> consumer) throws IOException {
    delegate.forEachEntry(directory, consumer);
  }

  @Override
  public Optional<LogPosition> findLastPosition(Path directory, Predicate<LogEntry> filter)
      throws IOException {
    return delegate.findLastPosition(directory, filter);
  }

  @Override
  public long getDiskReserveBytes() {
    return delegate.getDiskReserveBytes();
  }
}
