package com.kavra.search.cluster.shard;

import com.kavra.search.cluster.GenerationLoad;
import com.kavra.search.cluster.shard.aggregation.AggregationAdvisor;
import com.kavra.search.cluster.shard.ownership.PartitionPhase;
import com.kavra.search.cluster.shard.ownership.PartitionTable;
import com.kavra.search.cluster.shard.protocol.BatchResult;
import com.kavra.search.cluster.shard.protocol.CommandResult;
import com.kavra.search.cluster.shard.protocol.EntryResult;
import com.kavra.search.cluster.shard.protocol.LeaderReply;
import com.kavra.search.cluster.shard.protocol.ShardCommand;
import com.kavra.search.cluster.shard.protocol.ShardEntry;
import com.kavra.search.cluster.shard.protocol.WriteBatch;
import com.kavra.search.cluster.shard.state.ShardDirectory;
import com.kavra.search.cluster.shard.state.ShardSnapshot;
import com.kavra.search.cluster.shard.state.ShardStateMachine;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.replication.GroupStatus;
import com.kavra.search.replication.ReadBarrierException;
import com.kavra.search.replication.ReplicatedGroup;
import com.kavra.search.scheduler.SerialExecutor;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One node's copy of a shard: its state machine, and its member of the shard's replicated group.
 * Thread-safe unless a method says otherwise.
 */
public final class ShardReplica implements ReadableReplica {
  /** Partition sizes in a report are at most this old. */
  private static final Duration REPORT_INTERVAL = Duration.ofMillis(200);

  /** A report visits every partition, so a shard with many makes them less often. */
  private static final int PARTITIONS_PER_REPORT_INTERVAL = 8192;

  private final ShardId shardId;
  private final ShardDirectory directory;
  private final ShardStateMachine stateMachine;
  private final ReplicatedGroup<EntryResult> group;
  private final SerialExecutor writerExecutor;
  private final WriteBatcher writeBatcher;
  private final FenceWait fenceWait;
  private final LongAdder readCount = new LongAdder();
  private volatile boolean isClosed;
  private volatile boolean isQuarantined;
  private volatile List<GenerationLoad> generationLoads = List.of();
  private volatile long documentCount;
  private boolean isSizeUpdateScheduled;
  private PartitionTable countedTable = PartitionTable.EMPTY;

  /**
   * The partitions of {@link #countedTable} that the engine holds but this shard does not own yet.
   */
  private final Set<PartitionId> importingPartitions = new HashSet<>();

  /** Called on the writer thread. */
  ShardReplica(
      ShardId shardId,
      ShardDirectory directory,
      ShardStateMachine stateMachine,
      ReplicatedGroup<EntryResult> group,
      SerialExecutor writerExecutor,
      ShardSettings settings) {
    this.shardId = shardId;
    this.directory = directory;
    this.stateMachine = stateMachine;
    this.group = group;
    this.writerExecutor = writerExecutor;
    fenceWait = new FenceWait(writerExecutor);
    writeBatcher =
        new WriteBatcher(
            group, stateMachine::getEngine, stateMachine::getMetadata, writerExecutor, settings);
    stateMachine.setPublishAction(this::onPublish);
    updateDocumentCount();
    updatePartitionSizes();
  }

  public ShardId getShardId() {
    return shardId;
  }

  /**
   * Completes when {@link #acquireSnapshot} includes every write that was acknowledged before this
   * call (I5). See {@link ReplicatedGroup#awaitReadBarrier}.
   */
  @Override
  public CompletableFuture<Void> awaitReadBarrier() {
    return group.awaitReadBarrier();
  }

  /**
   * Returns the newest snapshot, which the caller releases. Takes no lock.
   *
   * @throws ReadBarrierException if the replica has not started to apply its log, or has closed
   */
  @Override
  public ShardSnapshot acquireSnapshot() {
    ShardSnapshot snapshot = stateMachine.acquireSnapshot();
    if (snapshot == null) {
      throw new ReadBarrierException(null, "the replica of shard " + shardId + " is not open");
    }
    readCount.increment();
    return snapshot;
  }

  @Override
  public CompletableFuture<Void> getFenceEnd() {
    return fenceWait.getEnd();
  }

  /** Returns how often {@link #acquireSnapshot} has succeeded. */
  public long getReadCount() {
    return readCount.sum();
  }

  public ShardReport getReport() {

    return new ShardReport(
        shardId,
        group.getStatus(),
        group.isStalled(),
        group.getAppliedIndex(),
        documentCount,
        generationLoads,
        stateMachine.getEngine().getStatistics());
  }

  public ReplicatedGroup<EntryResult> getGroup() {
    return group;
  }

  public SerialExecutor getWriterExecutor() {
    return writerExecutor;
  }

  public ShardDirectory getDirectory() {
    return directory;
  }

  /** Returns the state machine, for use on the writer thread. */
  public ShardStateMachine getStateMachine() {
    return stateMachine;
  }

  /**
   * Returns whether this replica leads a shard that a recovery or deletion has suspended. A
   * follower may only be replaying an earlier recovery.
   */
  public boolean isSuspendedLeader() {
    ShardSnapshot snapshot = group.getStatus().isLeader() ? stateMachine.acquireSnapshot() : null;
    if (snapshot == null) {
      return false;
    }
    boolean isSuspended = snapshot.servingState().isSuspended();
    snapshot.release();
    return isSuspended;
  }

  /** Makes the node close this replica and keep it closed, so that the controller replaces it. */
  public CompletableFuture<Void> enterQuarantine(Executor fileExecutor) {
    isQuarantined = true;
    return CompletableFuture.runAsync(directory::markQuarantined, fileExecutor);
  }

  public boolean isQuarantined() {
    return isQuarantined;
  }

