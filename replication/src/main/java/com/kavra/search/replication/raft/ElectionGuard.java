package com.kavra.search.replication.raft;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.kavra.search.model.NodeId;
import com.kavra.search.replication.LogPosition;
import com.kavra.search.replication.log.LogListener;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Withholds this member's vote, also from itself, while a peer is known to have a newer log than
 * the candidate. Raft needs no such rule, unless a voter's disk was replaced by an older copy
 * (I11).
 *
 * <ul>
 *   <li>A position that a peer has <em>applied</em> is committed, so every candidate needs it.
 *   <li>After a restart, the member asks the voters for their <em>last</em> positions until it
 *       knows a leader. Those may be uncommitted, so each binds only while its voter answers and
 *       could be elected.
 *   <li>A member that cannot prove its disk current also follows {@link VoterSurvey}.
 * </ul>
 *
 * <p>Guarded by the member's lock, except for {@link #recordAppliedPosition}.
 */
final class ElectionGuard {
  /** Bounds the outage if the voter with the newest log reaches no majority. */
  private static final long MAX_WAIT_NANOS = Duration.ofSeconds(30).toNanos();

  private final RaftMember member;
  private final RaftContext context;
  private final VoterSurvey survey;
  private final LogListener listener;
  private final long startNanos;
  private final AtomicReference<LogPosition> appliedPosition =
      new AtomicReference<>(LogPosition.START);
  private final Map<NodeId, Answer> answers = new HashMap<>();

  /** The voters whose first request has not ended. */
  private final Set<NodeId> pendingVoters = new HashSet<>();

  private boolean hasKnownLeader;

  /**
   * @param candidatePosition the end of the log, or {@link LogPosition#START} if its member cannot
   *     lead
   * @param appliedPosition the newest position that the member's peers are known to have applied
   */
  record Positions(LogPosition candidatePosition, LogPosition appliedPosition) {}

  private record Answer(LogPosition candidatePosition, long expiryNanos) {}

  ElectionGuard(RaftMember member, LogListener listener) {
    survey = new VoterSurvey(member, listener);
    this.member = member;
    this.listener = listener;
    context = member.getContext();
    startNanos = context.getMonotonicNanos();
  }

  void start() {
    survey.askVotersPeriodically();
    if (member.getLastPosition().index() > 0) {
      for (NodeId voter : member.getVoters()) {
        if (!voter.equals(context.getLocalNode())) {
          pendingVoters.add(voter);
          requestPositions(voter);
        }
      }
    }
  }

  /** Called on any thread. */
  void recordAppliedPosition(LogPosition position) {
    appliedPosition.accumulateAndGet(position, Comparators::max);
  }

  void recordLeader() {
    hasKnownLeader = true;
    pendingVoters.clear();
    // A metadata group that a recovery has founded again may get a late report of its predecessor.
    long term = member.getTerm();
    appliedPosition.updateAndGet(position -> position.term() > term ? LogPosition.START : position);
  }

  Positions getPositions() {
    return new Positions(
        member.canLead() ? member.getLastPosition() : LogPosition.START,
        requireNonNull(appliedPosition.get()));
  }

  /** Returns whether a peer has applied an entry that a log ending at {@code position} lacks. */
  boolean lacksAppliedEntries(LogPosition position) {
    return position.compareTo(requireNonNull(appliedPosition.get())) < 0;
  }

  /** Returns whether this member may vote for a log that ends at {@code position}. */
  boolean allowsCandidate(LogPosition position) {
    long nowNanos = context.getMonotonicNanos();
    return pendingVoters.isEmpty()
        && survey.allowsCandidate(position)
        && !lacksAppliedEntries(position)
        && (nowNanos - startNanos > MAX_WAIT_NANOS
            || answers.values().stream()
                .filter(answer -> nowNanos - answer.expiryNanos() < 0)
                .allMatch(answer -> position.compareTo(answer.candidatePosition()) >= 0));
  }

  /** Returns whether this member, which is the only voter in its log, may elect itself. */
  boolean allowsSoleVoter() {
    return member.getStore().isProvenCurrent()
        || member.getLastPosition().index() == 0
        || listener.mayLeadAlone();
  }

  /** See {@link VoterSurvey#acceptLeader}. */
  boolean acceptLeader(NodeId leader, long term) {
    return survey.acceptLeader(leader, term);
  }

  List<NodeId> listAwaitedVoters() {
    return survey.listAwaitedVoters();
  }

  private void requestPositions(NodeId voter) {
    if (!hasKnownLeader) {
      var _ =
          context
              .transport()
              .send(
                  voter,
                  RaftLogFactory.POSITIONS,
                  context.groupId(),
                  context.settings().electionTimeout())
              .whenCompleteAsync(
                  (positions, _) -> member.runIfActive(() -> recordAnswer(voter, positions)),
                  context.timerExecutor());
    }
  }

  /** {@code positions} is null if the request has failed. */
  private void recordAnswer(NodeId voter, @Nullable Positions positions) {
    pendingVoters.remove(voter);
    if (positions != null) {
      recordAppliedPosition(positions.appliedPosition());
      answers.put(
          voter,
          new Answer(
              positions.candidatePosition(),
              context.getMonotonicNanos() + 2 * context.getElectionTimeoutNanos()));
    }
    context
        .timerExecutor()
        .schedule(
            context.settings().electionTimeout().dividedBy(2),
            () -> member.runIfActive(() -> requestPositions(voter)));
  }
}
