package com.kavra.search.cluster.search.forwarding;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.kavra.search.cluster.search.fanout.ReadDispatcher;
import com.kavra.search.cluster.search.fanout.ReadPlan;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.NodeInfo;
import com.kavra.search.model.mapping.IndexSetting;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether one node forwards the searches of one index, and to which coordinator. A frame
 * costs a message for each shard, so few coordinators with large frames send far fewer messages
 * than all nodes would. No decision affects a result. See journal/forwarding.md. Thread-safe.
 */
public final class IndexForwarding {
  /** With fewer shards, a node's own frames cost little more than forwarding does. */
  private static final int MIN_SHARD_COUNT = 20;

  /** The sub-requests in a second of a node's own searches from which it is busy. */
  private static final double MIN_SUB_REQUEST_RATE = 1000;

  /** What one search worker's share of a coordinator may coordinate in a second. */
  private static final double MAX_SEARCH_RATE_PER_WORKER = 375;

  private static final double MAX_SUB_REQUEST_RATE_PER_WORKER = 19_500;

  /** The nodes for each coordinator. With few steps, most nodes choose the same. */
  private static final List<Integer> GROUP_SIZES = List.of(8, 6, 4, 3, 2);

  /** A choice is kept until the rate has passed its bound by this factor. */
  private static final double HYSTERESIS_FACTOR = 1.2;

  private static final long DECISION_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

  /**
   * Forwarding gains nothing unless the coordinator has this many times the node's own searches.
   */
  private static final double MIN_SHARING_FACTOR = 1.5;

  private static final long MAX_UNSHARED_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long UNSHARED_PAUSE_NANOS = Duration.ofSeconds(20).toNanos();

  /** A new coordinator gets its searches gradually, while the JVM compiles its code. */
  private static final long HANDOVER_NANOS = Duration.ofSeconds(4).toNanos();

  /** In an overload, this many searches are forwarded for each that is answered. */
  private static final double FORWARDED_PER_ANSWERED = 2;

  /** The rate of forwarded searches that is never throttled, so that a recovery shows. */
  private static final double MIN_FORWARDED_RATE = 20;

  /** Spreads consecutive multiples evenly between 0 and 1. */
  private static final double GOLDEN_RATIO_FRACTION = 0.618_033_988_749_895;

  private static final int FORCED_GROUP_SIZE = 3;

  /** The documents in a reply to a usual search, with a margin for {@link #HYSTERESIS_FACTOR}. */
  private static final double TYPICAL_CANDIDATE_BYTES = 2048;

  private final ReadDispatcher dispatcher;
  private final NodeId localNode;
  private final int workerCount;
  private final boolean forcesForwarding;

  /** Counts only answered searches, so that an overload does not end the forwarding. */
  private final RateMeter clientSearches;

  private final RateMeter coordinatedSearches;

  /** The bytes of the documents that the replies to those searches could carry. */
  private final RateMeter candidates;

  /** The searches that a coordinator has refused, and those that this node has refused for it. */
  private final RateMeter refusedSearches;

  private final RateMeter throttledSearches;

  @GuardedBy("this")
  private double drawnFraction;

  @GuardedBy("this")
  private CoordinatorPair previousPair;

  @GuardedBy("this")
  private long handoverEndNanos;

  @GuardedBy("this")
  private @Nullable CoordinatorRanking ranking;

  /** The last plan for which {@link #ranking} was checked. */
  @GuardedBy("this")
  private @Nullable ReadPlan rankedPlan;

  @GuardedBy("this")
  private CoordinatorPair pair;

  @GuardedBy("this")
  private int groupSize = 1;

  @GuardedBy("this")
  private long nextDecisionNanos;

  @GuardedBy("this")
  private long lastSharedNanos;

  @GuardedBy("this")
  private long pauseEndNanos;

