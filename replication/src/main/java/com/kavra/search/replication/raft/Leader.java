package com.kavra.search.replication.raft;

import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.NodeId;
import com.kavra.search.replication.OutcomeUnknownException;
import com.kavra.search.replication.RefusedException;
import com.kavra.search.replication.RefusedException.Reason;
import com.kavra.search.replication.log.LogEntry;
import com.kavra.search.replication.raft.RaftMessage.AppendResponse;
import com.kavra.search.replication.raft.RaftMessage.TakeOver;
import com.kavra.search.replication.raft.storage.DiskSpace;
import com.kavra.search.replication.raft.storage.LogMetadata;
import com.kavra.search.replication.raft.storage.LogStore;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Appends entries and commits them. Entries go to the followers while the local fsync runs, and a
 * new commit index is sent at once. A voter that makes a majority with the leader need not wait for
 * that: see {@link RaftMessage.ConditionalCommit}.
 *
 * <p>A term starts with a configuration entry. Voters change only once that is committed, and one
 * at a time, so that any two configurations in use share a majority.
 */
final class Leader implements Role {

  private static final int MAX_PENDING_READS = 4096;

  private record PendingRead(long round, long readIndex, CompletableFuture<Long> future) {}

  /** {@code joiner} is null for a removal. */
  private record VoterChange(
      List<NodeId> voters, @Nullable Replicator joiner, CompletableFuture<Void> future) {}

  private record Transfer(Replicator target, long deadlineNanos, CompletableFuture<Void> future) {}

  private final RaftMember member;
  private final RaftContext context;
  private final LogStore store;
  private final LogMetadata metadata;
  private final long term;
  private final long firstIndexOfTerm;
  private final Map<NodeId, Replicator> replicators = new TreeMap<>();
  private final Deque<PendingRead> pendingReads = new ArrayDeque<>();
  private final Map<NodeId, Long> revokedIndexes = new HashMap<>();
  private final LearnerReplicators learners;
  private final Set<NodeId> followersAtMemoryLimit = new HashSet<>();
  private long round;

  /** The highest index that a follower may have committed by itself. */
  private long conditionalCommitIndex;

  private @Nullable VoterChange voterChange;
  private @Nullable Transfer transfer;

  Leader(RaftMember member) {
    this.member = member;
    this.context = member.getContext();
    this.store = member.getStore();
    this.metadata = store.getMetadata();
    this.term = member.getTerm();
    this.learners = new LearnerReplicators(member);
    this.firstIndexOfTerm = metadata.getLastIndex() + 1;
  }

  @Override
  public void start() {
    store.confirmCurrent();
    for (NodeId voter : member.getVoters()) {
      if (!voter.equals(context.getLocalNode())) {
        replicators.put(voter, new Replicator(member, voter, /* learnerReadIntervals= */ null));
      }
    }
    appendEntry(new LogEntry.Configuration(term, firstIndexOfTerm, member.getVoters()));
  }

  @Override
  public void stop() {
    replicators.values().forEach(Replicator::stop);
    learners.stop();
    var failure = new OutcomeUnknownException("the leader of " + context.groupId() + " changed");
    pendingReads.forEach(read -> read.future.completeExceptionally(failure));
    if (voterChange != null) {
      voterChange.future.completeExceptionally(failure);
    }
    if (transfer != null) {
      if (member.getTerm() > term) {
        transfer.future.complete(null);
      } else {
        transfer.future.completeExceptionally(failure);
      }
    }
  }

  void appendPayload(long expectedTerm, byte[] payload) {
    if (expectedTerm != term || transfer != null) {
      throw createRefusal(Reason.NOT_LEADER, "is changing");
    }
    if (!hasContactWithMajority(context.getMonotonicNanos(), context.getElectionTimeoutNanos())) {
      throw createRefusal(Reason.NO_MAJORITY, "has lost contact with a majority of the voters");
    }
    if (!store.hasSpaceFor(payload.length)) {
      throw createRefusal(Reason.DISK_FULL, "has too little free disk space");
    }
    if (store.isBacklogged()) {
      throw createRefusal(Reason.BUSY, "is waiting for its disk");
    }
    appendEntry(new LogEntry.Data(term, metadata.getLastIndex() + 1, payload));
  }

