package com.kavra.search.replication.raft;

import com.kavra.search.model.NodeId;
import com.kavra.search.replication.LogEnd;
import com.kavra.search.replication.LogPosition;
import com.kavra.search.replication.log.LogListener;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The election rule of a member that cannot prove its disk current (I11). It may have forgotten
 * entries that it acknowledged, so it asks the other voters for their last positions. It votes only
 * after it has heard all of them, or a proven member of every majority that it can have belonged
 * to, and only for a log as new as each answer. It may have forgotten terms too, so it follows only
 * a leader that those answers, or a majority without it, show to be current. The rules end when the
 * member has caught up with a leader.
 *
 * <p>Guarded by the member's lock.
 */
final class VoterSurvey {
  private final RaftMember member;
  private final RaftContext context;
  private final LogListener listener;
  private final Map<NodeId, LogEnd> answers = new HashMap<>();
  private final Set<NodeId> votersInFlight = new HashSet<>();

  /** The voters whose last request has failed. */
  private final Set<NodeId> silentVoters = new HashSet<>();

  /** The leader that a majority without this member has confirmed. */
  private @Nullable NodeId confirmedLeader;

  private boolean isConfirmationInFlight;
  private boolean hasAcceptedLeader;

  VoterSurvey(RaftMember member, LogListener listener) {
    this.member = member;
    this.listener = listener;
    context = member.getContext();
  }

  void askVotersPeriodically() {
    if (!isRequired()) {
      return;
    }
    if (member.getLeaderNode() == null) {
      listOtherVoters().stream().filter(votersInFlight::add).forEach(this::requestLastPosition);
    }
    context
        .timerExecutor()
        .schedule(
            context.settings().electionTimeout().dividedBy(2),
            () -> member.runIfActive(this::askVotersPeriodically));
  }

  boolean allowsCandidate(LogPosition position) {
    return !isRequired()
        || (hasEnoughAnswers()
            && listOtherVoters().stream().noneMatch(voter -> hasNewerLog(voter, position)));
  }

  /**
   * Returns whether this member may answer {@code leader}, and otherwise asks that for a
   * confirmation. After the first, the member's own term excludes deposed leaders.
   */
  boolean acceptLeader(NodeId leader, long term) {
    hasAcceptedLeader =
        hasAcceptedLeader
            || leader.equals(confirmedLeader)
            || allowsCandidate(new LogPosition(term, Long.MAX_VALUE));
    if (!hasAcceptedLeader && !isConfirmationInFlight) {
      requestConfirmation(leader);
    }
    return hasAcceptedLeader;
  }

  /** Returns the silent voters without which this member cannot vote for its own log. */
  List<NodeId> listAwaitedVoters() {
    if (!isRequired() || member.getLeaderNode() != null) {
      return List.of();
    }
    return listOtherVoters().stream()
        .filter(silentVoters::contains)
        .filter(
            voter ->
                hasEnoughAnswers()
                    ? hasNewerLog(voter, member.getLastPosition())
                    : !answers.containsKey(voter))
        .toList();
  }

  private boolean isRequired() {
    return !member.getStore().isProvenCurrent() && listener.canFetchLastPositions();
  }

  /**
   * The voters without a proven answer, this member among them, must be no majority. The answers of
   * all others suffice too, because every majority has an intact disk while only a minority fails.
   */
  private boolean hasEnoughAnswers() {
    return !member.isMajority(voter -> !answers.getOrDefault(voter, LogEnd.LOST).isProven())
        || answers.keySet().containsAll(listOtherVoters());
  }

  private boolean hasNewerLog(NodeId voter, LogPosition position) {
    return answers.getOrDefault(voter, LogEnd.LOST).position().compareTo(position) > 0;
  }

  private List<NodeId> listOtherVoters() {
    return member.getVoters().stream()
        .filter(voter -> !voter.equals(context.getLocalNode()))
        .toList();
  }

  /** Covers a member that reaches the leader but too few other voters. */
  private void requestConfirmation(NodeId leader) {
    isConfirmationInFlight = true;
    var _ =
        context
            .transport()
            .send(
                leader,
                RaftLogFactory.READ_INDEX,
                context.groupId(),
                context.settings().electionTimeout())
            .whenCompleteAsync(
                (_, failure) ->
                    member.runIfActive(
                        () -> {
                          isConfirmationInFlight = false;
                          confirmedLeader = failure == null ? leader : null;
                        }),
                context.timerExecutor());
  }

  private void requestLastPosition(NodeId voter) {
    var _ =
        listener
            .fetchLastPosition(voter)
            .whenCompleteAsync(
                (end, _) -> member.runIfActive(() -> recordAnswer(voter, end)),
                context.timerExecutor());
  }

  /** {@code end} is null if the request has failed. */
  private void recordAnswer(NodeId voter, @Nullable LogEnd end) {
    votersInFlight.remove(voter);
    if (end == null) {
      silentVoters.add(voter);
    } else {
      silentVoters.remove(voter);
      answers.put(voter, end);
    }
  }
}
