package com.kavra.search.replication.group.barrier;

import com.kavra.search.model.NodeId;
import com.kavra.search.replication.GroupId;
import com.kavra.search.replication.PhaseTimes;
import com.kavra.search.replication.group.state.GroupMessages;
import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Starts the read barrier rounds of all groups of a node, and sends one message to each peer for
 * them. A lightly loaded barrier starts its round at once, on the reader's thread. While the node
 * has a queue of reads, rounds are spaced by about its delay: that leaves no worker idle, and more
 * reads share a round when CPU is scarce. See journal/read-barrier.md.
 *
 * <p>Thread-safe. Barriers are called, and messages sent, outside the lock.
 */
public final class BarrierRoundScheduler {
  private static final long MIN_HEDGE_DELAY_NANOS = Duration.ofMillis(4).toNanos();

  private static final int HEDGE_MULTIPLE_OF_MEDIAN = 2;
  private static final long MAX_FAST_ANSWER_NANOS = Duration.ofMillis(1).toNanos();

  private static final Duration CHECK_INTERVAL = Duration.ofNanos(MIN_HEDGE_DELAY_NANOS);

  private static final int INTERVAL_MULTIPLE_OF_QUEUE_DELAY = 2;

  private static final long LONG_ROUND_TRIP_NANOS = Duration.ofMillis(2).toNanos();
  private static final int MAX_RATIO_TO_FAST_PEER = 2;

  /**
   * Unused intervals let this many further rounds start at once, as for frames that arrive close
   * together.
   */
  private static final int MAX_BURST_ROUND_COUNT = 3;

  /** A request for one peer's applied index, on behalf of one round. */
  record Question(LeaderlessBarrier barrier, BarrierRound round, NodeId peer) {}

  private final Transport transport;
  private final SerialExecutor timerExecutor;
  private final LongSupplier readQueueDelayNanos;
  private final long maxIntervalNanos;
  private final PhaseTimes phaseTimes;

  // Guarded by this.
  private List<LeaderlessBarrier> waitingBarriers = new ArrayList<>();
  private Set<LeaderlessBarrier> activeBarriers = new LinkedHashSet<>();

  /** The start of the last round, less the intervals that earlier ones left unused. */
  private long lastStartNanos;

  private long intervalNanos;
  private boolean isStartScheduled;
  private SerialExecutor.@Nullable ScheduledTask scheduledCheck;
  private long activationCount;

  private final MedianEstimator answerTime = new MedianEstimator(MedianEstimator.MIN_NANOS);
  private final Map<NodeId, MedianEstimator> answerTimesByPeer = new ConcurrentHashMap<>();

  public BarrierRoundScheduler(
      Transport transport,
      SerialExecutor timerExecutor,
      LongSupplier readQueueDelayNanos,
      Duration maxInterval,
      PhaseTimes phaseTimes) {
    this.phaseTimes = phaseTimes;
    this.transport = transport;
    this.timerExecutor = timerExecutor;
    this.readQueueDelayNanos = readQueueDelayNanos;
    this.maxIntervalNanos = maxInterval.toNanos();
    this.lastStartNanos = timerExecutor.getMonotonicNanos() - maxIntervalNanos;
  }

  PhaseTimes getPhaseTimes() {
    return phaseTimes;
  }

  long getMonotonicNanos() {
    return timerExecutor.getMonotonicNanos();
  }

  /** Returns whether waiting for a hedge would delay a round by much. */
  boolean isNetworkSlow() {
    return answerTime.getMedianNanos() > MAX_FAST_ANSWER_NANOS;
  }

  long getMaxIntervalNanos() {
    return maxIntervalNanos;
  }

  /** Returns the fastest {@code minCount} of {@code peers}, and those that are not much slower. */
  List<NodeId> selectFastPeers(List<NodeId> peers, int minCount) {
    // Read once, because the medians change concurrently.
    long[] medians =
        peers.stream().mapToLong(peer -> getAnswerTime(peer).getMedianNanos()).toArray();
    long maxNanos =
        MAX_RATIO_TO_FAST_PEER * Arrays.stream(medians).sorted().limit(minCount).max().orElse(0);
    return IntStream.range(0, medians.length)
        .filter(i -> medians[i] <= maxNanos)
        .mapToObj(peers::get)
        .toList();
  }

  /** Calls {@link LeaderlessBarrier#startRound}, now or within the round interval. */
  void requestRound(LeaderlessBarrier barrier, boolean isUnderLoad, boolean isLearner) {
    synchronized (this) {
      waitingBarriers.add(barrier);
      if (isStartScheduled) {
        return;
      }
      intervalNanos = isLearner ? computeLearnerIntervalNanos() : computeIntervalNanos();
      long delayNanos = lastStartNanos + intervalNanos - timerExecutor.getMonotonicNanos();
      if (isUnderLoad && delayNanos > 0) {
        isStartScheduled = true;
        timerExecutor.schedule(Duration.ofNanos(delayNanos), this::startRounds);
        return;
      }
    }
    startRounds();
  }

