package com.kavra.search.replication.group;

import com.kavra.search.model.ErrorType;
import com.kavra.search.replication.GroupConfig;
import com.kavra.search.replication.GroupId;
import com.kavra.search.replication.ReplicatedGroup;
import com.kavra.search.replication.ReplicationSettings;
import com.kavra.search.replication.StateMachine;
import com.kavra.search.replication.files.FileTransfer;
import com.kavra.search.replication.log.LogFactory;
import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.transport.Transport;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/** Holds a node's open replicas, and routes their peers' messages to them. Thread-safe. */
public final class GroupHost {
  private final Transport transport;
  private final LogFactory logFactory;
  private final Executor fileExecutor;
  private final FileTransfer fileTransfer;
  private final ReplicationSettings settings;
  private final BarrierRoundScheduler roundScheduler;
  private final Map<GroupId, GroupReplica<?>> replicas = new ConcurrentHashMap<>();

  public GroupHost(
      Transport transport,
      LogFactory logFactory,
      SerialExecutor timerExecutor,
      Executor fileExecutor,
      FileTransfer fileTransfer,
      LongSupplier readQueueDelayNanos,
      ReplicationSettings settings) {
    this.transport = transport;
    this.logFactory = logFactory;
    this.fileExecutor = fileExecutor;
    this.fileTransfer = fileTransfer;
    this.settings = settings;
    this.roundScheduler =
        new BarrierRoundScheduler(
            transport, timerExecutor, readQueueDelayNanos, settings.readBarrierInterval());
    registerHandlers();
  }

  /** See {@code ReplicationService.openGroup}. */
  public <R> CompletableFuture<ReplicatedGroup<R>> openGroup(
      GroupConfig config, StateMachine<R> stateMachine, SerialExecutor executor) {
    GroupId groupId = config.groupId();
    GroupContext context =
        new GroupContext(
            groupId, config.directory(), transport, executor, fileExecutor, fileTransfer, settings);
    return executor.submit(
        () -> {
          GroupCheckpoint checkpoint = GroupCheckpoint.decode(config.checkpointState());
          LogEvents events = new LogEvents(executor);
          CompletableFuture<ReplicatedGroup<R>> result = new CompletableFuture<>();
          logFactory
              .openLog(
                  groupId,
                  config.directory().resolve("log"),
                  config.foundingVoters(),
                  checkpoint.log(),
                  events)
              .thenApplyAsync(
                  log -> new GroupReplica<>(context, log, stateMachine, checkpoint, roundScheduler),
                  executor)
              .whenCompleteAsync(
                  (replica, failure) -> {
                    if (failure != null) {
                      result.completeExceptionally(failure);
                      return;
                    }
                    replicas.put(groupId, replica);
                    replica.getCloseStart().thenRun(() -> replicas.remove(groupId, replica));
                    result.complete(replica);
                    executor.execute(() -> events.attachReplica(replica));
                  },
                  executor);
          return result;
        });
  }

  private void registerHandlers() {
    transport.register(
        GroupMessages.APPLIED_INDEXES,
        (_, groupIds) -> CompletableFuture.completedFuture(getBarrierIndexes(groupIds)));
    transport.registerOneWay(
        GroupMessages.PROGRESS,
        (sender, report) -> {
          GroupReplica<?> replica = replicas.get(report.groupId());
          if (replica != null) {
            replica.receiveProgress(sender, report);
          }
        });
    transport.register(
        GroupMessages.LEASE_CHECKPOINT,
        (sender, request) -> {
          GroupReplica<?> replica = replicas.get(request.groupId());
          if (replica == null) {
            throw ErrorType.UNAVAILABLE.createException("group %s is not open", request.groupId());
          }
          return replica.leaseCheckpoint(sender, request.minimumIndex());
        });
    transport.registerOneWay(
        GroupMessages.RENEW_CHECKPOINT_LEASE,
        (sender, groupId) -> {
          GroupReplica<?> replica = replicas.get(groupId);
          if (replica != null) {
            replica.renewCheckpointLease(sender);
          }
        });
  }

  private long[] getBarrierIndexes(List<GroupId> groupIds) {
    long[] indexes = new long[groupIds.size()];
    for (int i = 0; i < indexes.length; i++) {
      GroupReplica<?> replica = replicas.get(groupIds.get(i));
      indexes[i] = replica == null ? GroupMessages.NO_INDEX : replica.getBarrierIndex();
    }
    return indexes;
  }
}
