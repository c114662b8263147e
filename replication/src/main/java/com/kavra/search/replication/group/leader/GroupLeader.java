package com.kavra.search.replication.group.leader;

import com.kavra.search.model.NodeId;
import com.kavra.search.replication.FollowerProgress;
import com.kavra.search.replication.OutcomeUnknownException;
import com.kavra.search.replication.RefusedException;
import com.kavra.search.replication.RefusedException.Reason;
import com.kavra.search.replication.ReplicatedGroup;
import com.kavra.search.replication.group.state.AppliedLog;
import com.kavra.search.replication.group.state.BacklogPolicy;
import com.kavra.search.replication.group.state.ElectionId;
import com.kavra.search.replication.group.state.GroupContext;
import com.kavra.search.replication.group.state.GroupRecord;
import com.kavra.search.replication.group.state.VoterState;
import com.kavra.search.replication.log.ReplicatedLog;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a replica does during one term as leader: appends commands, acknowledges them when they are
 * quorum-applied (I2), and changes voters. Discarded when the term ends.
 *
 * <p>Confined to the group's executor.
 */
public final class GroupLeader<R> {
  private static final Logger LOGGER = LoggerFactory.getLogger(GroupLeader.class);

  /** Covers the stop of a node of feature version 3, and its warm-up. */
  private final GroupContext context;

  private final ReplicatedLog log;
  private final long term;

  private final AppliedLog appliedLog;
  private final AcknowledgementTracker tracker;
  private final PendingAppends<R> pendingAppends;
  private final VoterChanger voterChanger;
  private @Nullable VoterState announcedVoters;
  private boolean hasEnded;
  private boolean hasAppendedElection;
  private boolean hasSkippedCommands;

  GroupLeader(
      GroupContext context,
      ReplicatedLog log,
      long term,
      AppliedLog appliedLog,
      AcknowledgementTracker tracker) {
    this.context = context;
    this.log = log;
    this.term = term;

    this.appliedLog = appliedLog;
    this.tracker = tracker;
    this.pendingAppends = new PendingAppends<>(context.phaseTimes());
    this.voterChanger = new VoterChanger(context, log, term, tracker, this::advance);
  }

  public long getTerm() {
    return term;
  }

  /** Returns whether every entry of earlier terms is applied, and the voters are known. */
  boolean isReady() {
    return hasAppendedElection
        && !hasSkippedCommands
        && appliedLog.getTerm() == term
        && appliedLog.getVoters().isKnown();
  }

  CompletableFuture<R> append(byte[] command) {
    if (command.length > ReplicatedGroup.MAX_COMMAND_BYTES) {
      throw new RefusedException(
          Reason.INVALID,
          null,
          "a command must be at most %d bytes, got %d"
              .formatted(ReplicatedGroup.MAX_COMMAND_BYTES, command.length));
    }
    checkMajority();
    checkCapacity();
    log.append(term, new GroupRecord.Command(command).encode());
    return pendingAppends.addCommand(command.length, context.getMonotonicNanos());
  }

  public CompletableFuture<Void> awaitQuorumApplied() {
    checkCapacity();
    CompletableFuture<Void> future =
        pendingAppends.addWaiter(appliedLog.getIndex(), context.getMonotonicNanos());
    advance();
    return future;
  }

  public CompletableFuture<List<NodeId>> changeVoters(long changeNumber, List<NodeId> target) {
    CompletableFuture<List<NodeId>> future =
        voterChanger.requestVoters(changeNumber, target, appliedLog);
    advance();
    return future;
  }

  public CompletableFuture<Void> resignLeadership() {
    return log.resignLeadership(tracker.sortByProgress(appliedLog.getVoters().current().stream()));
  }

  /** Records the result of a command that this leader appended. */
  public void recordResult(long index, R result) {
    if (!hasSkippedCommands) {
      pendingAppends.recordResult(index, result, context.getMonotonicNanos());
    }
  }

  /**
   * Reports that a checkpoint was installed. If it may cover pending commands, results can no
   * longer be matched with their futures, so this leader accepts nothing more and yields.
   */
  public void abandonCommands() {
    if (pendingAppends.hasUnappliedCommands()) {
      hasSkippedCommands = true;
      pendingAppends.failAll(context.getMonotonicNanos(), "the leader installed a checkpoint");
    }
  }

