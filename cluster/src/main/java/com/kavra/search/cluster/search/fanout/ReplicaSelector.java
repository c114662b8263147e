package com.kavra.search.cluster.search.fanout;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Doubles;
import com.kavra.search.cluster.search.protocol.ReadMessages;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.NodeInfo;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.scheduler.Scheduler;
import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.scheduler.overload.WorkerLoad;
import com.kavra.search.transport.Transport;
import it.unimi.dsi.fastutil.HashCommon;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the replica that serves a pending set: a node that is running, up to date and not
 * overloaded; of those, one that the read visits anyway; else the least loaded, with a bonus for
 * this node and for the one that the read's affinity key selects. Thread-safe.
 */
final class ReplicaSelector {
  /**
   * The affinity key that selects the same replica for all reads of this node, while that has its
   * full {@link ReplicaWeight}. Their messages then share packets, and they share barriers. See
   * journal/quarter-size.md.
   */
  static final int COORDINATOR_AFFINITY = Integer.MIN_VALUE;

  private static final long COORDINATOR_AFFINITY_BONUS_NANOS = Duration.ofMillis(5).toNanos();

  /** The queue delay that is worth enduring to save a round trip and its serialization. */
  private static final long LOCAL_BONUS_NANOS = Duration.ofMillis(4).toNanos();

  /** The queue delay that is worth enduring for a replica that may have cached the ranking. */
  private static final long AFFINITY_BONUS_NANOS = Duration.ofMillis(2).toNanos();

  /**
   * For the voters of a shard that has more search replicas. They send the log to all of those and
   * answer their read barriers, and every write waits for them. See journal/search-replicas.md.
   */
  private static final long SPARED_VOTER_PENALTY_NANOS = Duration.ofMillis(3).toNanos();

  /** For a node that was not drawn by its weight, as when it would get a hedge. */
  private static final long SLOW_PEER_PENALTY_NANOS = Duration.ofMillis(20).toNanos();

  private static final long PREPARED_BONUS_NANOS = Duration.ofMillis(8).toNanos();
  private static final long SHARED_NODE_BONUS_NANOS = Duration.ofMillis(16).toNanos();
  private static final long LAGGING_PENALTY_NANOS = Duration.ofMillis(16).toNanos();
  private static final long UNREADY_PENALTY_NANOS = Duration.ofMillis(64).toNanos();
  private static final long OVERLOADED_PENALTY_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long UNREACHABLE_PENALTY_NANOS = Duration.ofSeconds(10).toNanos();

  /**
   * One search in this many prefers another node. That keeps the remote path compiled and its reply
   * time known, for when a fault needs them. See journal/failover.md.
   */
  private static final int REMOTE_SAMPLE_PERIOD = 256;

  /**
   * Once the best replica in service has less than this weight, those that have left as slow serve
   * again.
   */
  private static final double MAX_OVERLOADED_WEIGHT = 0.5;

  /**
   * A replica whose delay is within this of the usual one keeps all its frames. TCP then
   * acknowledges each reply with the next request, and not with a packet of its own.
   */
  private static final long IGNORED_DELAY_NANOS = Duration.ofMillis(2).toNanos();

  /** Each such delay divides a weight by e. About the age of a report, or the shares oscillate. */
  private static final long WEIGHT_DECAY_NANOS = Duration.ofMillis(15).toNanos();

  /** The queue of a stalled node must not round its weight to 0, which means out of service. */
  private static final long MAX_WEIGHED_DELAY_NANOS = Duration.ofSeconds(5).toNanos();

  /** Preferences have no effect from this load of the preferred replica on. */
  private static final double MAX_SPARE_BUSY_PERCENT = 80;

  /** They have their full effect up to a load that is this much lower. */
  private static final double PREFERENCE_FADE_PERCENT = 45;

  /** From this mean load on, no work is added or moved only to shorten the latency. */
  private static final double MAX_SPARE_MEAN_BUSY_PERCENT = 65;

  private static final int DEFAULT_COPY_COUNT = 3;
  private static final int MEAN_SAMPLE_COUNT = 256;
  private static final Duration RECOVERY_PROBE_TIMEOUT = Duration.ofSeconds(1);

  private final Transport transport;
  private final SerialExecutor clock;
  private final Scheduler scheduler;
  private final LongFunction<ReadDispatcher.@Nullable CoordinatorRole> roleFinder;
  private final Map<NodeId, PeerState> peers = new ConcurrentHashMap<>();
  private final AtomicInteger tieCounter;
  private final AtomicInteger sampleCounter = new AtomicInteger();

  /** The number of nodes with a lower id than this one. */
  private volatile int localRank;

  /** The mean transit time of all peers. A racing update loses one sample. */
  private volatile long meanTransitNanos;

  /** Likewise for the queue delays that they report. */
  private volatile long meanQueueDelayNanos;

