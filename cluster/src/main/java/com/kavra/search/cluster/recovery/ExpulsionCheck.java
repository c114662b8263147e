package com.kavra.search.cluster.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.NodeInfo;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.transport.FencedTransport;
import java.time.Duration;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Asks other nodes whether this one was expelled while it was stopped or paused. A paused majority
 * that resumes would otherwise serve itself until the notice arrives, so after a pause the node
 * handles no message until it has asked. Thread-safe.
 */
public final class ExpulsionCheck {
  private static final Duration TICK_INTERVAL = Duration.ofSeconds(1);
  private static final int SAMPLED_NODE_COUNT = 8;

  private final FencedTransport transport;
  private final ClusterMapSource mapSource;
  private final SerialExecutor timerExecutor;
  private volatile CompletableFuture<Void> lastCheck = completedFuture(null);
  private volatile long lastTickNanos;

  private ExpulsionCheck(
      FencedTransport transport, ClusterMapSource mapSource, SerialExecutor timerExecutor) {
    this.transport = transport;
    this.mapSource = mapSource;
    this.timerExecutor = timerExecutor;
    lastTickNanos = timerExecutor.getMonotonicNanos();
  }

  /** {@code timerExecutor} must run no long task, which would count as a pause. */
  public static void start(
      FencedTransport transport, ClusterMapSource mapSource, SerialExecutor timerExecutor) {
    ExpulsionCheck check = new ExpulsionCheck(transport, mapSource, timerExecutor);
    transport.setGate(check::awaitCheckAfterPause);
    transport.checkExpulsion(check.selectPeers());
    check.runTick();
  }

  private void runTick() {
    recordTick(timerExecutor.getMonotonicNanos());
    timerExecutor.schedule(TICK_INTERVAL, this::runTick);
  }

  private CompletableFuture<Void> awaitCheckAfterPause() {
    long nowNanos = timerExecutor.getMonotonicNanos();
    if (hasPaused(nowNanos)) {
      recordTick(nowNanos);
    }
    return lastCheck;
  }

  /** A node is expelled only after it has missed a whole survey. */
  private boolean hasPaused(long nowNanos) {
    return nowNanos - lastTickNanos >= RecoveryAdmin.SURVEY_TIMEOUT.toNanos();
  }

  private synchronized void recordTick(long nowNanos) {
    if (hasPaused(nowNanos)) {
      CompletableFuture<Void> check = new CompletableFuture<>();
      lastCheck = check;
      timerExecutor
          .submit(() -> transport.checkExpulsion(selectPeers()))
          .thenRun(
              () -> {
                if (!transport.getExpulsion().isDone()) {
                  check.complete(null);
                }
              });
    }
    lastTickNanos = nowNanos;
  }

  /**
   * Returns the nodes that share a shard with this one, and others in case all those were expelled
   * too.
   */
  private Set<NodeId> selectPeers() {
    ClusterMap map = mapSource.getMap();
    Set<NodeId> peers = new TreeSet<>();
    map.getShards().stream()
        .map(ShardInfo::membership)
        .filter(group -> group.isHostedBy(transport.getLocalNodeId()))
        .forEach(group -> peers.addAll(group.getHosts()));
    map.getNodes().stream()
        .map(NodeInfo::id)
        .sorted()
        .limit(SAMPLED_NODE_COUNT)
        .forEach(peers::add);
    return peers;
  }
}
