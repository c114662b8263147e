package com.kavra.search.replication.group;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.NodeId;
import com.kavra.search.replication.CheckpointRequiredException;
import com.kavra.search.replication.CorruptCheckpointException;
import com.kavra.search.replication.FollowerProgress;
import com.kavra.search.replication.GroupStatus;
import com.kavra.search.replication.LogEnd;
import com.kavra.search.replication.LogPosition;
import com.kavra.search.replication.PhaseTimes;
import com.kavra.search.replication.PhaseTimes.Phase;
import com.kavra.search.replication.ReadBarrierException;
import com.kavra.search.replication.RefusedException;
import com.kavra.search.replication.ReplicatedGroup;
import com.kavra.search.replication.StateMachine;
import com.kavra.search.replication.group.barrier.BarrierRoundScheduler;
import com.kavra.search.replication.group.barrier.LeaderlessBarrier;
import com.kavra.search.replication.group.barrier.ReadBarrier;
import com.kavra.search.replication.group.barrier.ReadIndexBarrier;
import com.kavra.search.replication.group.checkpoint.CheckpointFallback;
import com.kavra.search.replication.group.checkpoint.CheckpointInstaller;
import com.kavra.search.replication.group.checkpoint.CheckpointScheduler;
import com.kavra.search.replication.group.leader.GroupLeader;
import com.kavra.search.replication.group.leader.Leadership;
import com.kavra.search.replication.group.state.AppliedLog;
import com.kavra.search.replication.group.state.BacklogPolicy;
import com.kavra.search.replication.group.state.CommittedCommands;
import com.kavra.search.replication.group.state.ElectionId;
import com.kavra.search.replication.group.state.GroupCheckpoint;
import com.kavra.search.replication.group.state.GroupContext;
import com.kavra.search.replication.group.state.GroupMessages;
import com.kavra.search.replication.group.state.GroupMessages.CheckpointOffer;
import com.kavra.search.replication.group.state.GroupMessages.ProgressReport;
import com.kavra.search.replication.group.state.GroupRecord;
import com.kavra.search.replication.group.state.PublishedState;
import com.kavra.search.replication.group.state.VoterState;
import com.kavra.search.replication.log.LogCheckpoint;
import com.kavra.search.replication.log.LogEntry;
import com.kavra.search.replication.log.LogListener;
import com.kavra.search.replication.log.ReplicatedLog;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies a log to a state machine, and tells the leader, the read barrier and the checkpoint logic
 * about it. An applied index leaves this class only after the state machine has published it.
 *
 * <p>The public methods may be called from any thread, and move to the group's executor, to which
 * everything but the volatile fields is confined.
 */
final class GroupReplica<R> implements ReplicatedGroup<R>, CheckpointInstaller.Target {
  /** No memory limit counts the decoded form of a prefetched entry. */
  private static final int MAX_PREFETCHED_ENTRY_BYTES = 128 << 10;

  private static final Logger LOGGER = LoggerFactory.getLogger(GroupReplica.class);

  /** After this many bytes, the replica publishes and lets other tasks run. */
  private static final int MAX_APPLY_RUN_BYTES = 128 << 10;

  private final GroupContext context;
  private final ReplicatedLog log;
  private final StateMachine<R> stateMachine;
  private final AppliedLog appliedLog;
  private final Leadership<R> leadership;
  private final BacklogPolicy backlogPolicy;
  private final ReadBarrier barrier;
  private final RecoveryCheck recoveryCheck;
  private final CheckpointScheduler checkpointScheduler;
  private final CheckpointInstaller checkpointInstaller;
  private final CheckpointFallback checkpointFallback;
  private final CompletableFuture<Void> closeStart = new CompletableFuture<>();
  private final CompletableFuture<Void> closeCompletion = new CompletableFuture<>();

  private @Nullable Throwable failure;
  private volatile GroupStatus status;
  private boolean isApplyScheduled;
  private boolean isReplayPrepared;
  private boolean hasFollowerReachedMemoryLimit;

