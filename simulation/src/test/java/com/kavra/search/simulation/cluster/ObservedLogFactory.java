package com.kavra.search.simulation.cluster;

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
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Opens the logs of {@code node}, and reports them and their configurations to the observers. */
record ObservedLogFactory(LogFactory factory, SimulatedNode node, SimulatedCluster cluster)
    implements LogFactory {
  @Override
  public CompletableFuture<ReplicatedLog> openLog(
      GroupId groupId,
      Path directory,
      List<NodeId> foundingVoters,
      LogCheckpoint checkpoint,
      long minimumIndex,
      LogListener listener) {
    return factory
        .openLog(groupId, directory, foundingVoters, checkpoint, minimumIndex, listener)
        .thenApply(
            log -> {
              cluster.getObservers().forEach(it -> it.onLogOpened(node, groupId));
              return new ObservedLog(
                  log,
                  entry ->
                      cluster
                          .getObservers()
                          .forEach(it -> it.onConfigurationCommitted(groupId, entry)));
            });
  }

  @Override
  public void recordExistingGroups(List<GroupId> groupIds) {
    factory.recordExistingGroups(groupIds);
  }

  @Override
  public void forgetLog(GroupId groupId) throws IOException {
    factory.forgetLog(groupId);
  }

  @Override
  public void setFeatureVersion(FeatureVersion version) {
    factory.setFeatureVersion(version);
  }

  @Override
  public LogPosition readBasePosition(Path directory) throws IOException {
    return factory.readBasePosition(directory);
  }

  @Override
  public long getDiskReserveBytes() {
    return factory.getDiskReserveBytes();
  }

  @Override
  public void forEachEntry(Path directory, Consumer<LogEntry> consumer) throws IOException {
    factory.forEachEntry(directory, consumer);
  }
}