  /** Returns true also without a majority, which {@link #appendPayload} refuses for that reason. */
  boolean hasDiskReserve() {
    if (store.isDiskAlmostFull() && canHandOver()) {
      // The sender retries this refusal, and the next leader may have the reserve.
      throw createRefusal(Reason.NOT_LEADER, "is changing");
    }
    return !store.isDiskAlmostFull()
        && (hasMajorityWith(DiskSpace.SUFFICIENT) || !hasMajorityWith(DiskSpace.FULL));
  }

  /**
   * A full disk would stop the other replicas of its node too, so it gets entries only if it is
   * needed and they fit.
   */
  private boolean shouldPause(Replicator replicator) {
    return member.getVoters().contains(replicator.getFollower())
        ? replicator.getDiskSpace() == DiskSpace.FULL
            || (replicator.getDiskSpace() == DiskSpace.EXHAUSTED && hasMajorityWith(DiskSpace.LOW))
            || (followersAtMemoryLimit.contains(replicator.getFollower())
                && isSpareWithoutDiskReserve(replicator))
        : replicator.getDiskSpace() != DiskSpace.SUFFICIENT;
  }

  /** See {@code ReplicatedLog#setFollowerAtMemoryLimit}. */
  boolean setFollowerAtMemoryLimit(NodeId follower, boolean isAtLimit) {
    if (isAtLimit) {
      followersAtMemoryLimit.add(follower);
    } else {
      followersAtMemoryLimit.remove(follower);
    }
    Replicator replicator = replicators.get(follower);
    return replicator != null && isSpareWithoutDiskReserve(replicator);
  }

  private boolean isSpareWithoutDiskReserve(Replicator replicator) {
    return replicator.getDiskSpace() != DiskSpace.SUFFICIENT
        && hasMajorityWith(DiskSpace.SUFFICIENT);
  }

  /**
   * Returns whether the members that respond and have at least {@code space} can both commit an
   * entry and acknowledge it. During a change, those are majorities of different voters.
   */
  private boolean hasMajorityWith(DiskSpace space) {
    Predicate<NodeId> hasSpace = voter -> respondsWithSpace(voter, space);
    for (List<NodeId> voters : member.getAcknowledgingVoters()) {
      if (!RaftMember.isMajority(voters, hasSpace)) {
        return false;
      }
    }
    return member.isMajority(hasSpace);
  }

  private boolean respondsWithSpace(NodeId voter, DiskSpace space) {
    if (voter.equals(context.getLocalNode())) {
      return store.getDiskSpace().compareTo(space) >= 0;
    }
    Replicator replicator = replicators.get(voter);
    return replicator != null
        && isResponding(voter)
        && replicator.getDiskSpace().compareTo(space) >= 0;
  }