  GroupReplica(
      GroupContext context,
      ReplicatedLog log,
      StateMachine<R> stateMachine,
      GroupCheckpoint checkpoint,
      BarrierRoundScheduler roundScheduler) {
    this.context = context;
    this.log = log;
    this.stateMachine = stateMachine;
    appliedLog = new AppliedLog(checkpoint);
    backlogPolicy = new BacklogPolicy(context.getLocalNode(), log, stateMachine, appliedLog);
    Supplier<PublishedState> publishedState = appliedLog::getPublishedState;
    barrier =
        switch (context.settings().readBarrierMode()) {
          case LEADERLESS ->
              new LeaderlessBarrier(
                  context.groupId(),
                  context.getLocalNode(),
                  publishedState,
                  log::requestCommittedEntries,
                  roundScheduler);
          case READ_INDEX -> new ReadIndexBarrier(context, log, publishedState);
        };
    recoveryCheck = new RecoveryCheck(context, log, this::announceState);
    checkpointScheduler =
        new CheckpointScheduler(context, log, stateMachine, checkpoint, appliedLog::toCheckpoint);
    checkpointInstaller = new CheckpointInstaller(context, log, checkpointScheduler, this);
    leadership =
        new Leadership<>(
            context, log, appliedLog, checkpointInstaller::isApplyBlocked, this::stopAfterFailure);
    checkpointFallback =
        new CheckpointFallback(
            context, log, stateMachine, appliedLog, leadership, checkpointInstaller);
    status = createStatus();
  }

  @Override
  public CompletableFuture<R> append(byte[] command) {
    return leadership.callLeader(createAppend(command));
  }

  @Override
  public CompletableFuture<R> appendOnExecutor(byte[] command) {
    CompletableFuture<R> result = new CompletableFuture<>();
    leadership.startOperation(createAppend(command), result);
    return result;
  }

  private Function<GroupLeader<R>, CompletableFuture<R>> createAppend(byte[] command) {
    return leader -> {
      if (!log.hasDiskReserve() && stateMachine.needsDiskReserve(command)) {
        throw new RefusedException(
            RefusedException.Reason.DISK_FULL,
            null,
            "the leader or most voters of "
                + context.groupId()
                + " have too little free disk space");
      }
      return leadership.createAppend(command).apply(leader);
    };
  }

  @Override
  public boolean isThrottled() {
    return leadership.isThrottled();
  }

  @Override
  public CompletableFuture<Void> awaitQuorumApplied() {
    return leadership.callLeader(GroupLeader::awaitQuorumApplied);
  }

  @Override
  public CompletableFuture<Void> awaitReadBarrier() {
    if (getBarrierIndex() == GroupMessages.NO_INDEX) {
      String message = "the replica of " + context.groupId() + " on node " + context.getLocalNode();
      return CompletableFuture.failedFuture(
          new ReadBarrierException(null, message + " is closed or still catching up"));
    }
    return barrier.await();
  }

  @Override
  public CompletableFuture<List<NodeId>> changeVoters(long changeNumber, List<NodeId> newVoters) {
    return leadership.callLeader(current -> current.changeVoters(changeNumber, newVoters));
  }

  @Override
  public void setLearners(List<NodeId> learners) {
    log.setLearners(learners);
  }

  @Override
  public LogPosition getLastLogPosition() {
    return log.getLastPosition();
  }

  @Override
  public void readUnappliedCommands(BiConsumer<LogPosition, byte[]> consumer) {
    if (!isRunning()) {
      return;
    }
    for (List<LogEntry> entries = log.readStored(appliedLog.getIndex() + 1, MAX_APPLY_RUN_BYTES);
        !entries.isEmpty();
        entries = log.readStored(entries.getLast().index() + 1, MAX_APPLY_RUN_BYTES)) {
      for (LogEntry entry : entries) {
        if (entry instanceof LogEntry.Data data
            && GroupRecord.decode(data.payload()) instanceof GroupRecord.Command(byte[] command)) {
          consumer.accept(new LogPosition(entry.term(), entry.index()), command);
        }
      }
    }
  }

  @Override
  public void applyEntriesUpTo(LogPosition position) {
    log.recordCommittedPosition(position);
    checkpointInstaller.cancelRequestForStateMachine();
    applyCommittedEntries();
  }

  @Override
  public CompletableFuture<Void> forceSoleVoter(
      long changeNumber,
      List<byte[]> commands,
      List<NodeId> checkpointPeers,
      long peerCommitIndex) {
    return callRunning(
        () -> {
          recoveryCheck.discardReadIndexAfter(log.getLastPosition().index());
          checkpointInstaller.restartWithSurvivors(checkpointPeers, peerCommitIndex);
          return new ForcedVoterChange(context, log, appliedLog, this::isRunning)
              .start(changeNumber, commands)
              .thenRun(checkpointInstaller::clearSurvivors);
        });
  }

