package com.kavra.search.cluster.search.fanout;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.kavra.search.cluster.search.protocol.ReadMessages;
import com.kavra.search.cluster.search.protocol.ReadResponse;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.ShardId;
import com.kavra.search.scheduler.overload.WorkerLoad;
import it.unimi.dsi.fastutil.HashCommon;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * What a coordinator has learned about one node that serves its reads, which may be itself. All of
 * it is a hint for replica selection, so racing updates are harmless. Thread-safe.
 */
final class PeerState {
  /** A load report is ignored after this long, so that a node that was avoided is tried again. */
  private static final long REPORT_LIFETIME_NANOS = Duration.ofMillis(250).toNanos();

  private static final long LAG_LIFETIME_NANOS = Duration.ofMillis(50).toNanos();

  private static final long MAX_SILENT_LAG_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long RECOVERY_PROBE_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();

  /** Counts the work that the node's last report cannot have included. */
  private static final long DELAY_PER_OUTSTANDING_READ_NANOS = 200_000;

  /** Reads that do not fit expire with their lease. */
  private static final int MAX_PENDING_RELEASE_COUNT = 1024;

  /** The polling intervals of two nodes can cause this much. */
  private static final long IGNORED_EXCESS_TRANSIT_NANOS = Duration.ofMillis(1).toNanos();

  private static final int TRANSIT_SAMPLE_COUNT = 4;
  private static final int SHARD_BUCKET_COUNT = 64;
  private static final int UNKNOWN_PERCENT = -1;

  final MessageCoalescer.Outbox outbox;

  private final NodeId nodeId;
  private final ReplicaWeight weight = new ReplicaWeight();
  private final AtomicInteger outstandingCount = new AtomicInteger();
  private final AtomicInteger responseCount = new AtomicInteger();
  private final AtomicBoolean recoveryProbePending = new AtomicBoolean();
  private final AtomicLongArray lastRequestIds = new AtomicLongArray(SHARD_BUCKET_COUNT);
  private volatile boolean suspected;
  private volatile long nextRecoveryProbeNanos;
  private volatile long reportedDelayNanos;
  private volatile long excessTransitNanos;
  private volatile long reportExpiryNanos;
  private volatile boolean reportedOverloaded;
  private volatile long overloadExpiryNanos;
  private volatile @Nullable WorkerLoad workerLoad;
  private volatile long workerLoadNanos;
  private volatile long lagExpiryNanos;
  private volatile int responseCountAtLag = -1;
  private volatile int servingPercent = UNKNOWN_PERCENT;
  private volatile long nextPercentRequestNanos;
  private final AtomicInteger selectionCount = new AtomicInteger();

  /** For the replicas that recently failed to serve, the time until which they are avoided. */
  private final Map<ShardId, Long> replicaRetryNanos = new ConcurrentHashMap<>(0);

  @GuardedBy("this")
  private List<Long> pendingReleases = new ArrayList<>();

  PeerState(NodeId nodeId, long nowNanos) {
    this.nodeId = nodeId;
    outbox = new MessageCoalescer.Outbox(nowNanos);
    nextRecoveryProbeNanos = nowNanos;
    reportExpiryNanos = nowNanos;
    nextPercentRequestNanos = nowNanos;
    overloadExpiryNanos = nowNanos;
    lagExpiryNanos = nowNanos;
  }

  NodeId getNodeId() {
    return nodeId;
  }

  ReplicaWeight getWeight() {
    return weight;
  }

  void addOutstandingReads(int delta) {
    outstandingCount.addAndGet(delta);
  }

  /** Records a message that makes the node start a barrier of {@code shardId}. */
  void recordRequest(ShardId shardId, long requestId) {
    lastRequestIds.setRelease(shardId.value() % SHARD_BUCKET_COUNT, requestId);
  }

  /** Returns the last recorded id of {@code shardId}, or of a shard that shares its bucket. */
  long getLastRequestId(ShardId shardId) {
    return lastRequestIds.get(shardId.value() % SHARD_BUCKET_COUNT);
  }

  /** Records that the node answered something, and is therefore running. */
  void recordResponse() {
    responseCount.incrementAndGet();
    if (suspected) {
      suspected = false;
    }
  }

  int getResponseCount() {
    return responseCount.get();
  }

  /** Records that the node is unreachable or silent. It is avoided until it answers again. */
  void markSuspected() {
    suspected = true;
  }

  boolean isSuspected() {
    return suspected;
  }

  /** Returns whether the caller should probe this suspected node, and then end the probe. */
  boolean tryBeginRecoveryProbe(long nowNanos) {
    return nowNanos - nextRecoveryProbeNanos >= 0
        && recoveryProbePending.compareAndSet(false, true);
  }

  void endRecoveryProbe(long nowNanos) {
    nextRecoveryProbeNanos = nowNanos + RECOVERY_PROBE_INTERVAL_NANOS;
    recoveryProbePending.set(false);
  }