  /**
   * Slow answers, as from peers that poll, space the rounds by nearly a round trip, and long ones
   * by half of one.
   */
  private long computeIntervalNanos() {
    long medianNanos = answerTime.getMedianNanos();
    long minNanos =
        Math.max(
            medianNanos / 2,
            Math.min(medianNanos - MedianEstimator.MIN_NANOS / 2, LONG_ROUND_TRIP_NANOS));
    return Math.min(
        Math.max(INTERVAL_MULTIPLE_OF_QUEUE_DELAY * readQueueDelayNanos.getAsLong(), minNanos),
        maxIntervalNanos);
  }

  /** The few voters answer the rounds of every learner, so learners space theirs further apart. */
  private long computeLearnerIntervalNanos() {
    return Math.clamp(answerTime.getMedianNanos(), maxIntervalNanos, 2 * maxIntervalNanos);
  }

  private void startRounds() {
    long nowNanos = timerExecutor.getMonotonicNanos();
    List<LeaderlessBarrier> barriers;
    synchronized (this) {
      barriers = waitingBarriers;
      waitingBarriers = new ArrayList<>();
      isStartScheduled = false;
      lastStartNanos =
          Math.clamp(
              lastStartNanos + intervalNanos,
              nowNanos - MAX_BURST_ROUND_COUNT * intervalNanos,
              nowNanos);
    }
    List<Question> questions = new ArrayList<>();
    barriers.forEach(barrier -> barrier.startRound(nowNanos, questions));
    scheduleCheck(barriers);
    sendQuestions(questions);
  }

  private synchronized void scheduleCheck(List<LeaderlessBarrier> barriers) {
    activeBarriers.addAll(barriers);
    activationCount++;
    if (scheduledCheck == null && !activeBarriers.isEmpty()) {
      scheduledCheck = timerExecutor.schedule(CHECK_INTERVAL, this::checkRounds);
    }
  }

  /** Spares a lightly loaded node a wake-up for each round, which costs as much as a message. */
  private void cancelCheckIfIdle() {
    List<LeaderlessBarrier> barriers;
    long observedActivationCount;
    synchronized (this) {
      barriers = new ArrayList<>(activeBarriers);
      observedActivationCount = activationCount;
    }
    for (LeaderlessBarrier barrier : barriers) {
      if (barrier.needsCheck()) {
        return;
      }
    }
    synchronized (this) {
      // A round that started meanwhile has either changed the count or will schedule a new check.
      if (scheduledCheck != null && activationCount == observedActivationCount) {
        scheduledCheck.cancel();
        scheduledCheck = null;
        activeBarriers.clear();
      }
    }
  }

  private void checkRounds() {
    List<LeaderlessBarrier> barriers;
    synchronized (this) {
      barriers = new ArrayList<>(activeBarriers);
      activeBarriers = new LinkedHashSet<>();
      scheduledCheck = null;
    }
    long nowNanos = timerExecutor.getMonotonicNanos();
    List<Question> questions = new ArrayList<>();
    barriers.removeIf(
        barrier -> !barrier.checkRounds(nowNanos, computeHedgeDelayNanos(), questions));
    scheduleCheck(barriers);
    sendQuestions(questions);
  }

  /** Follows the median, so that a slow network does not make every round hedge. */
  private long computeHedgeDelayNanos() {
    return Math.max(HEDGE_MULTIPLE_OF_MEDIAN * answerTime.getMedianNanos(), MIN_HEDGE_DELAY_NANOS);
  }

  private MedianEstimator getAnswerTime(NodeId peer) {
    return answerTimesByPeer.computeIfAbsent(
        peer, _ -> new MedianEstimator(answerTime.getMedianNanos()));
  }

  private void sendQuestions(List<Question> questions) {
    Map<NodeId, List<Question>> questionsByPeer = new LinkedHashMap<>();
    for (Question question : questions) {
      questionsByPeer.computeIfAbsent(question.peer(), _ -> new ArrayList<>()).add(question);
    }
    questionsByPeer.forEach(this::sendToPeer);
  }

  /**
   * The transport pairs the response with this request, so an answer cannot reach a later round.
   */
  private void sendToPeer(NodeId peer, List<Question> questions) {
    List<GroupId> groupIds = new ArrayList<>(questions.size());
    questions.forEach(question -> groupIds.add(question.barrier().getGroupId()));
    long sendNanos = timerExecutor.getMonotonicNanos();
    transport
        .send(peer, GroupMessages.APPLIED_INDEXES, groupIds, LeaderlessBarrier.TIMEOUT)
        .whenComplete(
            (indexes, failure) -> {
              if (failure == null) {
                long answerNanos = timerExecutor.getMonotonicNanos() - sendNanos;
                answerTime.recordDuration(answerNanos);
                getAnswerTime(peer).recordDuration(answerNanos);
              } else {
                getAnswerTime(peer).recordDuration(LeaderlessBarrier.TIMEOUT.toNanos());
              }
              List<Question> furtherQuestions = new ArrayList<>();
              for (int i = 0; i < questions.size(); i++) {
                long index = failure == null ? indexes[i] : GroupMessages.NO_INDEX;
                questions.get(i).barrier().recordAnswer(questions.get(i), index, furtherQuestions);
              }
              if (furtherQuestions.isEmpty()) {
                cancelCheckIfIdle();
              } else {
                sendQuestions(furtherQuestions);
              }
            });
  }
}