  /** Likewise for the load of their workers. */
  private volatile double meanBusyPercent;

  ReplicaSelector(
      Transport transport,
      SerialExecutor clock,
      Scheduler scheduler,
      LongFunction<ReadDispatcher.@Nullable CoordinatorRole> roleFinder) {
    this.roleFinder = roleFinder;
    this.transport = transport;
    this.clock = clock;
    this.scheduler = scheduler;
    tieCounter = new AtomicInteger(transport.getLocalNodeId().hashCode());
  }

  /**
   * Returns the best replica that {@code pendingSet} may still be sent to, or null if there is
   * none.
   *
   * @param chosenPeers the nodes to which other pending sets of the read are about to be sent
   */
  @Nullable PeerState selectPeer(
      PendingPartitions pendingSet,
      int affinityKey,
      Map<PeerState, ?> chosenPeers,
      ClusterMap map,
      long nowNanos) {
    List<NodeId> replicas = pendingSet.getReplicas();
    PeerState bestPeer = null;
    long bestCost = Long.MAX_VALUE;
    boolean hasAffinity = affinityKey != ReadOperation.NO_AFFINITY;
    ShardId shardId = pendingSet.getTarget().shardId();
    ReadDispatcher.CoordinatorRole role =
        affinityKey == COORDINATOR_AFFINITY ? roleFinder.apply(nowNanos) : null;
    // The coordinators of forwarded searches are few, so only their own ranks divide them evenly.
    int offset =
        role == null
            ? computeOffset(pendingSet, affinityKey)
            : computeOffset(role, shardId, replicas.size());
    boolean prefersRemote =
        hasAffinity
            && chosenPeers.isEmpty()
            && sampleCounter.incrementAndGet() % REMOTE_SAMPLE_PERIOD == 0;
    int voterCount = countVoters(shardId, replicas.size(), map);
    // Frames keep to one replica, so the voters would idle, or one warm search replica get them
    // all.
    int sparedCount =
        affinityKey != COORDINATOR_AFFINITY && replicas.size() > 2 * voterCount ? voterCount : 0;
    int firstIndex = sparedCount + offset % Math.max(1, replicas.size() - sparedCount);
    long affinityBonusNanos = hasAffinity ? AFFINITY_BONUS_NANOS : 0;
    int drawnIndex = -1;
    if (affinityKey == COORDINATOR_AFFINITY && !replicas.isEmpty()) {
      int localIndex = replicas.indexOf(transport.getLocalNodeId());
      firstIndex = localIndex < 0 || role != null ? firstIndex : localIndex;
      drawnIndex = drawReplicaIndex(replicas, firstIndex, nowNanos);
      firstIndex = drawnIndex < 0 ? firstIndex : drawnIndex;
      affinityBonusNanos = firstIndex == localIndex ? 0 : COORDINATOR_AFFINITY_BONUS_NANOS;
    }
    for (int i = 0; i < replicas.size(); i++) {
      int index = (firstIndex + i) % replicas.size();
      PeerState peer = getPeer(replicas.get(index), nowNanos);
      if (peer.isSuspected()) {
        probeForRecovery(peer, nowNanos);
      }
      if (pendingSet.maySendTo(peer)) {
        long cost = estimateCost(peer, map, /* isDrawn= */ index == drawnIndex, nowNanos);
        cost -= chosenPeers.containsKey(peer) ? SHARED_NODE_BONUS_NANOS : 0;
        cost -= peer == pendingSet.getPreparedPeer() ? PREPARED_BONUS_NANOS : 0;
        cost -= i == 0 ? affinityBonusNanos : 0;
        cost += i > 0 && peer.getWeight().isSlow() ? SLOW_PEER_PENALTY_NANOS : 0;
        cost += prefersRemote && isLocal(peer) ? 2 * LOCAL_BONUS_NANOS : 0;
        cost += index < sparedCount && !isLocal(peer) ? SPARED_VOTER_PENALTY_NANOS : 0;
        if (peer.isReplicaUnavailable(pendingSet.getTarget().shardId(), nowNanos)) {
          cost += 2 * UNREADY_PENALTY_NANOS;
        } else if (!isLocal(peer)
            && !(index == drawnIndex && peer.isExcludedAsSlow())
            && shouldSpare(peer, index >= voterCount, nowNanos)) {
          cost += UNREADY_PENALTY_NANOS;
        }
        if (cost < bestCost) {
          bestPeer = peer;
          bestCost = cost;
        }
      }
    }
    return bestPeer;
  }

  PeerState getPeer(NodeId nodeId, long nowNanos) {
    PeerState peer = peers.get(nodeId);
    return peer != null ? peer : peers.computeIfAbsent(nodeId, id -> new PeerState(id, nowNanos));
  }