  /**
   * @param forcesForwarding whether an idle node forwards too, for tests
   */
  public IndexForwarding(
      ReadDispatcher dispatcher,
      NodeId localNode,
      int workerCount,
      boolean forcesForwarding,
      long nowNanos) {
    this.forcesForwarding = forcesForwarding;
    refusedSearches = new RateMeter(nowNanos);
    throttledSearches = new RateMeter(nowNanos);
    handoverEndNanos = nowNanos;
    this.dispatcher = dispatcher;
    this.localNode = localNode;
    this.workerCount = workerCount;
    clientSearches = new RateMeter(nowNanos);
    coordinatedSearches = new RateMeter(nowNanos);
    candidates = new RateMeter(nowNanos);
    pair = new CoordinatorPair(List.of(), nowNanos);
    previousPair = pair;
    nextDecisionNanos = nowNanos;
    pauseEndNanos = nowNanos;
  }

  /** Records the answer to a search of this node's clients that could have been forwarded. */
  public void recordClientSearch(long nowNanos) {
    clientSearches.recordEvent(nowNanos);
  }

  /**
   * Records that this node sends a query to the shards, for any node's client. Returns the share of
   * its candidate documents that the replies may carry, which is 1 or more for all.
   *
   * @param candidateBytes the size of all those documents
   */
  public double recordCoordinatedSearch(IndexMetadata index, long candidateBytes, long nowNanos) {
    coordinatedSearches.recordEvent(nowNanos);
    candidates.recordEvents(candidateBytes, nowNanos);
    return forcesForwarding
        ? Math.floorMod(TimeUnit.NANOSECONDS.toSeconds(nowNanos), 3) / 2.0
        : getMaxCandidateRate(index) / Math.max(1, candidates.computeRate(nowNanos));
  }

  /** Returns bytes in a second. */
  private static double getMaxCandidateRate(IndexMetadata index) {
    return (double)
        (index.settings().getValue(IndexSetting.SEARCH_MAX_PREFETCH_MB_PER_SECOND) << 20);
  }

  public double computeCoordinatedRate(long nowNanos) {
    return coordinatedSearches.computeRate(nowNanos);
  }

  /** Returns the coordinator of the next search, or null if that is this node. */
  public synchronized @Nullable Coordinator selectCoordinator(
      ClusterMap map, ReadPlan plan, long nowNanos) {
    if (nowNanos - nextDecisionNanos >= 0) {
      nextDecisionNanos = nowNanos + DECISION_INTERVAL_NANOS;
      List<Coordinator> coordinators = selectCoordinators(map, plan, nowNanos);
      if (!coordinators.equals(pair.getCoordinators())) {
        if (nowNanos - handoverEndNanos >= 0) {
          previousPair = pair;
          handoverEndNanos = nowNanos + (forcesForwarding ? 0 : HANDOVER_NANOS);
        }
        pair = new CoordinatorPair(coordinators, nowNanos);
        lastSharedNanos = handoverEndNanos;
      }
    }
    long remainingNanos = handoverEndNanos - nowNanos;
    CoordinatorPair selected =
        remainingNanos > 0 && drawFraction() * HANDOVER_NANOS < remainingNanos
            ? previousPair
            : pair;
    return selected.selectCoordinator(
        coordinator -> dispatcher.isResponsive(coordinator.nodeId()), nowNanos);
  }

  /**
   * Returns whether to refuse a search before it is parsed, because the coordinators, which hold
   * the credit, have recently refused most of those that they got.
   */
  public synchronized boolean shouldThrottle(long nowNanos) {
    double refusedRate = refusedSearches.computeRate(nowNanos);
    if (refusedRate < MIN_FORWARDED_RATE / 2) {
      return false;
    }
    double answeredRate = clientSearches.computeRate(nowNanos);
    double offeredRate = answeredRate + refusedRate + throttledSearches.computeRate(nowNanos);
    boolean isThrottled =
        drawFraction() * offeredRate > FORWARDED_PER_ANSWERED * answeredRate + MIN_FORWARDED_RATE;
    if (isThrottled) {
      throttledSearches.recordEvent(nowNanos);
    }
    return isThrottled;
  }