  @Override
  public CompletableFuture<Void> transferLeadership(NodeId target) {
    return runTransfer(_ -> log.transferLeadership(target));
  }

  @Override
  public CompletableFuture<Void> resignLeadership() {
    return runTransfer(GroupLeader::resignLeadership);
  }

  private CompletableFuture<Void> runTransfer(
      Function<GroupLeader<R>, CompletableFuture<Void>> transfer) {
    return leadership.callLeader(
        leader -> transfer.apply(leader).whenCompleteAsync((_, _) -> {}, context.executor()));
  }

  @Override
  public CompletableFuture<Void> writeCheckpoint() {
    return callRunning(() -> checkpointScheduler.ensureCheckpoint(appliedLog.getIndex()))
        .thenAccept(_ -> {});
  }

  @Override
  public GroupStatus getStatus() {
    return status;
  }

  @Override
  public PhaseTimes getPhaseTimes() {
    return context.phaseTimes();
  }

  @Override
  public boolean isStalled() {
    return log.isStalled() || stateMachine.isBacklogStalled();
  }

  @Override
  public boolean isCopyingCheckpoint() {
    return checkpointInstaller.isCopying();
  }

  @Override
  public boolean needsCheckpoint() {
    return checkpointInstaller.hasBlockedEntry();
  }

  @Override
  public boolean isWaitingForNewerLog() {
    return status.leader() == null && log.lacksAppliedEntries();
  }

  @Override
  public LogEnd getLogEnd() {
    return log.getLogEnd();
  }

  @Override
  public List<NodeId> listAwaitedVoters() {
    return log.listAwaitedVoters();
  }

  @Override
  public boolean lacksSpaceToJoin() {
    return log.lacksSpaceToJoin();
  }

  @Override
  public boolean hasCaughtUp() {
    return log.hasCaughtUp();
  }

  @Override
  public long getVoterChangeNumber() {
    return appliedLog.getPublishedState().voters().changeNumber();
  }

  @Override
  public long getAppliedIndex() {
    return appliedLog.getPublishedState().appliedIndex();
  }

  @Override
  public List<FollowerProgress> getFollowerProgress() {
    return status.isLeader() ? leadership.getFollowerProgress() : List.of();
  }

  @Override
  public CompletableFuture<Void> close() {
    context.executor().execute(this::closeOnExecutor);
    return closeCompletion;
  }

  /** Completes when the replica stops answering its peers. */
  CompletableFuture<Void> getCloseStart() {
    return closeStart;
  }

  /** Returns this replica's answer to a read barrier. Called on any thread. */
  long getBarrierIndex() {
    PublishedState state = appliedLog.getPublishedState();
    return state.isRecovered() && !closeStart.isDone()
        ? state.appliedIndex()
        : GroupMessages.NO_INDEX;
  }

  /** Answers {@link GroupMessages#BLOCKED_INDEX}. Called on any thread. */
  long getBlockedIndex() {
    return status.failure() == null
        ? checkpointInstaller.getBlockedIndex()
        : GroupMessages.NO_INDEX;
  }

  /** Called on any thread. */
  void receiveProgress(NodeId follower, ProgressReport report) {
    FollowerProgress progress =
        new FollowerProgress(
            follower,
            report.appliedIndex(),
            report.backlogBytes(),
            report.isBacklogStalled(),
            report.reachedMemoryLimitBytes(),
            report.isHardMemoryLimitReached(),
            report.freeHeapBytes(),
            report.maxHeapBytes());
    context.executor().execute(() -> recordProgress(progress, report.election()));
  }

  /** Called on any thread. */
  void receiveStoredIndex(NodeId follower, long index) {
    context.executor().execute(() -> leadership.recordStoredIndex(follower, index));
  }

  /** Called on any thread. */
  void receiveWriterSpeed(NodeId follower, GroupMessages.WriterSpeed report) {
    context.executor().execute(() -> leadership.recordWriterSpeed(follower, report));
  }

  /** Called on any thread, also under the log's lock. */
  boolean isFarBehind() {
    return backlogPolicy.isFarBehind();
  }