  /** Returns whether the replicas have time for work that may be wasted. */
  boolean hasSpareTime() {
    return meanQueueDelayNanos < IGNORED_DELAY_NANOS
        && meanBusyPercent < MAX_SPARE_MEAN_BUSY_PERCENT;
  }

  boolean isLocal(PeerState peer) {
    return peer.getNodeId().equals(transport.getLocalNodeId());
  }

  /** Forgets the nodes that have left the cluster, and ranks this one among the others. */
  void recordMap(ClusterMap map) {
    peers.keySet().removeIf(nodeId -> map.findNode(nodeId) == null);
    localRank = countLowerIds(Iterables.transform(map.getNodes(), NodeInfo::id));
  }

  /**
   * Records how long a sub-request and its reply took outside {@code peer}, and the queue there.
   */
  void recordDelays(PeerState peer, long transitNanos, long queueDelayNanos, long nowNanos) {
    double busyPercent = meanBusyPercent;
    meanBusyPercent =
        busyPercent + (peer.getLastWorkerLoad().busyPercent() - busyPercent) / MEAN_SAMPLE_COUNT;
    long meanDelayNanos = meanQueueDelayNanos;
    meanQueueDelayNanos =
        meanDelayNanos
            + (Math.min(queueDelayNanos, 2 * meanDelayNanos + IGNORED_DELAY_NANOS) - meanDelayNanos)
                / MEAN_SAMPLE_COUNT;
    if (!isLocal(peer)) {
      long meanNanos = meanTransitNanos;
      meanTransitNanos = meanNanos + (transitNanos - meanNanos) / MEAN_SAMPLE_COUNT;
      peer.recordExcessTransit(transitNanos - meanNanos, nowNanos);
    }
  }

  /**
   * Returns {@code usualIndex} with a probability of that replica's weight relative to the highest,
   * and otherwise another index, by weight. Returns -1 if no replica has a weight.
   */
  private int drawReplicaIndex(List<NodeId> replicas, int usualIndex, long nowNanos) {
    PeerState usualPeer = getPeer(replicas.get(usualIndex), nowNanos);
    if (computeWeight(usualPeer, nowNanos) == 1 && usualPeer.getWeight().computePreference() == 1) {
      return usualIndex;
    }
    double[] weights = new double[replicas.size()];
    Arrays.setAll(weights, i -> computeWeight(getPeer(replicas.get(i), nowNanos), nowNanos));
    double bestWeight = Doubles.max(weights);
    if (bestWeight == 0) {
      return -1;
    }
    for (int i = 0; i < weights.length && bestWeight < MAX_OVERLOADED_WEIGHT; i++) {
      PeerState peer = getPeer(replicas.get(i), nowNanos);
      if (peer.isExcludedAsSlow() && !peer.isSuspected()) {
        weights[i] =
            Math.min(bestWeight, peer.getWeight().getValue() * computeDelayFactor(peer, nowNanos));
      }
    }
    if (bestWeight >= MAX_OVERLOADED_WEIGHT && hasSpareTime()) {
      applyPreferences(replicas, weights, nowNanos);
    }
    if (drawFraction() * Doubles.max(weights) < weights[usualIndex]) {
      return usualIndex;
    }
    weights[usualIndex] = 0;
    double remainder = drawFraction() * Arrays.stream(weights).sum();
    int index = weights.length - 1;
    while (index > 0 && (remainder -= weights[index]) >= 0) {
      index--;
    }
    return index;
  }

  /**
   * Multiplies {@code weights} by the preferences, whose effect fades as the best replica gets
   * busy.
   */
  private void applyPreferences(List<NodeId> replicas, double[] weights, long nowNanos) {
    double[] preferences = new double[weights.length];
    int bestIndex = 0;
    for (int i = 0; i < weights.length; i++) {
      preferences[i] =
          weights[i] == 0 ? 0 : getPeer(replicas.get(i), nowNanos).getWeight().computePreference();
      bestIndex = preferences[i] > preferences[bestIndex] ? i : bestIndex;
    }
    WorkerLoad load = getPeer(replicas.get(bestIndex), nowNanos).getLastWorkerLoad();
    double exponent =
        Math.clamp((MAX_SPARE_BUSY_PERCENT - load.busyPercent()) / PREFERENCE_FADE_PERCENT, 0, 1);
    for (int i = 0; i < weights.length; i++) {
      weights[i] *= StrictMath.pow(preferences[i], exponent);
    }
  }

  private double computeWeight(PeerState peer, long nowNanos) {
    return getRegularWeight(peer) * computeDelayFactor(peer, nowNanos);
  }

