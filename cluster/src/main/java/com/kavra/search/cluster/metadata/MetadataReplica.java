package com.kavra.search.cluster.metadata;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.kavra.search.cluster.NodeEnvironment;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.GroupMembership;
import com.kavra.search.replication.CorruptCheckpointException;
import com.kavra.search.replication.GroupConfig;
import com.kavra.search.replication.GroupId;
import com.kavra.search.replication.GroupStatus;
import com.kavra.search.replication.ReplicatedGroup;
import com.kavra.search.replication.group.ReplicationService;
import com.kavra.search.scheduler.SerialExecutor;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * This node's replica of the metadata group, which is open only on the group's hosts. Confined to
 * the control executor, which is also the group's executor.
 */
public final class MetadataReplica {
  public static final GroupId GROUP_ID = new GroupId("metadata");

  private final NodeEnvironment environment;
  private final ReplicationService replication;
  private final LocalClusterMap localMap;
  private Runnable statusListener = () -> {};
  private volatile @Nullable OpenReplica replica;

  private record OpenReplica(ReplicatedGroup<Boolean> group, MetadataStateMachine stateMachine) {}

  public MetadataReplica(
      NodeEnvironment environment, ReplicationService replication, LocalClusterMap localMap) {
    this.environment = environment;
    this.replication = replication;
    this.localMap = localMap;
  }

  /** Sets what runs after each change of {@link #findStatus}. */
  public void setStatusListener(Runnable listener) {
    statusListener = listener;
  }

  /** Opens or creates the replica in {@code directory}, which exists. */
  public CompletableFuture<Void> open(GroupMembership membership, Path directory) {
    SerialExecutor executor = environment.executor();
    MetadataStateMachine stateMachine =
        new MetadataStateMachine(
            directory,
            localMap,
            executor,
            environment.fileExecutor(),
            _ -> executor.execute(statusListener));
    List<NodeId> founders = membership.getFoundingVotersFor(environment.getLocalNodeId());
    Path groupDirectory = directory.resolve("log");
    return stateMachine
        .recoverState()
        .exceptionallyCompose(
            failure ->
                KavraException.unwrap(failure) instanceof CorruptCheckpointException damage
                    ? replication
                        .restoreCheckpoint(
                            GROUP_ID,
                            groupDirectory,
                            membership.getHostsLeaderFirst(),
                            stateMachine,
                            executor)
                        .thenApply(Optional::of)
                        .exceptionallyCompose(cause -> failedFuture(damage.attachTo(cause)))
                    : failedFuture(failure))
        .thenCompose(
            groupState ->
                replication.openGroup(
                    new GroupConfig(GROUP_ID, groupDirectory, founders, groupState.orElse(null)),
                    stateMachine,
                    executor))
        .thenAcceptAsync(
            group -> {
              replica = new OpenReplica(group, stateMachine);
              statusListener.run();
            },
            executor);
  }

  public CompletableFuture<Void> close() {
    OpenReplica closing = replica;
    replica = null;
    statusListener.run();
    return closing == null ? completedFuture(null) : closing.group().close();
  }

  /** Returns the group, or null if the replica is not open. Callable on any thread. */
  public @Nullable ReplicatedGroup<Boolean> findGroup() {
    OpenReplica current = replica;
    return current == null ? null : current.group();
  }

  public @Nullable GroupStatus findStatus() {
    return replica == null ? null : replica.group().getStatus();
  }

  /**
   * Returns whether the log holds this node's map. A founder has only a local one until it has
   * appended it, and the survivor of a lost majority may have a newer one from a peer.
   */
  public boolean isInitialized() {
    return replica != null
        && replica.stateMachine().getMapVersion() >= localMap.getMap().getVersion();
  }
}
