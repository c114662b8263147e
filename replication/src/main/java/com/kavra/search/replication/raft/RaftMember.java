package com.kavra.search.replication.raft;

import com.google.common.util.concurrent.MoreExecutors;
import com.kavra.search.model.NodeId;
import com.kavra.search.replication.LogPosition;
import com.kavra.search.replication.LostEntriesException;
import com.kavra.search.replication.RefusedException;
import com.kavra.search.replication.log.LogCheckpoint;
import com.kavra.search.replication.log.LogEntry;
import com.kavra.search.replication.log.LogListener;
import com.kavra.search.replication.raft.RaftMessage.Append;
import com.kavra.search.replication.raft.RaftMessage.AppendResponse;
import com.kavra.search.replication.raft.RaftMessage.CatchUpRequest;
import com.kavra.search.replication.raft.RaftMessage.CheckpointNotice;
import com.kavra.search.replication.raft.RaftMessage.CommittedEntries;
import com.kavra.search.replication.raft.RaftMessage.LeaderHeader;
import com.kavra.search.replication.raft.RaftMessage.MemberKind;
import com.kavra.search.replication.raft.RaftMessage.VoteRequest;
import com.kavra.search.replication.raft.RaftMessage.VoteResponse;
import com.kavra.search.replication.raft.storage.LogStore;
import com.kavra.search.scheduler.SerialExecutor.ScheduledTask;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's member of a Raft group: the state and rules that hold in every {@link Role}, which are
 * terms, voting and the commit index. Uses pre-votes, and changes voters one at a time.
 *
 * <p>Guarded by the lock of its {@link LogStore}. An unexpected exception stops the member, because
 * its state may be half updated.
 */
