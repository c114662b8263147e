package com.kavra.search.replication.group.barrier;

import com.kavra.search.model.NodeId;
import com.kavra.search.replication.GroupId;
import com.kavra.search.replication.PhaseTimes;
import com.kavra.search.replication.PhaseTimes.Phase;
import com.kavra.search.replication.ReadBarrierException;
import com.kavra.search.replication.group.barrier.BarrierRoundScheduler.Question;
import com.kavra.search.replication.group.state.GroupMessages;
import com.kavra.search.replication.group.state.PublishedState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes a reader once this replica has applied as much as a majority of the voters reported after
 * the reader arrived. Every acknowledged entry was applied by a majority (I2), and two majorities
 * share a voter, so the replica then has every acknowledged entry (I5).
 *
 * <p>A reader never joins a round that was already sent. On a fast network a round asks just enough
 * peers, and the rest only if those fail or are slow. On a slow one, see {@link
 * #selectPeersOnSlowNetwork}. It starts again if the voters change while it waits.
 *
 * <p>Thread-safe. Futures are completed, and messages sent, outside the lock.
 */
public final class LeaderlessBarrier implements ReadBarrier {
  static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** With this many rounds unfinished, new readers gather in one that starts when there is room. */
  private static final int MAX_ROUND_COUNT = 16;

  /**
   * A replica that has been behind a peer for this long, applying nothing, names that peer. It is
   * twice the time after which a coordinator hedges, so that either replica can answer meanwhile.
   */
  private static final long STALL_TIMEOUT_NANOS = Duration.ofMillis(40).toNanos();

  /** Readers that accumulate on a replica this far behind a peer fail, and use another replica. */
  private static final int MAX_LAG_ENTRY_COUNT = 32;

  /**
   * A slow peer is asked this rarely, because each question takes some of the CPU time it lacks.
   */
  private static final int ROUNDS_PER_PROBE = 8;

  /** The longest time between two rounds that counts for their mean. */
  private static final long MAX_GAP_NANOS = Duration.ofMillis(50).toNanos();

  private static final int GAP_SMOOTHING_DIVISOR = 16;

  private static final CompletableFuture<Void> PASSED = CompletableFuture.completedFuture(null);

  private final GroupId groupId;
  private final NodeId localNode;
  private final Supplier<PublishedState> publishedState;
  private final ObjLongConsumer<NodeId> entryRequester;
  private final BarrierRoundScheduler scheduler;

  // Guarded by this.
  private final List<BarrierRound> rounds = new ArrayList<>();
  private @Nullable CompletableFuture<Void> unsentFuture;
  private long unsentStartNanos;
  private int unsentWaiterCount;
  private int lastWaiterCount;
  private boolean isStartDeferred;
  private @Nullable NodeId preferredPeer;
  private int slowRoundCount;
  private long lastStartNanos;
  private long meanGapNanos = MAX_GAP_NANOS;
  private long stalledIndex = -1;
  private long stalledSinceNanos;

  /** {@code entryRequester} is given a peer that stays ahead of this replica, and its index. */
  public LeaderlessBarrier(
      GroupId groupId,
      NodeId localNode,
      Supplier<PublishedState> publishedState,
      ObjLongConsumer<NodeId> entryRequester,
      BarrierRoundScheduler scheduler) {
    this.entryRequester = entryRequester;
    this.groupId = groupId;
    this.localNode = localNode;
    this.publishedState = publishedState;
    this.scheduler = scheduler;
    lastStartNanos = scheduler.getMonotonicNanos();
  }

  GroupId getGroupId() {
    return groupId;
  }

  @Override
  public CompletableFuture<Void> await() {
    List<NodeId> voters = publishedState.get().voters().current();
    if (voters.size() == 1 && voters.contains(localNode)) {
      return PASSED;
    }
    CompletableFuture<Void> future;
    boolean isUnderLoad;
    boolean isLearner = !voters.contains(localNode);
    synchronized (this) {
      unsentWaiterCount++;
      if (unsentFuture != null) {
        return unsentFuture;
      }
      future = new CompletableFuture<>();
      unsentFuture = future;
      unsentStartNanos = scheduler.getMonotonicNanos();
      isUnderLoad = lastWaiterCount > 1 || rounds.size() > (isLearner ? 0 : 1);
    }
    scheduler.requestRound(this, isUnderLoad, isLearner);
    return future;
  }

  @Override
  public void onPublished() {
    List<BarrierRound> passedRounds = new ArrayList<>();
    List<BarrierRound> outdatedRounds = new ArrayList<>();
    synchronized (this) {
      PublishedState state = publishedState.get();
      for (Iterator<BarrierRound> iterator = rounds.iterator(); iterator.hasNext(); ) {
        BarrierRound round = iterator.next();
        if (round.getVoters().index() != state.voters().index()) {
          outdatedRounds.add(round);
          iterator.remove();
        } else if (round.isSatisfiedBy(state.appliedIndex())) {
          passedRounds.add(round);
          iterator.remove();
        }
      }
    }
    passedRounds.forEach(this::passRound);
    outdatedRounds.forEach(this::restartRound);
  }

  /** Closes the unsent round to new waiters, and adds its questions to {@code questions}. */
  void startRound(long nowNanos, List<Question> questions) {
    boolean needsNoPeer;
    synchronized (this) {
      isStartDeferred = rounds.size() >= MAX_ROUND_COUNT;
      if (unsentFuture == null || isStartDeferred) {
        return;
      }
      BarrierRound round =
          new BarrierRound(unsentFuture, publishedState.get().voters(), localNode, nowNanos);
      unsentFuture = null;
      lastWaiterCount = unsentWaiterCount;
      unsentWaiterCount = 0;
      rounds.add(round);
      scheduler.getPhaseTimes().recordDuration(Phase.BARRIER_START, nowNanos - unsentStartNanos);
      List<NodeId> peers =
          scheduler.isNetworkSlow()
              ? selectPeersOnSlowNetwork(round)
              : round.selectFirstPeers(preferredPeer);
      meanGapNanos +=
          (Math.min(nowNanos - lastStartNanos, MAX_GAP_NANOS) - meanGapNanos)
              / GAP_SMOOTHING_DIVISOR;
      lastStartNanos = nowNanos;
      addQuestions(round, peers, questions);
      needsNoPeer = peers.isEmpty();
    }
    if (needsNoPeer) {
      onPublished();
    }
  }

  /** Records a peer's answer. If it has none, adds questions for the remaining voters. */
  void recordAnswer(Question question, long appliedIndex, List<Question> questions) {
    BarrierRound round = question.round();
    synchronized (this) {
      int roundIndex = rounds.indexOf(round);
      if (roundIndex < 0) {
        return;
      }
      if (appliedIndex == GroupMessages.NO_INDEX) {
        if (round.markFirstFailure()) {
          addQuestions(round, round.selectRemainingPeers(), questions);
        }
        round.recordFailure(question.peer());
      } else {
        if (!round.hasMajority()) {
          preferredPeer = question.peer();
        }
        // The question was sent after the readers of the earlier rounds had arrived, too.
        long nowNanos = scheduler.getMonotonicNanos();
        for (BarrierRound servedRound : rounds.subList(0, roundIndex + 1)) {
          servedRound.recordAnswer(question.peer(), appliedIndex, nowNanos);
        }
      }
    }
    onPublished();
  }

  /** Returns whether {@link #checkRounds} has anything to look at. */
  synchronized boolean needsCheck() {
    return !rounds.isEmpty() || isStartDeferred;
  }

  /** Fails the rounds that cannot pass, hedges slow ones, and returns whether any is left. */
  boolean checkRounds(long nowNanos, long hedgeDelayNanos, List<Question> questions) {
    List<Runnable> actions = new ArrayList<>();
    boolean hasRounds;
    boolean hasDeferredRound;
    synchronized (this) {
      long appliedIndex = publishedState.get().appliedIndex();
      boolean isUnderLoad = rounds.size() > 1;
      for (Iterator<BarrierRound> iterator = rounds.iterator(); iterator.hasNext(); ) {
        BarrierRound round = iterator.next();
        long ageNanos = nowNanos - round.getStartNanos();
        NodeId peerAhead = round.findPeerAhead(appliedIndex);
        if (ageNanos >= TIMEOUT.toNanos()
            || (peerAhead != null
                && (isStalled(appliedIndex, nowNanos)
                    || (isUnderLoad
                        && round.getAnswer(peerAhead) - appliedIndex > MAX_LAG_ENTRY_COUNT)))) {
          iterator.remove();
          actions.add(() -> round.getFuture().completeExceptionally(createFailure(peerAhead)));
        } else if (ageNanos >= hedgeDelayNanos) {
          addQuestions(round, round.selectRemainingPeers(), questions);
        }
        if (peerAhead != null) {
          long peerIndex = round.getAnswer(peerAhead);
          actions.add(() -> entryRequester.accept(peerAhead, peerIndex));
        }
      }
      hasRounds = !rounds.isEmpty();
      hasDeferredRound = isStartDeferred;
    }
    actions.forEach(Runnable::run);
    if (hasDeferredRound) {
      startRound(nowNanos, questions);
    }
    return hasRounds || hasDeferredRound;
  }

  /**
   * Asks all peers but the much slower ones, while that takes no more questions a second than a
   * saturated replica sends. Frequent rounds ask them in turn, so that each is the hedge of the
   * previous one.
   */
  private List<NodeId> selectPeersOnSlowNetwork(BarrierRound round) {
    List<NodeId> allPeers = round.listPeers();
    int requiredCount = round.getRequiredPeerCount();
    List<NodeId> fastPeers = scheduler.selectFastPeers(allPeers, requiredCount);
    slowRoundCount++;
    List<NodeId> peers = new ArrayList<>(fastPeers);
    if (meanGapNanos * requiredCount < scheduler.getMaxIntervalNanos() * peers.size()) {
      Collections.rotate(peers, slowRoundCount);
      peers.subList(requiredCount, peers.size()).clear();
    }
    if (slowRoundCount % ROUNDS_PER_PROBE == 0) {
      allPeers.stream().filter(peer -> !fastPeers.contains(peer)).forEach(peers::add);
    }
    return peers;
  }

  private void passRound(BarrierRound round) {
    PhaseTimes times = scheduler.getPhaseTimes();
    times.recordDuration(Phase.BARRIER_ANSWER, round.getMajorityNanos() - round.getStartNanos());
    times.recordDuration(
        Phase.BARRIER_APPLY, scheduler.getMonotonicNanos() - round.getMajorityNanos());
    round.getFuture().complete(null);
  }

  private boolean isStalled(long appliedIndex, long nowNanos) {
    if (stalledIndex != appliedIndex) {
      stalledIndex = appliedIndex;
      stalledSinceNanos = nowNanos;
    }
    return nowNanos - stalledSinceNanos >= STALL_TIMEOUT_NANOS;
  }

  private void addQuestions(BarrierRound round, List<NodeId> peers, List<Question> questions) {
    for (NodeId peer : peers) {
      rounds
          .subList(0, rounds.indexOf(round) + 1)
          .forEach(servedRound -> servedRound.markAsked(peer));
      questions.add(new Question(this, round, peer));
    }
  }

  private void restartRound(BarrierRound round) {
    await()
        .whenComplete(
            (_, failure) -> {
              if (failure == null) {
                round.getFuture().complete(null);
              } else {
                round.getFuture().completeExceptionally(failure);
              }
            });
  }

  private ReadBarrierException createFailure(@Nullable NodeId peerAhead) {
    return new ReadBarrierException(
        peerAhead,
        peerAhead == null
            ? "no majority of the voters of " + groupId + " answered the read barrier"
            : "the replica of " + groupId + " on node " + localNode + " is behind " + peerAhead);
  }
}