  /**
   * Records the load that {@code response} reports. For a refusal, and below feature version 6, it
   * follows from the queue.
   */
  void recordWorkerLoad(ReadResponse<?> response, long nowNanos) {
    WorkerLoad load = response.load();
    long delayNanos = response.queueDelayNanos();
    if (load != null) {
      workerLoad = load;
      weight.recordJitter(response.isAnswered() ? response.jitterPercent() : 0);
    } else if (response.body() != null) {
      long waitNanos = Math.min(delayNanos, response.timing().queueNanos());
      workerLoad =
          new WorkerLoad(
              waitNanos == 0 ? 50 : 100, waitNanos, /* idleNanos= */ 0, /* isOverloaded= */ false);
    } else if (response.status() == ReadResponse.Status.OVERLOADED && delayNanos > 0) {
      workerLoad = new WorkerLoad(100, delayNanos, /* idleNanos= */ 0, /* isOverloaded= */ true);
    } else {
      return;
    }
    workerLoadNanos = nowNanos;
  }

  void recordLoad(long queueDelayNanos, boolean overloaded, long nowNanos) {
    if (overloaded && queueDelayNanos == 0) {
      return; // The node has refused only searches of one cost.
    }
    reportedDelayNanos = queueDelayNanos;
    reportExpiryNanos = nowNanos + REPORT_LIFETIME_NANOS;
    // An overloaded node has about this much work queued, so it stays busy while it is spared.
    overloadExpiryNanos = nowNanos + queueDelayNanos / 4;
    reportedOverloaded = overloaded;
  }

  /** Records by how much a request and its reply were longer in transit than those of all nodes. */
  void recordExcessTransit(long excessNanos, long nowNanos) {
    long meanNanos = nowNanos - reportExpiryNanos < 0 ? excessTransitNanos : 0;
    excessTransitNanos = meanNanos + (excessNanos - meanNanos) / TRANSIT_SAMPLE_COUNT;
  }

  boolean isOverloaded(long nowNanos) {
    // The flag is needed because the caller may have read the clock before the last report.
    return reportedOverloaded && nowNanos - overloadExpiryNanos < 0;
  }

  WorkerLoad getLastWorkerLoad() {
    return Objects.requireNonNullElse(workerLoad, WorkerLoad.IDLE);
  }

  /** Returns null unless the node has reported its load since {@code sinceNanos}. */
  @Nullable WorkerLoad findWorkerLoad(long sinceNanos) {
    return workerLoadNanos - sinceNanos >= 0 ? workerLoad : null;
  }

  /** Returns whether the node takes a full share of the reads, so that its idle time is usable. */
  boolean isInFullService() {
    return !suspected
        && (servingPercent == 100 || servingPercent == UNKNOWN_PERCENT)
        && !weight.isSlow();
  }

  /**
   * Records that the node was slow. It is avoided briefly, and for longer while it stays silent.
   */
  void markLagging(long nowNanos) {
    lagExpiryNanos = nowNanos + LAG_LIFETIME_NANOS;
    responseCountAtLag = responseCount.get();
  }

  boolean isLagging(long nowNanos) {
    return nowNanos - lagExpiryNanos
        < (responseCountAtLag == responseCount.get() ? MAX_SILENT_LAG_NANOS : 0);
  }

  void recordServingPercent(int newServingPercent) {
    servingPercent = newServingPercent;
  }

  /**
   * Returns whether the node accepts no read. A search replica usually starts with a warm-up, so it
   * gets none before its first report.
   */
  boolean isCold(boolean isSearchReplica) {
    return servingPercent == 0
        || isExcludedAsSlow()
        || (servingPercent == UNKNOWN_PERCENT && isSearchReplica);
  }

  boolean isExcludedAsSlow() {
    return servingPercent == ReadMessages.SLOW_NODE_PERCENT;
  }

  /** Returns whether the caller should ask this cold node for its serving percent. */
  boolean tryBeginPercentRequest(long nowNanos) {
    boolean isDue = nowNanos - nextPercentRequestNanos >= 0;
    if (isDue) {
      nextPercentRequestNanos = nowNanos + REPORT_LIFETIME_NANOS;
    }
    return isDue;
  }

  /** Returns whether the node accepts only a share of the reads, which excludes this one. */
  boolean shouldSpareNextRead() {
    return servingPercent > 0
        && servingPercent < 100
        && Math.floorMod(HashCommon.mix(selectionCount.incrementAndGet()), 100) >= servingPercent;
  }

  void markReplicaUnavailable(ShardId shardId, long nowNanos) {
    replicaRetryNanos.values().removeIf(retryNanos -> nowNanos - retryNanos >= 0);
    replicaRetryNanos.put(shardId, nowNanos + REPORT_LIFETIME_NANOS);
  }

  boolean isReplicaUnavailable(ShardId shardId, long nowNanos) {
    Long retryNanos = replicaRetryNanos.get(shardId);
    return retryNanos != null && nowNanos - retryNanos < 0;
  }

  long estimateDelayNanos(long nowNanos) {
    long transitNanos = Math.max(0, excessTransitNanos - IGNORED_EXCESS_TRANSIT_NANOS);
    long knownDelayNanos = nowNanos - reportExpiryNanos < 0 ? reportedDelayNanos + transitNanos : 0;
    return knownDelayNanos + outstandingCount.get() * DELAY_PER_OUTSTANDING_READ_NANOS;
  }

  /** Releases the read {@code requestId} with the next request, which saves a message. */
  synchronized void deferRelease(long requestId) {
    if (pendingReleases.size() < MAX_PENDING_RELEASE_COUNT) {
      pendingReleases.add(requestId);
    }
  }

  synchronized List<Long> takePendingReleases() {
    if (pendingReleases.isEmpty()) {
      return List.of();
    }
    List<Long> taken = pendingReleases;
    pendingReleases = new ArrayList<>();
    return taken;
  }
}
