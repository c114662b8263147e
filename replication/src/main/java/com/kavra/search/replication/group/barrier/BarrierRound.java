package com.kavra.search.replication.group.barrier;

import com.kavra.search.model.NodeId;
import com.kavra.search.replication.group.state.VoterState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One round of the leaderless read barrier: the voters' answers to questions that were all sent
 * after every waiter of the round had arrived. Guarded by its barrier's lock.
 */
final class BarrierRound {
  private static final long NOT_ASKED = -2;
  private static final long ASKED = -1;

  private final CompletableFuture<Void> future;
  private final VoterState voters;
  private final long startNanos;
  private final NodeId localNode;

  /** For each voter, its applied index, {@link #NOT_ASKED} or {@link #ASKED}. */
  private final long[] answers;

  private boolean hasFailedAnswer;
  private long majorityNanos;
  private int answerCount;

  BarrierRound(
      CompletableFuture<Void> future, VoterState voters, NodeId localNode, long startNanos) {
    this.future = future;
    this.voters = voters;
    this.localNode = localNode;
    this.startNanos = startNanos;
    this.answers = new long[voters.current().size()];
    Arrays.fill(answers, NOT_ASKED);
    int localPosition = voters.current().indexOf(localNode);
    if (localPosition >= 0) {
      answers[localPosition] = 0;
      answerCount = 1;
    }
    majorityNanos = startNanos;
  }

  CompletableFuture<Void> getFuture() {
    return future;
  }

  VoterState getVoters() {
    return voters;
  }

  long getStartNanos() {
    return startNanos;
  }

  /** Returns when a majority had answered, once {@link #hasMajority} is true. */
  long getMajorityNanos() {
    return majorityNanos;
  }

  boolean hasMajority() {
    return answerCount >= voters.getMajoritySize();
  }

  /** Marks as asked, and returns, just enough voters for a majority, {@code preferred} first. */
  List<NodeId> selectFirstPeers(@Nullable NodeId preferred) {
    int firstPosition =
        preferred == null
            ? Math.floorMod(localNode.hashCode(), Math.max(1, answers.length))
            : Math.max(voters.current().indexOf(preferred), 0);
    return selectPeers(firstPosition, getRequiredPeerCount());
  }

  /** Returns the number of answers that a majority needs besides the local node's. */
  int getRequiredPeerCount() {
    return voters.getMajoritySize() - (voters.current().contains(localNode) ? 1 : 0);
  }

  /** Returns the voters other than the local node. */
  List<NodeId> listPeers() {
    return voters.current().stream().filter(voter -> !voter.equals(localNode)).toList();
  }

  /** Records that a question of this round or of a later one is in flight to {@code peer}. */
  void markAsked(NodeId peer) {
    int position = voters.current().indexOf(peer);
    if (position >= 0 && answers[position] == NOT_ASKED) {
      answers[position] = ASKED;
    }
  }

  /** Marks as asked, and returns, every voter that has no answer and no question in flight. */
  List<NodeId> selectRemainingPeers() {
    return selectPeers(0, answers.length);
  }

  /** Returns true the first time only, so that failed answers cannot cause a retry loop. */
  boolean markFirstFailure() {
    boolean isFirst = !hasFailedAnswer;
    hasFailedAnswer = true;
    return isFirst;
  }

  /** Records that {@code peer} has no answer. It may be asked again. */
  void recordFailure(NodeId peer) {
    int position = voters.current().indexOf(peer);
    if (answers[position] == ASKED) {
      answers[position] = NOT_ASKED;
    }
  }

  /**
   * Records the answer to a question of this round or of a later one, unless it has one already.
   */
  void recordAnswer(NodeId peer, long appliedIndex, long nowNanos) {
    int position = voters.current().indexOf(peer);
    if (position >= 0 && answers[position] < 0) {
      answers[position] = appliedIndex;
      if (++answerCount == voters.getMajoritySize()) {
        majorityNanos = nowNanos;
      }
    }
  }

  long getAnswer(NodeId peer) {
    return answers[voters.current().indexOf(peer)];
  }

  /** Returns whether a majority of the voters has answered with at most {@code appliedIndex}. */
  boolean isSatisfiedBy(long appliedIndex) {
    int voterCount = 0;
    for (long answer : answers) {
      if (answer >= 0 && answer <= appliedIndex) {
        voterCount++;
      }
    }
    return voterCount >= voters.getMajoritySize();
  }

  /** Returns the voter with the highest answer above {@code appliedIndex}, if any. */
  @Nullable NodeId findPeerAhead(long appliedIndex) {
    NodeId peerAhead = null;
    long highestIndex = appliedIndex;
    for (int i = 0; i < answers.length; i++) {
      if (answers[i] > highestIndex) {
        highestIndex = answers[i];
        peerAhead = voters.current().get(i);
      }
    }
    return peerAhead;
  }

  private List<NodeId> selectPeers(int firstPosition, int maxCount) {
    List<NodeId> peers = new ArrayList<>(2);
    for (int i = 0; i < answers.length && peers.size() < maxCount; i++) {
      int position = (firstPosition + i) % answers.length;
      if (answers[position] == NOT_ASKED) {
        answers[position] = ASKED;
        peers.add(voters.current().get(position));
      }
    }
    return peers;
  }
}