  /**
   * All coordinators see the same queue, so a long one only lowers the node's share. If they all
   * left it, its load would move from replica to replica.
   */
  private double computeDelayFactor(PeerState peer, long nowNanos) {
    long excessNanos =
        Math.min(estimateDelayNanos(peer, nowNanos), MAX_WEIGHED_DELAY_NANOS)
            - meanQueueDelayNanos
            - meanTransitNanos / 4
            - IGNORED_DELAY_NANOS;
    return excessNanos <= 0
        ? 1
        : StrictMath.exp((double) -excessNanos / (double) WEIGHT_DECAY_NANOS);
  }

  private long estimateDelayNanos(PeerState peer, long nowNanos) {
    return isLocal(peer) ? scheduler.estimateQueueDelayNanos() : peer.estimateDelayNanos(nowNanos);
  }

  /** Returns 0 for a node that is out of service. */
  private double getRegularWeight(PeerState peer) {
    return !isLocal(peer) && (peer.isSuspected() || peer.isCold(/* isSearchReplica= */ false))
        ? 0
        : peer.getWeight().getValue();
  }

  /** Returns a number from 0 to 1 that is the same in every run of a simulation. */
  private double drawFraction() {
    return (HashCommon.murmurHash3(tieCounter.getAndIncrement()) >>> 1) / 0x1p31;
  }

  /** Returns a number whose remainder selects the preferred replica. */
  private int computeOffset(PendingPartitions pendingSet, int affinityKey) {
    int shardNumber = pendingSet.getTarget().shardId().value();
    return switch (affinityKey) {
      // Consecutive for the nodes without a replica, so that they divide evenly.
      case COORDINATOR_AFFINITY ->
          Math.max(0, localRank - countLowerIds(pendingSet.getReplicas())) + shardNumber;
      // Scrambled, so that ties do not fall into step with the number of shards.
      case ReadOperation.NO_AFFINITY -> HashCommon.mix(tieCounter.getAndIncrement()) >>> 1;
      default -> HashCommon.mix(HashCommon.murmurHash3(affinityKey + shardNumber)) >>> 1;
    };
  }

  /**
   * Consecutive ranks take turns among the zones. Each further round of the replicas is shifted, so
   * that the coordinators still divide evenly after the loss of a zone.
   */
  static int computeOffset(ReadDispatcher.CoordinatorRole role, ShardId shardId, int replicaCount) {
    return role.rank() + role.rank() / Math.max(1, replicaCount) + shardId.value();
  }

  private int countLowerIds(Iterable<NodeId> nodeIds) {
    int count = 0;
    for (NodeId nodeId : nodeIds) {
      count += nodeId.compareTo(transport.getLocalNodeId()) < 0 ? 1 : 0;
    }
    return count;
  }

  /** Returns how many of the shard's first replicas are voters. The others are search replicas. */
  private static int countVoters(ShardId shardId, int replicaCount, ClusterMap map) {
    ShardInfo shard = replicaCount > DEFAULT_COPY_COUNT ? map.findShard(shardId) : null;
    return shard == null ? replicaCount : shard.getVoters().size();
  }

  private boolean shouldSpare(PeerState peer, boolean isSearchReplica, long nowNanos) {
    if (!peer.isCold(isSearchReplica)) {
      return peer.shouldSpareNextRead();
    }
    if (peer.tryBeginPercentRequest(nowNanos)) {
      var _ =
          transport
              .send(peer.getNodeId(), ReadMessages.SERVING_PERCENT, true, RECOVERY_PROBE_TIMEOUT)
              .thenAccept(peer::recordServingPercent);
    }
    return true;
  }

  /** The draw has already taken the delay of a drawn node into account. */
  private long estimateCost(PeerState peer, ClusterMap map, boolean isDrawn, long nowNanos) {
    long delayNanos = isDrawn ? 0 : estimateDelayNanos(peer, nowNanos);
    long cost = peer.isLagging(nowNanos) ? LAGGING_PENALTY_NANOS : 0;
    cost += peer.isOverloaded(nowNanos) ? OVERLOADED_PENALTY_NANOS : 0;
    if (isLocal(peer)) {
      // Halved, so that nodes that are all busy do not pass searches to each other.
      return cost + delayNanos / 2 - LOCAL_BONUS_NANOS;
    }
    cost += peer.isSuspected() ? 2 * UNREACHABLE_PENALTY_NANOS : 0;
    cost += map.isReachable(peer.getNodeId()) ? 0 : UNREACHABLE_PENALTY_NANOS;
    return cost + delayNanos;
  }

  void probeForRecovery(PeerState peer, long nowNanos) {
    if (peer.tryBeginRecoveryProbe(nowNanos)) {
      transport
          .send(peer.getNodeId(), ReadMessages.PROBE, List.of(), RECOVERY_PROBE_TIMEOUT)
          .whenComplete(
              (_, failure) -> {
                if (failure == null) {
                  peer.recordResponse();
                }
                peer.endRecoveryProbe(clock.getMonotonicNanos());
              });
    }
  }
}
