package com.kavra.search.replication.raft;

import com.kavra.search.model.NodeId;
import com.kavra.search.replication.log.LogEntry;
import com.kavra.search.replication.raft.RaftMessage.Append;
import com.kavra.search.replication.raft.RaftMessage.AppendResponse;
import com.kavra.search.replication.raft.RaftMessage.CheckpointNotice;
import com.kavra.search.replication.raft.RaftMessage.LeaderHeader;
import com.kavra.search.replication.raft.RaftMessage.MemberKind;
import com.kavra.search.replication.raft.RaftMessage.TakeOver;
import com.kavra.search.replication.raft.storage.LogMetadata;
import com.kavra.search.replication.raft.storage.LogStore;
import com.kavra.search.replication.raft.storage.Vote;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Copies the log of one leader, or waits for a leader to appear. */
final class Follower implements Role {
  private static final int STAGGER_STEPS_PER_TIMEOUT = 5;

  private final RaftMember member;
  private final RaftContext context;
  private final LogStore store;
  private final LogMetadata metadata;
  private final @Nullable NodeId leader;
  private final long timeoutNanos;

  private long lastContactNanos;
  private long round;

  /** This log is committed or equals the leader's up to here, though it may not be durable yet. */
  private long verifiedIndex;

  private long admissionIndex;
  private long learnerCatchUpIndex;

  /** The leader's first commit index. It may omit commits of earlier terms. */
  private long confirmationIndex;

  /** See {@link RaftMessage.ConditionalCommit}. */
  private long conditionalCommitIndex;

  private long reportedIndex;
  private boolean isResponseDue;

  Follower(RaftMember member, @Nullable NodeId leader) {
    this.member = member;
    this.context = member.getContext();
    this.store = member.getStore();
    this.metadata = store.getMetadata();
    this.leader = leader;

    this.timeoutNanos =
        leader == null ? member.drawVoteTimeoutNanos() : drawStaggeredTimeoutNanos(member, leader);
  }

  @Override
  public void start() {
    lastContactNanos = context.getMonotonicNanos();
  }

  @Override
  public void receiveMessage(NodeId sender, RaftMessage message) {
    switch (message) {
      case Append append -> receiveAppend(append);
      case CheckpointNotice notice -> receiveCheckpointNotice(notice);
      case RaftMessage.ConditionalCommit commit -> {
        conditionalCommitIndex = Math.max(conditionalCommitIndex, commit.index());
        commitDurableEntries();
      }
      case RaftMessage.KeepAlive(long term) -> {
        lastContactNanos = context.getMonotonicNanos();
        context.sendMessage(sender, new RaftMessage.KeepAliveResponse(term));
      }
      case TakeOver _ when member.canLead() ->
          member.changeRole(Candidate.forTakeOver(member), null);
      default -> {}
    }
  }

  @Override
  public long onTimer(long nowNanos) {
    long remainingNanos = lastContactNanos + timeoutNanos - nowNanos;
    if (remainingNanos <= 0) {
      member.changeRole(
          member.canLead() ? Candidate.forPreVote(member) : new Follower(member, null), null);
    }
    return remainingNanos;
  }

  @Override
  public void onSynced() {
    if (isResponseDue || getMatchIndex() > reportedIndex) {
      sendResponse(AppendResponse.NONE, AppendResponse.NONE);
    }
    commitDurableEntries();
  }

  /** A little under the shortest timeout, so that the first member to time out gets its votes. */
  @Override
  public boolean hasLiveLeader(long nowNanos) {
    return leader != null && nowNanos - lastContactNanos < getLeaderTimeoutNanos(context) * 3 / 4;
  }

  long getLastContactNanos() {
    return lastContactNanos;
  }

  /**
   * The followers of one leader lose it at the same moment. They time out in the order of the
   * configuration, which avoids both a split vote and a long random wait.
   */
  private static long drawStaggeredTimeoutNanos(RaftMember member, NodeId leader) {
    RaftContext context = member.getContext();
    long rank =
        member.getVoters().stream()
            .filter(voter -> !voter.equals(leader))
            .takeWhile(voter -> !voter.equals(context.getLocalNode()))
            .count();
    long stepNanos = context.getElectionTimeoutNanos() / STAGGER_STEPS_PER_TIMEOUT;
    return getLeaderTimeoutNanos(context)
        + rank * stepNanos
        + context.random().nextLong(stepNanos / 4);
  }

  /** Short enough for writes to resume within a second, after an election on a slow network. */
  private static long getLeaderTimeoutNanos(RaftContext context) {
    return context.getElectionTimeoutNanos() * 3 / 4;
  }

