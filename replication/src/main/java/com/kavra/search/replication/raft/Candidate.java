package com.kavra.search.replication.raft;

import com.kavra.search.model.NodeId;
import com.kavra.search.replication.raft.RaftMessage.VoteRequest;
import com.kavra.search.replication.raft.RaftMessage.VoteResponse;
import com.kavra.search.replication.raft.storage.LogMetadata;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/**
 * Collects votes. A pre-vote comes first and changes no term, so a member that was cut off or
 * paused cannot depose a working leader.
 */
final class Candidate implements Role {
  /** The other founders of a new group may open their logs a moment later. */
  private static final long FOUNDING_RETRY_NANOS = Duration.ofMillis(10).toNanos();

  private final RaftMember member;
  private final RaftContext context;
  private final VoteRequest request;
  private final Set<NodeId> grantingNodes = new HashSet<>();
  private long deadlineNanos;

  private Candidate(RaftMember member, boolean isPreVote, boolean isTakeOver) {
    this.member = member;
    this.context = member.getContext();
    LogMetadata metadata = member.getStore().getMetadata();
    this.request =
        new VoteRequest(
            member.getTerm() + 1,
            metadata.getLastIndex(),
            metadata.getLastTerm(),
            isPreVote,
            isTakeOver);
  }

  static Candidate forPreVote(RaftMember member) {
    return new Candidate(member, true, false);
  }

  static Candidate forTakeOver(RaftMember member) {
    return new Candidate(member, false, true);
  }

  @Override
  public void start() {
    if (!request.isPreVote()) {
      member.setTerm(request.term(), context.getLocalNode());
    }
    // Half a timeout is enough for a round of pre-votes, and shortens the outage after a split
    // vote.
    long timeoutNanos =
        request.isPreVote() ? member.drawElectionTimeoutNanos() / 2 : member.drawVoteTimeoutNanos();
    deadlineNanos =
        context.getMonotonicNanos()
            + (request.isPreVote() && member.isFoundingLeader()
                ? FOUNDING_RETRY_NANOS
                : timeoutNanos);
    for (NodeId voter : member.getVoters()) {
      if (!voter.equals(context.getLocalNode())) {
        context.sendMessage(voter, request);
      }
    }
    grantingNodes.add(context.getLocalNode());
    checkVotes();
  }

  @Override
  public void receiveMessage(NodeId sender, RaftMessage message) {
    if (message.equals(new VoteResponse(request.term(), request.isPreVote(), true))) {
      grantingNodes.add(sender);
      checkVotes();
    }
  }

  @Override
  public long onTimer(long nowNanos) {
    if (nowNanos - deadlineNanos >= 0) {
      member.changeRole(forPreVote(member), null);
    }
    return deadlineNanos - nowNanos;
  }

  @Override
  public void onSynced() {
    checkVotes();
  }

  @Override
  public boolean hasLiveLeader(long nowNanos) {
    return false;
  }

  private void checkVotes() {
    // Until its own vote is durable, a restart could make this member vote again in this term.
    if (!member.isMajority(grantingNodes::contains) || !member.getStore().isVoteDurable()) {
      return;
    }
    ElectionGuard guard = member.getElectionGuard();
    if (member.getVoters().size() > 1
        ? !guard.allowsCandidate(member.getLastPosition())
        : !guard.allowsSoleVoter()) {
      return;
    }
    if (request.isPreVote()) {
      member.changeRole(new Candidate(member, false, false), null);
    } else {
      member.changeRole(new Leader(member), context.getLocalNode());
    }
  }
}
