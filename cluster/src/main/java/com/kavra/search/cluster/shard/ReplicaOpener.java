package com.kavra.search.cluster.shard;

import static java.util.concurrent.CompletableFuture.failedFuture;

import com.kavra.search.cluster.shard.state.ShardDirectory;
import com.kavra.search.cluster.shard.state.ShardStateMachine;
import com.kavra.search.engine.EngineFactory;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.ShardId;
import com.kavra.search.replication.CorruptCheckpointException;
import com.kavra.search.replication.GroupConfig;
import com.kavra.search.replication.StoredCommands;
import com.kavra.search.replication.group.ReplicationService;
import com.kavra.search.scheduler.SerialExecutor;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens one replica from its own checkpoint, or from a peer's if that is damaged. */
record ReplicaOpener(
    ShardId shardId,
    ShardDirectory directory,
    ReplicationService replication,
    EngineFactory engineFactory,
    SerialExecutor writerExecutor,
    Executor fileExecutor,
    ShardSettings settings) {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaOpener.class);

  @SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
  private record RecoveredState(ShardStateMachine machine, byte @Nullable [] groupState) {}

  /** Completes on the writer thread. */
  CompletableFuture<ShardReplica> openReplica(List<NodeId> foundingVoters, List<NodeId> hosts) {
    return ShardStateMachine.open(
            directory, getStoredCommands(), engineFactory, writerExecutor, fileExecutor)
        .thenApply(machine -> new RecoveredState(machine, machine.getRecoveredGroupState()))
        .exceptionallyCompose(
            failure ->
                KavraException.unwrap(failure) instanceof CorruptCheckpointException damage
                    ? restoreState(damage, hosts)
                    : failedFuture(failure))
        .thenCompose(state -> openGroup(state, foundingVoters));
  }

  private StoredCommands getStoredCommands() {
    return replication.getStoredCommands(directory.getLogDirectory());
  }

  private CompletableFuture<RecoveredState> restoreState(
      CorruptCheckpointException damage, List<NodeId> hosts) {
    LOGGER.warn("The replica of shard {} is damaged: {}", shardId, damage.getMessage());
    return ShardStateMachine.openForRestore(
            directory, getStoredCommands(), engineFactory, writerExecutor, fileExecutor)
        .thenCompose(
            machine ->
                machine.closeOnFailure(
                    replication
                        .restoreCheckpoint(
                            ShardService.toGroupId(shardId),
                            directory.getLogDirectory(),
                            hosts,
                            machine,
                            writerExecutor)
                        .thenApply(groupState -> new RecoveredState(machine, groupState))))
        .exceptionallyCompose(failure -> failedFuture(damage.attachTo(failure)));
  }

  private CompletableFuture<ShardReplica> openGroup(
      RecoveredState state, List<NodeId> foundingVoters) {
    GroupConfig config =
        new GroupConfig(
            ShardService.toGroupId(shardId),
            directory.getLogDirectory(),
            foundingVoters,
            state.groupState());
    ShardStateMachine machine = state.machine();
    return machine
        .closeOnFailure(replication.openGroup(config, machine, writerExecutor))
        .thenApplyAsync(
            group -> new ShardReplica(shardId, directory, machine, group, writerExecutor, settings),
            writerExecutor);
  }
}
