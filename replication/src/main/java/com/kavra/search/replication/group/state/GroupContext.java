package com.kavra.search.replication.group.state;

import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.NodeId;
import com.kavra.search.replication.GroupId;
import com.kavra.search.replication.PhaseTimes;
import com.kavra.search.replication.ReplicationSettings;
import com.kavra.search.replication.files.FileTransfer;
import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.transport.Transport;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** What every part of one replica needs from its node. */
public record GroupContext(
    GroupId groupId,
    Path directory,
    Transport transport,
    SerialExecutor executor,
    Executor fileExecutor,
    FileTransfer fileTransfer,
    ApplyBudget applyBudget,
    ReplicationSettings settings,
    Supplier<FeatureVersion> featureVersion,
    Predicate<NodeId> isSuperseded,
    BooleanSupplier isServingSearches,
    PhaseTimes phaseTimes) {

  public static final Duration TICK_INTERVAL = Duration.ofSeconds(1);

  public NodeId getLocalNode() {
    return transport.getLocalNodeId();
  }

  public Path getLogDirectory() {
    return getLogDirectory(directory);
  }

  public static Path getLogDirectory(Path groupDirectory) {
    return groupDirectory.resolve("log");
  }

  public long getMonotonicNanos() {
    return executor.getMonotonicNanos();
  }
}