  /** Called on any thread. */
  void receiveAppliedPosition(LogPosition position) {
    log.recordPeerAppliedPosition(position);
  }

  /** Called on any thread. */
  CompletableFuture<CheckpointOffer> leaseCheckpoint(
      NodeId peer, GroupMessages.CheckpointRequest request) {
    if (request.committedPosition() != null) {
      log.recordCommittedPosition(request.committedPosition());
    }
    return callRunning(() -> checkpointScheduler.leaseCheckpoint(peer, request.minimumIndex()));
  }

  /** Returns the result of {@link StateMachine#hasFiles}. Called on any thread. */
  CompletableFuture<Boolean> checkFiles(byte[] command) {
    return CompletableFuture.supplyAsync(
        () -> stateMachine.hasFiles(command), context.fileExecutor());
  }

  /** Called on any thread. */
  void renewCheckpointLease(NodeId peer) {
    context.executor().execute(() -> checkpointScheduler.renewLease(peer));
  }

  /** Called on any thread. */
  void renewLogLease(NodeId peer, long neededIndex) {
    context.executor().execute(() -> checkpointScheduler.renewLogLease(peer, neededIndex));
  }

  /** Called on any thread. */
  void endCheckpointLease(NodeId peer) {
    context.executor().execute(() -> checkpointScheduler.endLease(peer));
  }

  /**
   * Stops this replica if {@code peer} is right that its files are damaged. Called on any thread.
   */
  void verifyCheckpoint(NodeId peer) {
    callRunning(() -> checkpointScheduler.verifyCheckpoint(peer))
        .whenCompleteAsync(
            (_, cause) -> {
              if (cause != null
                  && KavraException.unwrap(cause) instanceof CorruptCheckpointException damage) {
                stopAfterFailure(damage);
              }
            },
            context.executor());
  }

  void start() {
    if (isRunning()) {
      // The checkpoint may cover the whole log, in which case no entry follows to publish it.
      stateMachine.publish(appliedLog.getIndex());
      stateMachine.onStatusChanged(status);
      context.executor().schedule(GroupContext.TICK_INTERVAL, this::runTick);
    }
  }

  void recordLeader(long newTerm, @Nullable NodeId newLeader) {
    if (!isRunning()) {
      return;
    }
    leadership.recordLeader(newTerm, newLeader);
    if (newLeader == null) {
      recoveryCheck.stop();
    } else {
      recoveryCheck.start();
    }
    announceState();
  }

  CompletableFuture<LogCheckpoint> installCheckpointForLog(long minimumIndex) {
    checkRunning();
    return checkpointInstaller.requestForLog(minimumIndex);
  }

  @Override
  public void applyCommittedEntries() {
    if (!isRunning()) {
      return;
    }
    long startNanos = context.getMonotonicNanos();
    try {
      checkpointInstaller.installIfReady();
      if (checkpointInstaller.isApplyBlocked()
          || backlogPolicy.shouldPauseApplying(leadership.isLeader())
          || !applyRunWithinBudget()) {
        return;
      }
      stateMachine.publish(appliedLog.getIndex());
    } catch (RuntimeException | Error e) {
      stopAfterFailure(e);
      return;
    }
    long applyNanos = context.getMonotonicNanos() - startNanos;
    context.phaseTimes().recordDuration(Phase.WRITER_APPLY, applyNanos);
    leadership.recordApplyTime(applyNanos);
    announceState();
    log.setUnflushedBytes(stateMachine.getUnflushedBytes());
    checkpointScheduler.checkLogSize(appliedLog.getIndex());
  }

  @Override
  public GroupCheckpoint getAppliedState() {
    return appliedLog.toCheckpoint();
  }

  @Override
  public List<NodeId> getPeers() {
    return Stream.concat(
            Stream.ofNullable(leadership.getLeaderNode()), appliedLog.streamKnownVoters(log))
        .filter(node -> !node.equals(context.getLocalNode()))
        .distinct()
        .toList();
  }

  @Override
  public void onCheckpointInstalled(GroupCheckpoint checkpoint) {
    appliedLog.restoreCheckpoint(checkpoint);
    if (isRunning()) {
      leadership.runIfLeader(GroupLeader::abandonCommands);
      stateMachine.publish(appliedLog.getIndex());
      announceState();
    }
  }