  /** Returns the first entry that a follower or learner may lack, unless it needs a checkpoint. */
  long getFirstNeededIndex() {
    return Stream.concat(replicators.values().stream(), learners.getReplicators().stream())
        .filter(Replicator::canCatchUpFromLog)
        .mapToLong(replicator -> replicator.getMatchIndex() + 1)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Completes when a majority has answered a heartbeat that was sent after this call. */
  CompletableFuture<Long> confirmReadIndex(NodeId requester) {
    if (pendingReads.size() >= MAX_PENDING_READS) {
      throw createRefusal(Reason.BUSY, "has too many pending reads");
    }
    CompletableFuture<Long> future = new CompletableFuture<>();
    long readIndex = Math.max(member.getCommitIndex(), firstIndexOfTerm);
    if (conditionalCommitIndex > readIndex) {
      revokedIndexes.put(requester, conditionalCommitIndex);
    }
    pendingReads.add(new PendingRead(++round, readIndex, future));
    sendHeartbeats();
    completeReads();
    return future;
  }

  /** See {@code ReplicatedLog#getRevokedIndex}. */
  long getRevokedIndex(NodeId follower) {
    return revokedIndexes.getOrDefault(follower, 0L);
  }

  CompletableFuture<Void> changeVoters(List<NodeId> voters) {
    if (voterChange != null
        || transfer != null
        || metadata.getVotersIndex() > member.getCommitIndex()) {
      throw createRefusal(Reason.BUSY, "is changing its voters");
    }
    List<NodeId> current = member.getVoters();
    List<NodeId> added = voters.stream().filter(node -> !current.contains(node)).toList();
    List<NodeId> removed = current.stream().filter(node -> !voters.contains(node)).toList();
    if (added.size() + removed.size() != 1 || removed.contains(context.getLocalNode())) {
      throw createRefusal(Reason.INVALID, "cannot change voters " + current + " to " + voters);
    }
    if (added.isEmpty()
        && voters.stream().filter(this::isResponding).count() <= voters.size() / 2) {
      throw createRefusal(Reason.NO_MAJORITY, "gets no response from a majority of " + voters);
    }
    CompletableFuture<Void> future = new CompletableFuture<>();
    if (added.isEmpty()) {
      // The removed member never gets this entry. With it, it would refuse to vote for a member
      // that lacks it, and yet not stand for election itself.
      removeReplicator(removed.getFirst());
      voterChange = new VoterChange(voters, null, future);
      appendEntry(new LogEntry.Configuration(term, metadata.getLastIndex() + 1, voters));
    } else {
      learners.removeLearner(added.getFirst());
      Replicator joiner =
          new Replicator(member, added.getFirst(), /* learnerReadIntervals= */ null);
      replicators.put(joiner.getFollower(), joiner);
      voterChange = new VoterChange(voters, joiner, future);
      joiner.sendHeartbeat(round);
    }
    return future;
  }

  /** Stops appending, and tells {@code target} to take over once it has the whole log. */
  CompletableFuture<Void> transferLeadership(NodeId target) {
    if (target.equals(context.getLocalNode())) {
      return CompletableFuture.completedFuture(null);
    }
    Replicator replicator = replicators.get(target);
    if (replicator == null || !member.getVoters().contains(target)) {
      throw createRefusal(Reason.INVALID, "cannot hand over to " + target + ", which is no voter");
    }
    long nowNanos = context.getMonotonicNanos();
    if (!canTransferLeadershipTo(replicator, nowNanos) || replicator.getLinkQuality().isLossy()) {
      throw createRefusal(Reason.BUSY, "cannot hand over to " + target + " now");
    }
    return startTransfer(replicator, nowNanos);
  }

  /** See {@code ReplicatedLog#resignLeadership}. */
  CompletableFuture<Void> resignLeadership(List<NodeId> candidates) {
    long nowNanos = context.getMonotonicNanos();
    Replicator successor =
        findSuccessor(
                candidates.stream().map(replicators::get).filter(Objects::nonNull).toList(),
                /* mustResign= */ true,
                nowNanos)
            .orElseThrow(
                () ->
                    createRefusal(
                        Reason.BUSY, "cannot hand over to any of " + candidates + " now"));
    return startTransfer(successor, nowNanos);
  }

  private void transferLeadershipIfImpaired(long nowNanos) {
    String impairment = findImpairment(nowNanos);
    if (impairment == null) {
      return;
    }
    List<Replicator> candidates =
        replicators.values().stream()
            .sorted(Comparator.comparingLong(Replicator::getMatchIndex).reversed())
            .toList();
    findSuccessor(candidates, store.isDiskAlmostFull() || member.isHung(), nowNanos)
        .ifPresent(
            replicator ->
                startTransfer(replicator, nowNanos)
                    .thenRun(() -> member.recordLeadershipTransfer(impairment)));
  }

  private Optional<Replicator> findSuccessor(
      List<Replicator> candidates, boolean mustResign, long nowNanos) {
    return Stream.concat(
            candidates.stream().filter(Replicator::isFitToLead),
            candidates.stream().filter(candidate -> mustResign && candidate.canLead()))
        .filter(candidate -> canStartTransferTo(candidate, nowNanos))
        .findFirst();
  }

  private boolean canHandOver() {
    long nowNanos = context.getMonotonicNanos();
    return transfer != null
        || replicators.values().stream()
            .anyMatch(replicator -> canTransferLeadershipTo(replicator, nowNanos));
  }

  private @Nullable String findImpairment(long nowNanos) {
    if (store.isDiskAlmostFull()) {
      return "its disk is almost full";
    }
    if (member.isStalled() && (member.mayTransferLeadershipAgain() || member.isHung())) {
      return "its disk or writer thread has stalled";
    }
    return member.mayTransferLeadershipAgain() && areAllLinksLossy(nowNanos)
        ? "it loses packets"
        : null;
  }

  /** Loss on a single link may be the follower's fault. On several, it is likely this node's. */
  private boolean areAllLinksLossy(long nowNanos) {
    List<LinkQuality> links =
        replicators.values().stream()
            .filter(
                replicator ->
                    nowNanos - replicator.getLastContactNanos() < context.getElectionTimeoutNanos())
            .map(Replicator::getLinkQuality)
            .toList();
    return links.size() > 1 && links.stream().allMatch(LinkQuality::isLossy);
  }

  private CompletableFuture<Void> startTransfer(Replicator replicator, long nowNanos) {
    CompletableFuture<Void> future = new CompletableFuture<>();
    transfer = new Transfer(replicator, nowNanos + context.getElectionTimeoutNanos(), future);
    advanceTransfer(replicator);
    return future;
  }

  @Override
  public void receiveMessage(NodeId sender, RaftMessage message) {
    Replicator replicator = replicators.get(sender);
    if (message instanceof RaftMessage.KeepAliveResponse && replicator != null) {
      replicator.receiveKeepAliveResponse();
    }
    if (!(message instanceof AppendResponse response)) {
      return;
    }
    if (replicator == null) {
      learners.receiveResponse(sender, response);
    } else {
      replicator.receiveResponse(response);
      replicator.setPaused(shouldPause(replicator));
      advanceCommitIndex();
      replicator.sendUpdates();
      completeReads();
      advanceTransfer(replicator);
    }
  }

  @Override
  public void onSynced() {
    advanceCommitIndex();
    sendConditionalCommits();
    completeReads();
  }

  @Override
  public long onTimer(long nowNanos) {
    long contactTimeoutNanos = 2 * context.getElectionTimeoutNanos();
    if (!hasContactWithMajority(nowNanos, contactTimeoutNanos)) {
      member.changeRole(new Follower(member, null), null);
      return 0;
    }
    round++;
    replicators.values().forEach(replicator -> replicator.recordPeriodicHeartbeat(round));
    sendHeartbeats();
    replicators.values().forEach(replicator -> replicator.sendKeepAliveIfDelayed(nowNanos));
    learners.sendHeartbeats();
    learners.updateLearners(replicators.keySet());
    expireOperations(nowNanos, 2 * contactTimeoutNanos);
    transferLeadershipIfImpaired(nowNanos);
    return context.getNanosUntilNextMultiple(context.settings().heartbeatInterval());
  }

  @Override
  public boolean hasLiveLeader(long nowNanos) {
    return hasContactWithMajority(nowNanos, context.getElectionTimeoutNanos());
  }

  private void appendEntry(LogEntry entry) {
    store.append(List.of(entry));
    learners.recordAppend(entry);
    replicators.values().forEach(Replicator::sendUpdates);
    member.announceAppend(List.of(entry));
  }

  private void sendHeartbeats() {
    replicators.values().forEach(replicator -> replicator.sendHeartbeat(round));
  }

  private void advanceCommitIndex() {
    long majorityIndex = computeMajorityValue(store.getDurableIndex(), Replicator::getMatchIndex);
    // An entry of an earlier term can still be overwritten, even when a majority has it.
    if (majorityIndex >= firstIndexOfTerm && majorityIndex > member.getCommitIndex()) {
      boolean isFirstCommit = member.getCommitIndex() < firstIndexOfTerm;
      member.advanceCommitIndex(majorityIndex);
      replicators.values().forEach(Replicator::sendUpdates);
      if (isFirstCommit) {
        learners.updateLearners(replicators.keySet());
      }
      learners.sendUpdates();
    }
    advanceVoterChange();
  }

  /** Counts each voter as if it had the leader's durable entries, and tells it the result. */
  private void sendConditionalCommits() {
    if (!context.featureVersion().get().isAtLeast(FeatureVersion.V6)) {
      return;
    }
    long durableIndex = store.getDurableIndex();
    long minIndex = Math.max(member.getCommitIndex() + 1, firstIndexOfTerm);
    for (Replicator receiver : replicators.values()) {
      long index =
          computeMajorityValue(
              durableIndex,
              replicator -> replicator == receiver ? durableIndex : replicator.getMatchIndex());
      receiver.sendConditionalCommit(index, minIndex);
      conditionalCommitIndex =
          Math.max(conditionalCommitIndex, receiver.getConditionalCommitIndex());
    }
  }

  private void advanceVoterChange() {
    VoterChange change = voterChange;
    if (change == null) {
      return;
    }
    if (!member.getVoters().equals(change.voters)) {
      if (transfer == null
          && change.joiner != null
          && change.joiner.isCaughtUp()
          && !shouldPause(change.joiner)) {
        appendEntry(new LogEntry.Configuration(term, metadata.getLastIndex() + 1, change.voters));
      }
    } else if (member.getCommitIndex() >= metadata.getVotersIndex()) {
      voterChange = null;
      change.future.complete(null);
    }
  }

  private void advanceTransfer(Replicator replicator) {
    if (transfer != null
        && transfer.target == replicator
        && replicator.getMatchIndex() == metadata.getLastIndex()) {
      context.sendMessage(replicator.getFollower(), new TakeOver(term));
    }
  }

  private void completeReads() {
    // Until this term has a committed entry, the read index may name one that is later overwritten.
    if (pendingReads.isEmpty() || member.getCommitIndex() < firstIndexOfTerm) {
      return;
    }
    long confirmedRound = computeMajorityValue(round, Replicator::getAcknowledgedRound);
    while (!pendingReads.isEmpty() && pendingReads.element().round <= confirmedRound) {
      PendingRead read = pendingReads.remove();
      // Dependents may be readers, which must not run under the lock.
      context.timerExecutor().execute(() -> read.future.complete(read.readIndex));
    }
  }

  private void expireOperations(long nowNanos, long joinerTimeoutNanos) {
    if (transfer != null && nowNanos - transfer.deadlineNanos >= 0) {
      transfer.future.completeExceptionally(
          new OutcomeUnknownException(transfer.target.getFollower() + " did not take over"));
      transfer = null;
    }
    abandonJoinerIf(
        joiner -> nowNanos - joiner.getLastContactNanos() > joinerTimeoutNanos,
        "gets no response from");
  }

  /** Fails the running change if its joiner is no voter yet, and {@code condition} holds for it. */
  void abandonJoinerIf(Predicate<Replicator> condition, String cause) {
    VoterChange change = voterChange;
    if (change != null
        && change.joiner != null
        && !member.getVoters().equals(change.voters)
        && condition.test(change.joiner)) {
      NodeId joiner = change.joiner.getFollower();
      removeReplicator(joiner);
      voterChange = null;
      change.future.completeExceptionally(
          createRefusal(Reason.NO_MAJORITY, cause + " the new voter " + joiner));
    }
  }

  private void removeReplicator(NodeId follower) {
    Replicator replicator = replicators.remove(follower);
    if (replicator != null) {
      replicator.stop();
    }
  }

  private boolean isResponding(NodeId voter) {
    Replicator replicator = replicators.get(voter);
    return replicator == null
        || context.getMonotonicNanos() - replicator.getLastContactNanos()
            < context.getElectionTimeoutNanos();
  }

  private boolean canTransferLeadershipTo(Replicator replicator, long nowNanos) {
    return replicator.isFitToLead() && canStartTransferTo(replicator, nowNanos);
  }

  /** A joiner that still copies is no obstacle: the next leader is asked to add it. */
  private boolean canStartTransferTo(Replicator replicator, long nowNanos) {
    return (voterChange == null || !voterChange.voters.equals(member.getVoters()))
        && member.getVoters().contains(replicator.getFollower())
        && transfer == null
        && nowNanos - replicator.getLastResponseNanos() < context.getElectionTimeoutNanos() / 2;
  }

  private boolean hasContactWithMajority(long nowNanos, long timeoutNanos) {
    return computeMajorityValue(0, replicator -> replicator.getLastContactNanos() - nowNanos)
        > -timeoutNanos;
  }

  /** Returns the highest value that a majority of the voters has reached. */
  private long computeMajorityValue(long localValue, ToLongFunction<Replicator> followerValue) {
    List<NodeId> voters = member.getVoters();
    long[] values = new long[voters.size()];
    for (int i = 0; i < values.length; i++) {
      Replicator replicator = replicators.get(voters.get(i));
      values[i] = replicator == null ? localValue : followerValue.applyAsLong(replicator);
    }
    Arrays.sort(values);
    return values[(values.length - 1) / 2];
  }

  private RefusedException createRefusal(Reason reason, String cause) {
    return new RefusedException(reason, null, "the leader of " + context.groupId() + " " + cause);
  }
}