  /** Returns why this replica must be closed, or null if it is running. */
  public @Nullable Throwable findFailure() {
    return isQuarantined ? directory.createQuarantineException() : group.getStatus().failure();
  }

  public boolean isClosed() {
    return isClosed;
  }

  /** Runs {@code task} on the writer thread after {@code delay}, unless the replica has closed. */
  public void scheduleWhileOpen(Duration delay, Runnable task) {
    writerExecutor.schedule(
        delay,
        () -> {
          if (!isClosed) {
            task.run();
          }
        });
  }

  /**
   * On the leader, appends {@code command}. Completes and fails like {@link
   * ReplicatedGroup#append}.
   */
  public CompletableFuture<CommandResult> appendCommand(ShardCommand command) {
    return group
        .append(
            ShardEntry.Command.create(command, stateMachine.getMetadata().getFeatureVersion())
                .encode())
        .thenApply(CommandResult.class::cast);
  }

  /** Makes client writes wait while {@code throttle} returns true. Call on the writer thread. */
  public void setWriteThrottle(BooleanSupplier throttle) {
    writeBatcher.setThrottle(throttle);
  }

  CompletableFuture<LeaderReply<BatchResult>> submitBatch(WriteBatch batch, boolean isAggregated) {
    return writeBatcher.submitBatch(batch, isAggregated);
  }

  AggregationAdvisor getAggregationAdvisor() {
    return writeBatcher.getAggregationAdvisor();
  }

  /** Appends a command of another node, if this replica is in a position to. */
  CompletableFuture<CommandResult> submitCommand(ShardCommand command) {
    if (!(command instanceof ShardCommand.TargetCommand
        || command instanceof ShardCommand.TargetSteps)) {
      return appendCommand(command);
    }
    return writerExecutor.submit(
        () -> {
          checkMovesEnabled();
          return command instanceof ShardCommand.Import request
              ? appendImport(request)
              : appendCommand(command);
        });
  }

  /**
   * Returns whether this replica leads a shard that is neither deleted nor suspended. Call on the
   * writer thread.
   */
  public boolean canRunMoves() {
    return group.getStatus().isLeader()
        && !stateMachine.getMetadata().getServingState().isSuspended();
  }

  /** Throws a 503 unless {@link #canRunMoves}. */
  public void checkMovesEnabled() {
    if (!canRunMoves()) {
      throw ErrorType.UNAVAILABLE.createException(
          "the replica of shard %s is not the leader, or is being recovered", shardId);
    }
  }

  /**
   * A replica that lacks the files copies a checkpoint from one that has applied the record, so a
   * majority of the voters that will apply it must have them. Only the leader knows those voters.
   */
  private CompletableFuture<CommandResult> appendImport(ShardCommand.Import request) {
    GroupStatus status = group.getStatus();
    long stagedVoterCount =
        status.voters().stream().filter(request.stagedReplicas()::contains).count();
    if (status.isLeader()
        && stagedVoterCount * 2 > status.voters().size()
        && !stateMachine.getImports().isPrepared(request.export())
        && !stateMachine.getMetadata().isExportObsolete(request.export())) {
      // This leader cannot download the files. The index varies the choice between attempts.
      List<NodeId> staged = request.stagedReplicas();
      var _ =
          group.transferLeadership(
              staged.get(Math.floorMod(group.getAppliedIndex(), staged.size())));
    }
    boolean isApplicable =
        !status.isChangingVoters()
            && stagedVoterCount * 2 > status.voters().size()
            && stateMachine.getImports().isPrepared(request.export());
    return appendCommand(
        isApplicable && status.isLeader()
            ? request
            : new ShardCommand.InspectImport(request.move()));
  }

  CompletableFuture<Void> close() {
    return writerExecutor.submit(
        () -> {
          isClosed = true;
          writeBatcher.close();
          stateMachine.notifyListeners();
          return group
              .close()
              .handle((_, _) -> stateMachine)
              .thenComposeAsync(ShardStateMachine::close, writerExecutor);
        });
  }

  private void onPublish() {
    fenceWait.recordTable(stateMachine.getMetadata().getPartitions());
    updateDocumentCount();
    if (!isSizeUpdateScheduled) {
      isSizeUpdateScheduled = true;
      int partitionCount = stateMachine.getMetadata().getPartitions().getStoredCount();
      scheduleWhileOpen(
          REPORT_INTERVAL.multipliedBy(1 + partitionCount / PARTITIONS_PER_REPORT_INTERVAL),
          this::updatePartitionSizes);
    }
  }

  /** Runs after each log entry, so it visits the partitions only when their table was replaced. */
  @SuppressWarnings("ReferenceEquality")
  private void updateDocumentCount() {
    ShardSnapshot snapshot = stateMachine.acquireSnapshot();
    if (snapshot == null) {
      return;
    }
    if (snapshot.partitions() != countedTable) {
      snapshot
          .partitions()
          .forEachChange(
              countedTable,
              (partition, state) -> {
                if (state.phase() == PartitionPhase.IMPORTING) {
                  importingPartitions.add(partition);
                } else {
                  importingPartitions.remove(partition);
                }
              });
      countedTable = snapshot.partitions();
    }
    long liveCount = snapshot.engine().getLiveDocumentCount();
    snapshot.release();
    for (PartitionId partition : importingPartitions) {
      liveCount -= stateMachine.getEngine().getPartitionStatistics(partition).documentCount();
    }
    documentCount = liveCount;
  }

  private void updatePartitionSizes() {
    isSizeUpdateScheduled = false;
    generationLoads =
        PartitionSizes.measureGenerations(
            stateMachine.getMetadata().getPartitions(), stateMachine.getEngine());
  }
}