  /** Stops applying and leading. What was published stays readable until {@link #close}. */
  @Override
  public void stopAfterFailure(Throwable cause) {
    if (!isRunning()) {
      return;
    }
    LOGGER.error("The replica of {} has stopped", context.groupId(), cause);
    failure = cause;
    leadership.forgetLeaderNode();
    stopWork("stopped: " + cause);
    updateStatus();
  }

  /** Implements {@link LogListener#onAppend}. Thread-safe. */
  void prefetchEntries(List<LogEntry> entries) {
    stateMachine.prefetchCommands(
        () ->
            entries.stream()
                .filter(entry -> entry.getSizeBytes() <= MAX_PREFETCHED_ENTRY_BYTES)
                .map(GroupRecord::findCommand)
                .filter(Objects::nonNull)
                .toList());
  }

  /** Like {@link #applyRun}, but postpones the run while other replicas use the node's budget. */
  private boolean applyRunWithinBudget() {
    long runBytes = log.measureCommitted(appliedLog.getIndex() + 1, MAX_APPLY_RUN_BYTES);
    Runnable grantAction = () -> context.executor().execute(this::applyGrantedRun);
    if (runBytes == 0
        || !context.applyBudget().tryReserve(context.groupId(), runBytes, grantAction)) {
      return false;
    }
    try {
      return applyRun();
    } finally {
      context.applyBudget().release(context.groupId());
    }
  }

  /**
   * Each run schedules the next, and each commit starts a run. Without the flag, the executor's
   * queue would grow for as long as the replica lags, and delay the installation of flushes.
   */
  private void scheduleApply() {
    if (!isApplyScheduled) {
      isApplyScheduled = true;
      context
          .executor()
          .execute(
              () -> {
                isApplyScheduled = false;
                applyCommittedEntries();
              });
    }
  }

  private void applyGrantedRun() {
    try {
      applyCommittedEntries();
    } finally {
      // Applying may have been blocked or paused during the wait.
      context.applyBudget().release(context.groupId());
    }
  }

  /** Applies the next committed entries, and returns whether there were any. */
  private boolean applyRun() {
    long startIndex = appliedLog.getIndex();
    long runBytes = 0;
    for (LogEntry entry : log.readCommitted(startIndex + 1, MAX_APPLY_RUN_BYTES)) {
      try {
        if (entry instanceof LogEntry.Data data && !tryApplyRecord(data)) {
          break;
        }
      } catch (CheckpointRequiredException e) {
        LOGGER.info(
            "Cannot apply entry {} of {}: {}", entry.index(), context.groupId(), e.getMessage());
        checkpointInstaller.requestForStateMachine(entry.index());
        break;
      }
      appliedLog.advanceTo(entry);
      checkpointScheduler.recordAppliedEntry(entry);
      leadership.recordAppliedEntry(entry);
      runBytes += entry.getSizeBytes();
    }
    if (runBytes > 0) {
      // The log may return fewer bytes than it has, and does not announce those entries again.
      scheduleApply();
    }
    return runBytes > 0;
  }

  /** Returns false if the outcome depends on entries that the log has yet to receive. */
  private boolean tryApplyRecord(LogEntry.Data entry) {
    VoterState voters = appliedLog.getVoters();
    switch (GroupRecord.decode(entry.payload())) {
      case GroupRecord.Command(byte[] command) -> {
        if (!isReplayPrepared) {
          // Read first, because the commit index can advance during the call.
          boolean isLogComplete = recoveryCheck.isReadIndexCommitted(appliedLog);
          if (!stateMachine.prepareReplay(new CommittedCommands(log, entry.index()))
              && !isLogComplete) {
            return false;
          }
          isReplayPrepared = true;
        }
        leadership.recordResult(entry, stateMachine.apply(entry.index(), command));
        checkpointScheduler.recordAppliedCommand(command);
      }
      case GroupRecord.Voters record ->
          appliedLog.setVoters(voters.withVoters(record, entry.index()));
      case GroupRecord.Election(long previousNonce, long nonce) -> {
        if (previousNonce != appliedLog.getElection().nonce()
            && !ForcedVoterChange.isCommittedAfter(log, entry.index())) {
          if (!recoveryCheck.isReadIndexCommitted(appliedLog)) {
            return false;
          }
          throw ElectionId.createDivergenceException(
              context.groupId(), appliedLog.getElection().term());
        }
        appliedLog.setElection(new ElectionId(entry.term(), nonce));
      }
      case GroupRecord.ForcedRecovery _ -> {}
      case GroupRecord.VotersConfirmed(long votersIndex) ->
          appliedLog.setVoters(voters.withConfirmation(votersIndex));
    }
    return true;
  }

