package com.kavra.search.replication.group.leader;

import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.NodeId;
import com.kavra.search.replication.FollowerProgress;
import com.kavra.search.replication.LogPosition;
import com.kavra.search.replication.OutcomeUnknownException;
import com.kavra.search.replication.RefusedException;
import com.kavra.search.replication.group.state.AppliedLog;
import com.kavra.search.replication.group.state.BacklogPolicy;
import com.kavra.search.replication.group.state.GroupContext;
import com.kavra.search.replication.group.state.GroupMessages;
import com.kavra.search.replication.group.state.GroupMessages.ProgressReport;
import com.kavra.search.replication.log.LogEntry;
import com.kavra.search.replication.log.ReplicatedLog;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica's view of who leads its group. On the leader it runs the leader's operations and
 * collects the followers' progress; on a follower it reports that progress.
 *
 * <p>Confined to the group's executor, except where a method says otherwise.
 */
public final class Leadership<R> {
  private static final Logger LOGGER = LoggerFactory.getLogger(Leadership.class);
  private static final long MAX_HEAP_BYTES = Runtime.getRuntime().maxMemory();

  private static final Duration BACKLOG_POLL_INTERVAL = Duration.ofMillis(10);

  private final GroupContext context;
  private final ReplicatedLog log;
  private final AppliedLog appliedLog;
  private final BooleanSupplier isApplyBlocked;
  private final Consumer<Throwable> failureHandler;
  private final AcknowledgementTracker tracker;
  private final LagThrottle lagThrottle;
  private final WriterSpeeds writerSpeeds;

  private boolean isPollingBacklog;
  private long term;
  private @Nullable NodeId leaderNode;
  private @Nullable GroupLeader<R> leader;
  private volatile List<FollowerProgress> followerProgress = List.of();

  /** Creates a view without a leader. {@code failureHandler} must stop the replica. */
  public Leadership(
      GroupContext context,
      ReplicatedLog log,
      AppliedLog appliedLog,
      BooleanSupplier isApplyBlocked,
      Consumer<Throwable> failureHandler) {
    this.context = context;
    this.log = log;
    this.appliedLog = appliedLog;
    this.isApplyBlocked = isApplyBlocked;
    this.failureHandler = failureHandler;
    writerSpeeds = new WriterSpeeds(context.getMonotonicNanos());
    tracker = new AcknowledgementTracker(context.getLocalNode(), log::getRevokedIndex);
    lagThrottle =
        new LagThrottle(context.settings().getMaxVoterLagBytes(), context.isServingSearches());
  }

  public long getTerm() {
    return term;
  }

  public @Nullable NodeId getLeaderNode() {
    return leaderNode;
  }

  public boolean isLeader() {
    return leader != null;
  }

  public boolean isReadyLeader() {
    return leader != null && leader.isReady();
  }

  public boolean isThrottled() {
    return leader != null
        && lagThrottle.isThrottled(appliedLog.getVoters().current(), context.getMonotonicNanos());
  }

  /** Called on any thread. */
  public List<FollowerProgress> getFollowerProgress() {
    return followerProgress;
  }

  public void recordLeader(long newTerm, @Nullable NodeId newLeader) {
    term = newTerm;
    leaderNode = newLeader;
    endLeadership("changed before the entry was quorum-applied");
    if (context.getLocalNode().equals(newLeader)) {
      leader = new GroupLeader<>(context, log, newTerm, appliedLog, tracker);
    }
  }

  public void forgetLeaderNode() {
    leaderNode = null;
  }

  public void endLeadership(String cause) {
    GroupLeader<R> formerLeader = leader;
    leader = null;
    if (formerLeader != null) {
      formerLeader.endTerm(cause);
    }
  }

  /** Returns the operation that appends {@code command}. Called on any thread. */
  public Function<GroupLeader<R>, CompletableFuture<R>> createAppend(byte[] command) {
    return current -> {
      lagThrottle.recordAppend(command.length);
      return current.append(command);
    };
  }

  /**
   * Unlike {@code SerialExecutor.submit}, passes failures on without a wrapper. Called on any
   * thread.
   */
  public <T> CompletableFuture<T> callLeader(
      Function<GroupLeader<R>, CompletableFuture<T>> operation) {
    CompletableFuture<T> result = new CompletableFuture<>();
    context.executor().execute(() -> startOperation(operation, result));
    return result;
  }

  public void runIfLeader(Consumer<GroupLeader<R>> action) {
    if (leader != null) {
      action.accept(leader);
    }
  }

  /** Keeps the {@code result} of an applied command for its caller, if this leader appended it. */
  public void recordResult(LogEntry entry, R result) {
    if (leader != null && leader.getTerm() == entry.term()) {
      leader.recordResult(entry.index(), result);
    }
  }

  public void recordAppliedEntry(LogEntry entry) {
    lagThrottle.recordAppliedEntry(entry.index(), entry.getSizeBytes());
    writerSpeeds.recordAppliedBytes(entry.getSizeBytes());
  }

  public void recordApplyTime(long nanos) {
    writerSpeeds.recordBusyNanos(nanos);
  }

  public void recordWriterSpeed(NodeId follower, GroupMessages.WriterSpeed report) {
    writerSpeeds.recordReport(
        follower,
        new WriterSpeeds.Speed(report.busyNanos(), report.appliedBytes()),
        context.getMonotonicNanos());
  }