  /**
   * Records an answer.
   *
   * @param coordinatedRate the searches in a second that {@code coordinator} has reported
   */
  public synchronized void recordAnswer(
      Coordinator coordinator,
      long latencyNanos,
      int excessLossPercent,
      int coordinatedRate,
      long nowNanos) {
    pair.recordLatency(coordinator, latencyNanos, excessLossPercent);
    if (coordinatedRate >= MIN_SHARING_FACTOR * clientSearches.computeRate(nowNanos)) {
      lastSharedNanos += Math.max(0, nowNanos - lastSharedNanos);
    } else if (nowNanos - lastSharedNanos > MAX_UNSHARED_NANOS) {
      pauseEndNanos = nowNanos + UNSHARED_PAUSE_NANOS;
    }
  }

  /** Records a 429 of a coordinator. */
  public void recordRefusal(long nowNanos) {
    refusedSearches.recordEvent(nowNanos);
  }

  /** Avoids {@code coordinator} briefly. */
  public synchronized void recordFailure(Coordinator coordinator, long nowNanos) {
    pair.recordFailure(coordinator, nowNanos);
    previousPair.recordFailure(coordinator, nowNanos);
  }

  @GuardedBy("this")
  private double drawFraction() {
    drawnFraction = (drawnFraction + GOLDEN_RATIO_FRACTION) % 1;
    return drawnFraction;
  }

  @GuardedBy("this")
  @SuppressWarnings("ReferenceEquality") // There is one plan for each cluster map.
  private List<Coordinator> selectCoordinators(ClusterMap map, ReadPlan plan, long nowNanos) {
    NodeInfo origin = map.findNode(localNode);
    int coordinatorCount =
        plan.index().settings().getIntValue(IndexSetting.SEARCH_COORDINATOR_COUNT);
    if (coordinatorCount == 0) {
      groupSize = forcesForwarding ? FORCED_GROUP_SIZE : selectGroupSize(plan, nowNanos);
    }
    if (origin == null
        || !map.getFeatureVersion().isAtLeast(FeatureVersion.V6)
        || (coordinatorCount == 0 && groupSize == 1)) {
      return List.of();
    }
    if (ranking == null || (plan != rankedPlan && !ranking.isValidFor(map, plan))) {
      ranking = new CoordinatorRanking(map, plan);
    }
    rankedPlan = plan;
    if (coordinatorCount == 0) {
      // Each coordinator keeps to one copy of a shard, so all copies get equally many.
      int copyCount =
          forcesForwarding ? 1 : Math.max(1, plan.routes().getFirst().replicas().size());
      coordinatorCount = copyCount * Math.ceilDiv(ranking.getNodeCount() / groupSize, copyCount);
    }
    return coordinatorCount == 0 || coordinatorCount >= ranking.getNodeCount()
        ? List.of()
        : ranking.selectCoordinators(origin, coordinatorCount);
  }

  /**
   * Assumes that the other nodes have as many searches as this one. Returns 1 for no forwarding.
   */
  @GuardedBy("this")
  private int selectGroupSize(ReadPlan plan, long nowNanos) {
    int shardCount = plan.routes().size();
    double rate = clientSearches.computeRate(nowNanos);
    if (shardCount < MIN_SHARD_COUNT
        || nowNanos - pauseEndNanos < 0
        || rate * shardCount * (groupSize > 1 ? 2 : 1) < MIN_SUB_REQUEST_RATE) {
      return 1;
    }
    double maxRate =
        workerCount
            * Math.min(MAX_SEARCH_RATE_PER_WORKER, MAX_SUB_REQUEST_RATE_PER_WORKER / shardCount);
    // A fetch is a second wait for the slowest node, so more coordinators are the cheaper relief.
    double maxPrefetchingRate =
        getMaxCandidateRate(plan.index()) / (TYPICAL_CANDIDATE_BYTES * shardCount);
    for (int size : GROUP_SIZES) {
      boolean mayFetch = size == GROUP_SIZES.getLast() || maxPrefetchingRate == 0;
      if (rate * size
          <= (mayFetch ? maxRate : Math.min(maxRate, maxPrefetchingRate))
              * (size == groupSize ? HYSTERESIS_FACTOR : 1)) {
        return size;
      }
    }
    return 1;
  }
}