  /** Acts on new applied indexes, local or reported. */
  public void advance() {
    if (!hasEnded && !appliedLog.getVoters().equals(announcedVoters)) {
      announcedVoters = appliedLog.getVoters();
      log.setAcknowledgingVoters(announcedVoters.listAcknowledgingVoters());
    }
    if (hasEnded || appliedLog.getTerm() != term || !tryAppendElection()) {
      return;
    }
    long quorumAppliedIndex = tracker.computeQuorumAppliedIndex(appliedLog.getPublishedState());
    pendingAppends.acknowledge(quorumAppliedIndex, context.getMonotonicNanos());
    voterChanger.advance(appliedLog, quorumAppliedIndex);
    long appliedIndex = appliedLog.getIndex();
    if (quorumAppliedIndex < appliedIndex
        && tracker.hasRevokedReport(appliedIndex)
        && log.getLastPosition().index() == appliedIndex) {
      tryAppendNoOp();
    }
  }

  /** Gives the followers a later index to report. After a refusal, the next tick tries again. */
  private void tryAppendNoOp() {
    try {
      log.append(term, GroupRecord.createNoOp().encode());
    } catch (RefusedException e) {
      LOGGER.debug("The log of {} refused a no-op record", context.groupId(), e);
    }
  }

  /**
   * Returns whether the log holds this term's election record. It follows every entry of earlier
   * terms.
   */
  public boolean tryAppendElection() {
    if (!hasAppendedElection && appliedLog.getTerm() == term) {
      try {
        log.append(
            term,
            new GroupRecord.Election(
                    appliedLog.getElection().nonce(), ElectionId.generateNonce(context))
                .encode());
        hasAppendedElection = true;
      } catch (RefusedException _) {
        return false;
      }
    }
    return hasAppendedElection;
  }

  public void onTick(boolean isApplyBlocked, boolean isBacklogStalled) {
    pendingAppends.expireFutures(context.getMonotonicNanos());
    if (isApplyBlocked || hasSkippedCommands) {
      yieldLeadership(_ -> true);
    } else if (isBacklogStalled) {
      yieldLeadership(progress -> !progress.isBacklogStalled());
    } else if (!isReady()) {
      // A replica that has stored far more than it has applied can win an election.
      long minIndex = appliedLog.getIndex() + 4L * BacklogPolicy.MAX_LAG_ENTRY_COUNT;
      if (tracker.getFollowerProgress().stream()
          .anyMatch(progress -> progress.appliedIndex() > minIndex)) {
        yieldLeadership(progress -> progress.appliedIndex() > minIndex);
      }
    }
    advance();
  }

  /** Lets the eligible follower that has applied most take over. */
  private void yieldLeadership(Predicate<FollowerProgress> isEligible) {
    Stream<NodeId> candidates =
        tracker.getFollowerProgress().stream()
            .filter(isEligible)
            .filter(progress -> progress.appliedIndex() >= appliedLog.getIndex())
            .map(FollowerProgress::node);
    var _ = log.resignLeadership(tracker.sortByProgress(candidates));
  }

  /** Fails everything that is pending. */
  void endTerm(String cause) {
    hasEnded = true;
    String message = "the leader of " + context.groupId() + " " + cause;
    pendingAppends.failAll(context.getMonotonicNanos(), message);
    voterChanger.failRequest(new OutcomeUnknownException(message));
  }

  /**
   * Once a superseded voter has left the log, the log can commit entries that no majority of the
   * voters can acknowledge, so its own check does not suffice.
   */
  private void checkMajority() {
    VoterState state = appliedLog.getVoters();
    List<NodeId> voters = state.isConfirmed() ? state.current() : state.previous();
    if (!appliedLog.getLogVoters().containsAll(voters) && !tracker.hasReportingMajority(voters)) {
      throw new RefusedException(
          Reason.NO_MAJORITY,
          null,
          "no majority of the voters of " + context.groupId() + " reports to its leader");
    }
  }

  private void checkCapacity() {
    if (pendingAppends.isFull()) {
      throw new RefusedException(
          Reason.BUSY, null, "too many entries of " + context.groupId() + " are in flight");
    }
  }
}