final class RaftMember implements LogStore.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftMember.class);

  /** Limits leadership transfers in a group where every node loses packets or stalls briefly. */
  private static final long MIN_TRANSFER_INTERVAL_NANOS = Duration.ofMinutes(2).toNanos();

  private static final int MAX_TIMEOUT_DOUBLINGS = 4;

  private final RaftContext context;
  private final LogStore store;
  private final LogListener listener;
  private final LogStallDetector stallDetector;
  private final PeerCatchUp peerCatchUp;
  private final ElectionGuard electionGuard;
  private final Executor catchUpExecutor;
  private final long startNanos;

  /** The node knew the log to be committed up to here when it was opened. */
  private final long initialCommitIndex;

  private final CompletableFuture<Void> stopCompletion = new CompletableFuture<>();

  private Role role;
  private long commitIndex;
  private @Nullable NodeId leaderNode;
  private long announcedTerm;
  private int leaderlessTermCount;
  private long firstUnreleasedIndex;
  private long firstNeededIndex;
  private List<NodeId> learners = List.of();
  private List<List<NodeId>> acknowledgingVoters = List.of();
  private long lastTransferNanos;

  private @Nullable ScheduledTask timer;
  private boolean isVoteResponsePending;
  private boolean isInstallingCheckpoint;

  RaftMember(
      RaftContext context,
      LogStore store,
      LogListener listener,
      long checkpointIndex,
      long initialCommitIndex) {
    this.initialCommitIndex = initialCommitIndex;
    this.context = context;
    this.store = store;
    this.listener = listener;
    this.catchUpExecutor = MoreExecutors.newSequentialExecutor(context.diskExecutor());
    this.startNanos = context.getMonotonicNanos();
    this.stallDetector = new LogStallDetector(store, listener);
    this.peerCatchUp = new PeerCatchUp(this);
    this.electionGuard = new ElectionGuard(this, listener);
    this.lastTransferNanos = startNanos - MIN_TRANSFER_INTERVAL_NANOS;
    this.commitIndex = checkpointIndex;
    this.role = new Follower(this, null);
  }

  CompletableFuture<Void> start() {
    store.setListener(this);
    checkHealthPeriodically();
    electionGuard.start();
    boolean isSoleVoter = getVoters().equals(List.of(context.getLocalNode()));
    changeRole(isSoleVoter || isFoundingLeader() ? Candidate.forPreVote(this) : role, null);
    return stopCompletion;
  }

  void stop() {
    if (stopCompletion.complete(null)) {
      role.stop();
      leaderNode = null;
    }
  }

  /** Runs {@code task} under the lock, unless the member has stopped. Called on any thread. */
  void runIfActive(Runnable task) {
    synchronized (store) {
      try {
        if (!stopCompletion.isDone()) {
          task.run();
        }
      } catch (RuntimeException e) {
        onStorageFailure(e);
      }
    }
  }

  RaftContext getContext() {
    return context;
  }

  LogStore getStore() {
    return store;
  }

  long getTerm() {
    return store.getVote().term();
  }

  ElectionGuard getElectionGuard() {
    return electionGuard;
  }

  LogPosition getLastPosition() {
    return new LogPosition(store.getMetadata().getLastTerm(), store.getMetadata().getLastIndex());
  }

  long getCommitIndex() {
    return commitIndex;
  }

  List<NodeId> getVoters() {
    return store.getMetadata().getVoters();
  }

  @Nullable NodeId getLeaderNode() {
    return leaderNode;
  }

  List<NodeId> getLearners() {
    return learners;
  }

  void setLearners(List<NodeId> newLearners) {
    learners = newLearners;
  }

  List<List<NodeId>> getAcknowledgingVoters() {
    return acknowledgingVoters;
  }

  void setAcknowledgingVoters(List<List<NodeId>> voterSets) {
    acknowledgingVoters = voterSets;
  }

  boolean mayTransferLeadershipAgain() {
    return context.getMonotonicNanos() - lastTransferNanos >= MIN_TRANSFER_INTERVAL_NANOS;
  }

  void recordLeadershipTransfer(String impairment) {
    lastTransferNanos = context.getMonotonicNanos();
    LOGGER.warn("This node handed over {} because {}", context.groupId(), impairment);
  }

  boolean isStalled() {
    return stallDetector.isStalled();
  }

  boolean isHung() {
    return stallDetector.isHung();
  }

  boolean canLead() {
    return store.getVote().isAdmitted()
        && !isStalled()
        && getVoters().contains(context.getLocalNode());
  }

  /** Returns whether a leader that could continue may hand over to this member. */
  boolean isFitToLead() {
    return !store.isDiskAlmostFull()
        && !stallDetector.hasStalledRecently()
        && listener.isNodeHealthy();
  }

  Leader requireLeader() {
    if (role instanceof Leader leader && !stopCompletion.isDone()) {
      return leader;
    }
    throw new RefusedException(
        RefusedException.Reason.NOT_LEADER,
        leaderNode,
        "node " + context.getLocalNode() + " does not lead " + context.groupId());
  }

  boolean setFollowerAtMemoryLimit(NodeId follower, boolean isAtLimit) {
    return role instanceof Leader leader && leader.setFollowerAtMemoryLimit(follower, isAtLimit);
  }

  long getRevokedIndex(NodeId follower) {
    return role instanceof Leader leader ? leader.getRevokedIndex(follower) : Long.MAX_VALUE;
  }

  boolean isMajority(Predicate<NodeId> isCounted) {
    return isMajority(getVoters(), isCounted);
  }

  static boolean isMajority(List<NodeId> voters, Predicate<NodeId> isCounted) {
    return voters.stream().filter(isCounted).count() > voters.size() / 2;
  }

  /** Returns whether this is the first voter of a new group, which need not wait for a timeout. */
  boolean isFoundingLeader() {
    return store.getMetadata().getLastIndex() == 0
        && getVoters().indexOf(context.getLocalNode()) == 0
        && context.getMonotonicNanos() - startNanos < context.getElectionTimeoutNanos();
  }

  long drawElectionTimeoutNanos() {
    long timeoutNanos = context.getElectionTimeoutNanos();
    return timeoutNanos + context.random().nextLong(timeoutNanos);
  }

  /**
   * Returns how long to wait for the outcome of the current term's election. It doubles with each
   * term that has had no leader, so that it outlasts the slowest disk that must store a vote.
   */
  long drawVoteTimeoutNanos() {
    return drawElectionTimeoutNanos()
        << Math.clamp(leaderlessTermCount - 1, 0, MAX_TIMEOUT_DOUBLINGS);
  }

  void setTerm(long term, @Nullable NodeId votedFor) {
    leaderlessTermCount += term > getTerm() ? 1 : 0;
    isVoteResponsePending = false;
    store.setVote(store.getVote().withTerm(term, votedFor));
  }

  void announceAppend(List<LogEntry> entries) {
    listener.onAppend(entries);
  }

  /**
   * Stops this member if the entry at {@code index}, for which the leader has committed another
   * one, was committed too. Raft excludes that, unless the leader's voters have lost entries.
   */
  void checkEntryReplaceable(long index) {
    if (index <= Math.max(commitIndex, initialCommitIndex)) {
      throw new LostEntriesException(
          "the leader of %s lacks entry %d, which this replica has committed; a disk was rolled back, or a recovery lost it"
              .formatted(context.groupId(), index));
    }
  }

  void advanceCommitIndex(long index) {
    if (index > commitIndex) {
      commitIndex = index;
      listener.onCommit();
    }
  }

  /** Discards the entries before {@code index}, as soon as no member needs them. */
  void releaseEntriesBefore(long index) {
    firstUnreleasedIndex = Math.min(index, commitIndex + 1);
    if (role instanceof Leader leader) {
      firstNeededIndex = leader.getFirstNeededIndex();
    }
    store.discardBefore(
        store.hasCatchUpSpace()
            ? Math.min(firstUnreleasedIndex, firstNeededIndex)
            : firstUnreleasedIndex);
  }

  /** Runs one read for a lagging member at a time, because appends wait for the same lock. */
  Executor getCatchUpExecutor() {
    return catchUpExecutor;
  }

  /** See {@link RaftMessage.LeaderHeader#firstNeededIndex}. */
  long getFirstNeededIndex() {
    return firstNeededIndex;
  }

  void setFirstNeededIndex(long index) {
    firstNeededIndex = index;
  }

  void changeRole(Role newRole, @Nullable NodeId newLeader) {
    Role oldRole = role;
    role = newRole;
    if (newLeader != null) {
      leaderlessTermCount = 0;
      electionGuard.recordLeader();
    }
    if (!Objects.equals(newLeader, leaderNode)
        || (newLeader != null && announcedTerm != getTerm())) {
      leaderNode = newLeader;
      announcedTerm = getTerm();
      if (newRole instanceof Leader) {
        LOGGER.info("Leading {} in term {}", context.groupId(), getTerm());
      }
      listener.onLeaderChanged(getTerm(), newLeader);
    }
    oldRole.stop();
    newRole.start();
    runTimer();
  }

  void receiveMessage(NodeId sender, RaftMessage message) {
    switch (message) {
      case Append append -> receiveFromLeader(sender, append.header(), message);
      case CheckpointNotice notice -> receiveFromLeader(sender, notice.header(), message);
      case RaftMessage.KeepAlive(long term) -> {
        if (term == getTerm() && sender.equals(leaderNode)) {
          role.receiveMessage(sender, message);
        }
      }
      case VoteRequest request -> receiveVoteRequest(sender, request);
      case CatchUpRequest request -> peerCatchUp.receiveRequest(sender, request);
      case CommittedEntries entries -> {
        if (role instanceof Follower) {
          peerCatchUp.receiveEntries(entries);
        }
      }
      case VoteResponse response when response.isPreVote() && response.isGranted() ->
          role.receiveMessage(sender, message);
      default -> {
        if (message.term() > getTerm()) {
          followUnknownLeader(message.term());
        } else if (message.term() == getTerm()) {
          role.receiveMessage(sender, message);
        }
      }
    }
  }

  void abandonJoiner() {
    if (role instanceof Leader leader) {
      leader.abandonJoinerIf(_ -> true, "has abandoned");
    }
  }

  void requestCommittedEntries(NodeId peer, long index) {
    if (role instanceof Follower follower) {
      peerCatchUp.requestEntries(peer, index, follower.getLastContactNanos());
    }
  }

  /** Commits up to {@code position} if the log has that entry. A leader learns it by itself. */
  void recordCommittedPosition(LogPosition position) {
    if (!(role instanceof Leader)
        && store.getMetadata().getTerm(position.index()) == position.term()) {
      advanceCommitIndex(position.index());
    }
  }

  /** Has the state machine install a checkpoint, unless it is doing so already. */
  void requestCheckpoint(long minimumIndex) {
    if (!isInstallingCheckpoint) {
      isInstallingCheckpoint = true;
      listener
          .installCheckpoint(minimumIndex)
          .whenComplete((checkpoint, _) -> runIfActive(() -> finishInstall(checkpoint)));
    }
  }

  @Override
  public void onSynced() {
    runIfActive(
        () -> {
          NodeId candidate = store.getVote().votedFor();
          if (isVoteResponsePending && store.isVoteDurable() && candidate != null) {
            isVoteResponsePending = false;
            context.sendMessage(candidate, new VoteResponse(getTerm(), false, true));
          }
          role.onSynced();
        });
  }

  @Override
  public void onStorageFailure(Throwable cause) {
    if (!stopCompletion.isDone()) {
      stop();
      listener.onFailure(cause);
    }
  }

  private void receiveFromLeader(NodeId sender, LeaderHeader header, RaftMessage message) {
    if (!store.getVote().isAdmitted() && header.receiverKind() == MemberKind.VOTER) {
      return;
    }
    if (header.term() < getTerm()) {
      long none = AppendResponse.NONE;
      context.sendMessage(
          sender,
          new AppendResponse(getTerm(), 0, 0, 0, none, none, false, false, store.getDiskSpace()));
      return;
    }
    if (header.receiverKind() != MemberKind.LEARNER
        && !electionGuard.acceptLeader(sender, header.term())) {
      return;
    }
    if (header.term() == getTerm() && role instanceof Leader) {
      throw new IllegalStateException("node " + sender + " also leads term " + getTerm());
    }
    if (header.term() > getTerm() || !sender.equals(leaderNode)) {
      if (header.term() > getTerm()) {
        setTerm(header.term(), null);
      }
      changeRole(new Follower(this, sender), sender);
    }
    role.receiveMessage(sender, message);
  }

  private void receiveVoteRequest(NodeId candidate, VoteRequest request) {
    if (!store.getVote().isAdmitted()
        || (!request.isTakeOver() && role.hasLiveLeader(context.getMonotonicNanos()))) {
      return;
    }
    LogPosition position = new LogPosition(request.lastTerm(), request.lastIndex());
    boolean isUpToDate =
        position.compareTo(getLastPosition()) >= 0 && electionGuard.allowsCandidate(position);
    if (request.isPreVote()) {
      boolean isGranted = isUpToDate && request.term() > getTerm();
      context.sendMessage(
          candidate, new VoteResponse(isGranted ? request.term() : getTerm(), true, isGranted));
      return;
    }
    if (request.term() > getTerm()) {
      followUnknownLeader(request.term());
    }
    NodeId votedFor = store.getVote().votedFor();
    if (isUpToDate
        && request.term() == getTerm()
        && (votedFor == null || votedFor.equals(candidate))) {
      setTerm(getTerm(), candidate);
      isVoteResponsePending = true;
      if (leaderNode == null) {
        changeRole(new Follower(this, null), null); // Restarts the election timeout.
      }
    } else {
      context.sendMessage(candidate, new VoteResponse(getTerm(), false, false));
    }
  }

  private void followUnknownLeader(long term) {
    setTerm(term, null);
    changeRole(new Follower(this, null), null);
  }

  /**
   * {@code checkpoint} is null after a failure. The leader's next notice starts another attempt.
   */
  private void finishInstall(@Nullable LogCheckpoint checkpoint) {
    isInstallingCheckpoint = false;
    if (checkpoint == null || checkpoint.index() <= commitIndex) {
      return;
    }
    if (checkpoint.term() > getTerm()) {
      followUnknownLeader(checkpoint.term());
    }
    if (store.getMetadata().getTerm(checkpoint.index()) != checkpoint.term()) {
      if (!(role instanceof Follower)) {
        changeRole(new Follower(this, null), null);
      }
      store.reset(checkpoint);
    }
    advanceCommitIndex(checkpoint.index());
  }

  private void checkHealthPeriodically() {
    stallDetector.checkProgress();
    releaseEntriesBefore(firstUnreleasedIndex);
    store.checkFreeSpace();
    context
        .timerExecutor()
        .schedule(
            Duration.ofNanos(context.getNanosUntilNextMultiple(LogStallDetector.CHECK_INTERVAL)),
            () -> runIfActive(this::checkHealthPeriodically));
  }

  private void runTimer() {
    Role timedRole = role;
    long delayNanos = timedRole.onTimer(context.getMonotonicNanos());
    if (role == timedRole) { // Otherwise the new role has set its own timer.
      if (timer != null) {
        timer.cancel();
      }
      timer =
          context
              .timerExecutor()
              .schedule(Duration.ofNanos(delayNanos), () -> runIfActive(this::runTimer));
    }
  }
}
