package com.kavra.search.cluster.health;

import com.google.common.collect.Comparators;
import com.google.common.collect.EvictingQueue;
import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.cluster.NodeEnvironment;
import com.kavra.search.cluster.shard.ShardClient;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.NodeInfo;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when this node is {@link NodeCondition#SLOW}. It measures causes outside the process and
 * not latency, so neither an overload nor the end of its traffic changes the result. It sends
 * messages only while a measurement is high, and needs no controller. Confined to the control
 * executor.
 */
public final class SlowNodeDetector {

  private static final Logger LOGGER = LoggerFactory.getLogger(SlowNodeDetector.class);

  /** The interval between calls of {@link #recordCpuLoss}. */
  public static final Duration CPU_SAMPLE_INTERVAL = Duration.ofMillis(500);

  private static final double CPU_LOSS_LIMIT = 0.4;
  private static final int CPU_SAMPLE_COUNT = 4;
  private static final Duration SYNC_TIME_LIMIT = Duration.ofMillis(150);
  private static final int SYNC_SAMPLE_COUNT = 3;

  /**
   * A slow node stays slow down to this share of a limit, for at most {@link #MAX_RETURN_DELAY}.
   */
  private static final double RETURN_THRESHOLD = 0.25;

  private static final Duration MIN_RETURN_DELAY = Duration.ofSeconds(5);
  private static final Duration MAX_RETURN_DELAY = Duration.ofSeconds(40);

  /** A node that is slow again within this time doubles its return delay. */
  private static final Duration BACKOFF_RESET_TIME = Duration.ofMinutes(2);

  /** The waits of a nearly idle process can overstate its loss, so only traffic settles it. */
  private static final Duration MAX_ESTIMATED_EXCLUSION = Duration.ofMinutes(5);

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(1);

  private final NodeEnvironment environment;
  private final ClusterMapSource mapSource;
  private final NodeHealth health;
  private final PeerCapacity capacity;
  private final LeaderRelocator leaderRelocator;
  private final Queue<Double> cpuLosses = createSampleQueue(CPU_SAMPLE_COUNT);
  private final Queue<Double> requestedCpuLosses = createSampleQueue(CPU_SAMPLE_COUNT);
  private final Queue<Double> syncTimes = createSampleQueue(SYNC_SAMPLE_COUNT);
  private Duration returnDelay = MIN_RETURN_DELAY;
  private long lastSlowNanos;
  private long lastOverLimitNanos;
  private long exclusionStartNanos;
  private double usedShareOfAvailableCores;
  private boolean isComparing;

  /** Whether the CPU loss, and not only the disk, has been over its limit in this exclusion. */
  private boolean isExcludedForCpu;

  /** Registers the handler of the peers' requests. May be called on any thread. */
  public SlowNodeDetector(
      NodeEnvironment environment,
      ClusterMapSource mapSource,
      NodeHealth health,
      ShardClient shardClient) {
    leaderRelocator = new LeaderRelocator(environment, mapSource, shardClient);
    this.environment = environment;
    this.mapSource = mapSource;
    this.health = health;
    capacity = new PeerCapacity(environment, health);
    lastSlowNanos = environment.executor().getMonotonicNanos() - BACKOFF_RESET_TIME.toNanos();
    environment
        .transport()
        .register(
            ConditionReport.REQUEST,
            (_, _) ->
                CompletableFuture.supplyAsync(
                    () -> createReport().toFeatureVersion(mapSource.getMap().getFeatureVersion()),
                    environment.executor()));
  }

  /** Records the share of its cores' time that the process needed and did not get. */
  public void recordCpuLoss(double lostShare) {
    double requestedShare = lostShare + (1 - lostShare) * usedShareOfAvailableCores;
    cpuLosses.add(lostShare / CPU_LOSS_LIMIT);
    requestedCpuLosses.add(lostShare == 0 ? 0 : lostShare / requestedShare / CPU_LOSS_LIMIT);
    leaderRelocator.recordCpuLoss(lostShare / CPU_LOSS_LIMIT);
    compareIfSuspected();
  }

  /** Records the cores that the process used in a sample interval, and those that it could use. */
  public void recordCpuUse(double usedCores, double availableCores) {
    capacity.recordCpuUse(usedCores, availableCores);
    usedShareOfAvailableCores = availableCores > 0 ? usedCores / availableCores : 0;
  }

  public void recordSyncTime(Duration syncTime) {
    syncTimes.add((double) syncTime.toNanos() / SYNC_TIME_LIMIT.toNanos());
    compareIfSuspected();
  }

  /**
   * A host steals a share of the time that a node asks for, so the loss of a node that has left
   * falls with its traffic. Such a node compares the lost share of the time that it has asked for
   * with the same share on its peers.
   */
  private boolean wouldLoseCpuUnderTraffic(PeerComparison comparison, long nowNanos) {
    return isExcludedForCpu
        && nowNanos - exclusionStartNanos < MAX_ESTIMATED_EXCLUSION.toNanos()
        && comparison.isRequestedCpuOutlier();
  }

  private void compareIfSuspected() {
    ClusterMap map = mapSource.getMap();
    if (isComparing
        || (health.getCondition() != NodeCondition.SLOW && createReport().computeSlowness() < 1)) {
      return;
    }
    isComparing = true;
    NodeId localNode = environment.getLocalNodeId();
    List<NodeInfo> peers =
        PeerComparison.listComparedNodes(map, localNode).stream()
            .filter(node -> !node.equals(localNode) && map.isReachable(node))
            .map(map::getNode)
            .toList();
    // The peers of a node that has left carry its traffic already.
    CompletableFuture<Boolean> capacityCheck =
        health.getCondition() == NodeCondition.SLOW
            ? CompletableFuture.completedFuture(true)
            : capacity.checkSpareCapacity(map, REQUEST_TIMEOUT);
    environment
        .askNodes(peers, ConditionReport.REQUEST, true, REQUEST_TIMEOUT)
        .thenAcceptBoth(
            capacityCheck,
            (reports, hasSpareCapacity) -> {
              isComparing = false;
              if (hasSpareCapacity) {
                updateCondition(new PeerComparison(map, localNode, createReport(), reports));
              }
            });
  }

  private void updateCondition(PeerComparison comparison) {
    long nowNanos = environment.executor().getMonotonicNanos();
    boolean wasSlow = health.getCondition() == NodeCondition.SLOW;
    isExcludedForCpu = (wasSlow && isExcludedForCpu) || comparison.isCpuOutlier();
    boolean isOverLimit =
        comparison.isOutlier(1) || (wasSlow && wouldLoseCpuUnderTraffic(comparison, nowNanos));
    if (isOverLimit) {
      lastOverLimitNanos = nowNanos;
    }
    boolean isRecovering = wasSlow && nowNanos - lastOverLimitNanos < MAX_RETURN_DELAY.toNanos();
    boolean isOutlier = isOverLimit || (isRecovering && comparison.isOutlier(RETURN_THRESHOLD));
    boolean isSlow =
        comparison.allowsExclusion()
            && (isOutlier || (wasSlow && nowNanos - lastSlowNanos < returnDelay.toNanos()));
    if (isSlow && !wasSlow) {
      returnDelay =
          nowNanos - lastSlowNanos < BACKOFF_RESET_TIME.toNanos()
              ? Comparators.min(returnDelay.multipliedBy(2), MAX_RETURN_DELAY)
              : MIN_RETURN_DELAY;
      ConditionReport report = comparison.localReport();
      LOGGER.warn(
          "This node is slower than its peers, and gives up its traffic: it loses {}% of its CPU time, and a sync takes {} ms",
          Math.round(100 * CPU_LOSS_LIMIT * report.cpuLoss().lowest()),
          Math.round(SYNC_TIME_LIMIT.toMillis() * report.syncTime().lowest()));
      exclusionStartNanos = nowNanos;
      health.setSlow(true);
    } else if (wasSlow && !isSlow) {
      LOGGER.info(
          "This node takes traffic again, because {}",
          comparison.allowsExclusion()
              ? "it is no longer slower than its peers"
              : "too few peers do");
      health.setSlow(false);
    }
    if (isSlow && isOutlier) {
      lastSlowNanos = nowNanos;
    }
  }

  private ConditionReport createReport() {
    return new ConditionReport(
        health.getCondition(),
        computeRange(cpuLosses),
        computeRange(syncTimes),
        computeRange(requestedCpuLosses));
  }

  private static ConditionReport.Range computeRange(Queue<Double> samples) {
    return new ConditionReport.Range(Collections.min(samples), Collections.max(samples));
  }

  private static Queue<Double> createSampleQueue(int sampleCount) {
    Queue<Double> samples = EvictingQueue.create(sampleCount);
    samples.addAll(Collections.nCopies(sampleCount, 0.0));
    return samples;
  }
}