  private void receiveAppend(Append append) {
    recordContact(append.header());
    long previousIndex = append.previousIndex();
    if (!isMatch(previousIndex, append.previousTerm())) {
      checkConflict(previousIndex, append);
      rejectAppend(append);
      return;
    }

    List<LogEntry> entries =
        store.hasMemoryFor(append.entries()) && admitBacklog(append) ? append.entries() : List.of();
    List<LogEntry> newEntries = skipMatchingEntries(entries);
    boolean isLearner = append.header().receiverKind() == MemberKind.LEARNER;
    if (!newEntries.isEmpty()) {
      long firstNewIndex = newEntries.getFirst().index();
      checkConflict(firstNewIndex, append);
      if (firstNewIndex <= member.getCommitIndex()) {
        return; // The sender has been deposed, and this member has not heard of its successor yet.
      }
      if (firstNewIndex <= metadata.getLastIndex()) {
        store.truncateFrom(firstNewIndex);
      }
      if (isLearner) {
        store.appendDeferred(newEntries);
      } else {
        store.append(newEntries);
      }
      member.announceAppend(newEntries);
    }
    if (append.isHeartbeat()) {
      store.startWriting();
    }
    verifiedIndex = Math.max(verifiedIndex, previousIndex + entries.size());
    member.advanceCommitIndex(Math.min(append.commitIndex(), verifiedIndex));
    if (!store.isProvenCurrent()) {
      confirmLogIfCaughtUp(append.commitIndex());
    }
    if (!isLearner && !store.getVote().isAdmitted() && isCaughtUp(append)) {
      Vote vote = store.getVote();
      store.setVote(new Vote(vote.term(), vote.votedFor(), true));
      isResponseDue = true;
    } else if (isLearner && !store.getVote().hasCaughtUp()) {
      recordLearnerProgress(append);
    }
    if (append.isHeartbeat() || (!entries.isEmpty() && newEntries.isEmpty())) {
      sendResponse(AppendResponse.NONE, AppendResponse.NONE);
    }
  }

  private void rejectAppend(Append append) {
    long previousIndex = append.previousIndex();

    long retryIndex =
        previousIndex > metadata.getLastIndex()
            ? metadata.getLastIndex() + 1
            : Math.max(metadata.getFirstIndexOfTerm(previousIndex), member.getCommitIndex() + 1);
    sendResponse(previousIndex, retryIndex);
  }

  /** {@code index} is that of an entry of the leader which this log lacks. */
  private void checkConflict(long index, Append append) {
    if (index <= append.commitIndex()) {
      member.checkEntryReplaceable(index);
    }
  }

  private void confirmLogIfCaughtUp(long leaderCommitIndex) {
    if (confirmationIndex == 0) {
      confirmationIndex = leaderCommitIndex;
    }
    long durableCommitIndex = Math.min(member.getCommitIndex(), getMatchIndex());
    if (durableCommitIndex >= confirmationIndex
        && metadata.getTerm(durableCommitIndex) == member.getTerm()) {
      store.confirmCurrent();
    }
  }

  /** The leader limits new entries, and they may fit the preallocated space of a full disk. */
  private boolean admitBacklog(Append append) {
    return append.entries().isEmpty()
        || append.previousIndex() >= append.commitIndex()
        || store.admitEntries(append.entries());
  }

  /** Under load a follower is always a little behind, so its first target is remembered. */
  private boolean isCaughtUp(Append append) {
    if (admissionIndex == 0) {
      admissionIndex = append.commitIndex();
    }
    return admissionIndex > 0 && verifiedIndex >= admissionIndex;
  }

  /** The vote may become durable before deferred entries, so only durable entries count. */
  private void recordLearnerProgress(Append append) {
    if (learnerCatchUpIndex == 0) {
      learnerCatchUpIndex = append.commitIndex();
    }
    if (learnerCatchUpIndex > 0 && getMatchIndex() >= learnerCatchUpIndex) {
      Vote vote = store.getVote();
      store.setVote(
          new Vote(vote.term(), vote.votedFor(), vote.isAdmitted(), /* hasCaughtUp= */ true));
    }
  }

  private void receiveCheckpointNotice(CheckpointNotice notice) {
    recordContact(notice.header());
    if (isMatch(notice.baseIndex(), notice.baseTerm())) {
      verifiedIndex = Math.max(verifiedIndex, notice.baseIndex());
    } else {
      member.requestCheckpoint(notice.baseIndex());
    }
    sendResponse(AppendResponse.NONE, AppendResponse.NONE);
  }

  private void recordContact(LeaderHeader header) {
    lastContactNanos = context.getMonotonicNanos();
    round = Math.max(round, header.round());
    member.setFirstNeededIndex(
        header.receiverKind() == MemberKind.VOTER ? header.firstNeededIndex() : Long.MAX_VALUE);
    verifiedIndex = Math.max(verifiedIndex, member.getCommitIndex());
  }

  /**
   * Entries before the commit index may have been discarded, so they are taken to match. The entry
   * at the commit index is compared: a checkpoint can bring a member news that its leader lacks.
   */
  private boolean isMatch(long index, long term) {
    return index < member.getCommitIndex() || metadata.getTerm(index) == term;
  }

  private List<LogEntry> skipMatchingEntries(List<LogEntry> entries) {
    int position = 0;
    while (position < entries.size()
        && isMatch(entries.get(position).index(), entries.get(position).term())) {
      position++;
    }
    return entries.subList(position, entries.size());
  }

  /** Applies the rules by which the leader would count this member's response. */
  private void commitDurableEntries() {
    long index = Math.min(conditionalCommitIndex, getMatchIndex());
    if (index > member.getCommitIndex()
        && store.isVoteDurable()
        && metadata.getTerm(index) == member.getTerm()) {
      member.advanceCommitIndex(index);
    }
  }

  private long getMatchIndex() {
    return Math.max(metadata.getBaseIndex(), Math.min(verifiedIndex, store.getDurableIndex()));
  }

  private void sendResponse(long rejectedIndex, long retryIndex) {
    isResponseDue = !store.isVoteDurable();
    if (leader != null && !isResponseDue) {
      reportedIndex = getMatchIndex();
      boolean isAdmitted = store.getVote().isAdmitted();
      context.sendMessage(
          leader,
          new AppendResponse(
              member.getTerm(),
              round,
              reportedIndex,
              metadata.getTerm(reportedIndex),
              rejectedIndex,
              retryIndex,
              isAdmitted,
              member.isFitToLead(),
              store.getDiskSpace()));
    }
  }
}