  /**
   * Called at each tick. A voter reports its writer's speed, and a much slower leader hands over.
   */
  public void compareWriterSpeeds() {
    long nowNanos = context.getMonotonicNanos();
    WriterSpeeds.Speed speed = writerSpeeds.tryEndWindow(nowNanos);
    if (speed == null || !context.featureVersion().get().isAtLeast(FeatureVersion.V6)) {
      return;
    }
    if (leader != null) {
      List<NodeId> successors =
          writerSpeeds.listSuccessors(nowNanos).stream()
              .filter(
                  node ->
                      tracker.getReportedIndex(node)
                          >= appliedLog.getIndex() - BacklogPolicy.MAX_LAG_ENTRY_COUNT)
              .toList();
      if (!successors.isEmpty()) {
        LOGGER.info(
            "Passing the leadership of {} to one of {}, which apply its log much faster",
            context.groupId(),
            successors);
        var _ =
            log.resignLeadership(successors)
                .thenRunAsync(() -> writerSpeeds.recordHandover(nowNanos), context.executor());
      }
    } else if (leaderNode != null && appliedLog.mayBeLogVoter(context.getLocalNode())) {
      context
          .transport()
          .sendOneWay(
              leaderNode,
              GroupMessages.WRITER_SPEED,
              new GroupMessages.WriterSpeed(
                  context.groupId(), speed.busyNanos(), speed.appliedBytes()));
    }
  }

  /** Sends the published index and the backlog to the leader, if another node leads. */
  public void reportProgress(BacklogPolicy backlogPolicy, BooleanSupplier isRunning) {
    if (leaderNode != null && leader == null) {
      reportAppliedPosition();
      ProgressReport report =
          new ProgressReport(
              context.groupId(),
              appliedLog.getElection(),
              appliedLog.getPublishedState().appliedIndex(),
              backlogPolicy.getReportedBacklogBytes(),
              backlogPolicy.stateMachine().isBacklogStalled(),
              backlogPolicy.stateMachine().getReachedMemoryLimitBytes(),
              backlogPolicy.stateMachine().isHardMemoryLimitReached(),
              backlogPolicy.stateMachine().getFreeHeapBytes(),
              MAX_HEAP_BYTES);
      context.transport().sendOneWay(leaderNode, GroupMessages.PROGRESS, report);
      if (backlogPolicy.isFarBehind()
          && context.featureVersion().get().isAtLeast(FeatureVersion.V6)
          && log.hasSpaceForUnappliedEntries()) {
        context
            .transport()
            .sendOneWay(
                leaderNode,
                GroupMessages.STORED_INDEX,
                new GroupMessages.StoredIndex(context.groupId(), log.getDurableCommitIndex()));
      }
      if (report.backlogBytes() > 0 && !isPollingBacklog) {
        pollBacklog(backlogPolicy, isRunning);
      }
    }
  }

  private void reportAppliedPosition() {

    var report =
        new GroupMessages.AppliedPosition(
            context.groupId(), new LogPosition(appliedLog.getTerm(), appliedLog.getIndex()));
    for (NodeId voter : appliedLog.getLogVoters()) {
      if (!voter.equals(leaderNode) && !voter.equals(context.getLocalNode())) {
        context.transport().sendOneWay(voter, GroupMessages.APPLIED_POSITION, report);
      }
    }
  }

  /**
   * A leader that refuses writes sends no entry, so only the next tick would report the backlog's
   * end.
   */
  private void pollBacklog(BacklogPolicy backlogPolicy, BooleanSupplier isRunning) {
    isPollingBacklog = true;
    context
        .executor()
        .schedule(
            BACKLOG_POLL_INTERVAL,
            () -> {
              isPollingBacklog = false;
              if (!isRunning.getAsBoolean()) {
                return;
              }
              if (backlogPolicy.getReportedBacklogBytes() > 0) {
                pollBacklog(backlogPolicy, isRunning);
              } else {
                reportProgress(backlogPolicy, isRunning);
              }
            });
  }

  public void recordProgress(FollowerProgress progress) {
    tracker.recordProgress(progress, context.getMonotonicNanos());
    lagThrottle.recordProgress(
        progress.node(), progress.appliedIndex(), context.getMonotonicNanos());
    followerProgress = tracker.getFollowerProgress();
    runIfLeader(GroupLeader::advance);
  }

  public void recordStoredIndex(NodeId follower, long index) {
    lagThrottle.recordStoredIndex(follower, index);
  }

  public void expireReports() {
    tracker.expireReports(context.getMonotonicNanos());
    followerProgress = tracker.getFollowerProgress();
  }

  /** Like {@link #callLeader}, on the executor. Always completes {@code result}. */
  public <T> void startOperation(
      Function<GroupLeader<R>, CompletableFuture<T>> operation, CompletableFuture<T> result) {
    try {
      operation
          .apply(getReadyLeader())
          .whenComplete(
              (value, cause) -> {
                if (cause == null) {
                  result.complete(value);
                } else {
                  result.completeExceptionally(KavraException.unwrap(cause));
                }
              });
    } catch (RefusedException e) {
      result.completeExceptionally(e);
    } catch (RuntimeException e) {
      // The log may or may not hold the entry, so later results cannot be matched.
      failureHandler.accept(e);
      result.completeExceptionally(new OutcomeUnknownException(e.toString()));
    }
  }

  private GroupLeader<R> getReadyLeader() {
    if (leader == null || !leader.isReady() || isApplyBlocked.getAsBoolean()) {
      throw new RefusedException(
          RefusedException.Reason.NOT_LEADER,
          context.getLocalNode().equals(leaderNode) ? null : leaderNode,
          "node " + context.getLocalNode() + " does not lead " + context.groupId());
    }
    return leader;
  }
}