  /** Passes the state that the state machine has published on to everyone who waits for it. */
  private void announceState() {
    if (!isRunning()) {
      return;
    }
    appliedLog.publish(recoveryCheck.isRecovered(appliedLog));
    if (appliedLog.mayBeLogVoter(context.getLocalNode())) {
      leadership.reportProgress(backlogPolicy, this::isRunning);
    }
    barrier.onPublished();
    leadership.runIfLeader(GroupLeader::tryAppendElection);
    updateStatus();
    leadership.runIfLeader(GroupLeader::advance);
  }

  private void recordProgress(FollowerProgress progress, ElectionId election) {
    if (election.term() == appliedLog.getElection().term()
        && !election.equals(appliedLog.getElection())) {
      stopAfterFailure(ElectionId.createDivergenceException(context.groupId(), election.term()));
      return;
    }
    checkpointScheduler.recordPeerProgress(progress.node(), progress.appliedIndex());

    // Spares the log's lock in a group that has never reached the limit.
    hasFollowerReachedMemoryLimit |= progress.reachedMemoryLimitBytes() > 0;
    boolean cannotMerge =
        hasFollowerReachedMemoryLimit
            && log.setFollowerAtMemoryLimit(progress.node(), progress.isHardMemoryLimitReached());
    leadership.recordProgress(cannotMerge ? progress.withoutMemoryLimits() : progress);
  }

  private void runTick() {
    if (!isRunning()) {
      return;
    }
    try {
      stateMachine.onTick(context.getMonotonicNanos());
      checkpointScheduler.onTick();
    } catch (RuntimeException e) {
      stopAfterFailure(e);
      return;
    }
    context.executor().schedule(GroupContext.TICK_INTERVAL, this::runTick);
    leadership.reportProgress(backlogPolicy, this::isRunning);
    backlogPolicy.probeDiskIfBacklogged();
    log.setUnflushedBytes(stateMachine.getUnflushedBytes());
    checkpointFallback.requestCheckpointIfPaused(backlogPolicy.isPausedForMemory());
    scheduleApply();
    leadership.expireReports();
    leadership.compareWriterSpeeds();
    checkpointFallback.waiveCheckpointIfUnavailable(getPeers());
    checkpointInstaller.onTick();
    leadership.runIfLeader(
        leader ->
            leader.onTick(checkpointInstaller.isApplyBlocked(), stateMachine.isBacklogStalled()));
  }

  private void updateStatus() {
    GroupStatus newStatus = createStatus();
    if (!newStatus.equals(status)) {
      status = newStatus;
      stateMachine.onStatusChanged(newStatus);
    }
  }

  private GroupStatus createStatus() {
    return new GroupStatus(
        leadership.getTerm(),
        leadership.getLeaderNode(),
        leadership.isReadyLeader(),
        appliedLog.getVoters().current(),
        appliedLog.getVoters().index(),
        appliedLog.isChangingVoters(),
        appliedLog.getPublishedState().isRecovered(),
        failure);
  }

  private void closeOnExecutor() {
    if (closeStart.complete(null)) {
      stopWork("was closed")
          .whenCompleteAsync((_, _) -> closeCompletion.complete(null), context.executor());
      status = createStatus();
    }
  }

  private CompletableFuture<Void> stopWork(String cause) {
    context.applyBudget().cancel(context.groupId());
    leadership.endLeadership(cause);
    recoveryCheck.stop();
    return CompletableFuture.allOf(
        checkpointScheduler.close(), checkpointInstaller.close(), log.close());
  }

  private boolean isRunning() {
    return failure == null && !closeStart.isDone();
  }

  private void checkRunning() {
    if (!isRunning()) {
      throw ErrorType.UNAVAILABLE.createException("group %s has stopped", context.groupId());
    }
  }

  private <T> CompletableFuture<T> callRunning(Supplier<CompletableFuture<T>> operation) {
    return context
        .executor()
        .submit(
            () -> {
              checkRunning();
              return operation.get();
            });
  }
}
