package com.kavra.search.cluster.search.fanout;

import com.kavra.search.model.NodeId;
import com.kavra.search.scheduler.overload.WorkerLoad;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * The load of an index, from the recent reports of its replicas. That of a shard is its least
 * loaded replica's, since routing moves searches there.
 *
 * @param median the load that over half of the shards have
 * @param highest that of the busiest shard whose replicas have reported, and at least {@code
 *     median}. A coordinator keeps to one replica, whose load alone may be that of a slow machine.
 */
record ReportedLoads(WorkerLoad median, WorkerLoad highest) {
  /** This many replicas stand for a shard that has more. */
  private static final int SUFFICIENT_REPORT_COUNT = 3;

  /** See {@link WorkerLoad#deductIdleTime}. */
  private static final double MIN_IDLE_SHARE = 0.5;

  /** The unconfirmed loads above this quantile are ignored even in a clear overload. */
  private static final double MAX_QUANTILE = 0.95;

  /** For how long a report counts, up to the capacity and in a clear overload. */
  private static final double MAX_AGE_NANOS = 500e6;

  private static final double MIN_AGE_NANOS = 200e6;

  /**
   * If most shards are less busy, a high load that no other replica confirms is a slow machine's.
   */
  private static final int MIN_UNIFORM_BUSY_PERCENT = 85;

  private static final Comparator<WorkerLoad> BY_LOAD =
      Comparator.<WorkerLoad>comparingLong(
              load -> Math.max(WorkerLoad.MIN_STANDING_DELAY_NANOS, load.standingDelayNanos()))
          .thenComparingInt(WorkerLoad::busyPercent);

  /**
   * How much latency counts against refusals.
   *
   * @param severity 0 up to the capacity, where a refusal is worse than a delay, and rising to 1 in
   *     a clear overload. Bursts and unconfirmed loads then count for more.
   * @param maxBurstNanos the most idle time that is deducted from a delay
   */
  record Strictness(double severity, long maxBurstNanos) {
    WorkerLoad deductIdleTime(WorkerLoad load) {
      double idleShare = 1 - severity * (1 - MIN_IDLE_SHARE);
      return load.deductIdleTime(
          Math.min(maxBurstNanos, (long) (idleShare * (double) load.idleNanos())));
    }
  }

  static ReportedLoads collectLoads(
      ReadPlan plan, ReplicaSelector selector, Strictness strictness, long nowNanos) {
    double severity = strictness.severity();
    double ageNanos = MAX_AGE_NANOS - severity * (MAX_AGE_NANOS - MIN_AGE_NANOS);
    List<WorkerLoad> shardLoads = new ArrayList<>();
    List<WorkerLoad> confirmedLoads = new ArrayList<>();
    for (ReadPlan.Route route : plan.routes()) {
      List<PeerState> peers = listUsablePeers(route.replicas(), selector, nowNanos);
      List<WorkerLoad> loads = new ArrayList<>(peers.size());
      for (PeerState peer : peers) {
        WorkerLoad load = peer.findWorkerLoad(nowNanos - (long) ageNanos);
        if (load != null) {
          loads.add(strictness.deductIdleTime(load));
        }
      }
      shardLoads.add(loads.isEmpty() ? WorkerLoad.IDLE : Collections.min(loads, BY_LOAD));
      if (loads.size() >= Math.min(peers.size(), SUFFICIENT_REPORT_COUNT)) {
        confirmedLoads.add(shardLoads.getLast());
      }
    }
    shardLoads.sort(BY_LOAD);
    WorkerLoad median = shardLoads.get((shardLoads.size() - 1) / 2);
    if (median.busyPercent() >= MIN_UNIFORM_BUSY_PERCENT) {
      double quantile = 0.5 + severity * (MAX_QUANTILE - 0.5);
      confirmedLoads.add(shardLoads.get((int) Math.ceil(quantile * (shardLoads.size() - 1))));
    } else {
      confirmedLoads.add(median);
    }
    return new ReportedLoads(median, Collections.max(confirmedLoads, BY_LOAD));
  }

  /** A replica that gets few searches because it is cold or slow counts only if all are. */
  private static List<PeerState> listUsablePeers(
      List<NodeId> replicas, ReplicaSelector selector, long nowNanos) {
    List<PeerState> peers = new ArrayList<>(replicas.size());
    for (NodeId replica : replicas) {
      peers.add(selector.getPeer(replica, nowNanos));
    }
    boolean hasFullService = peers.stream().anyMatch(PeerState::isInFullService);
    peers.removeIf(peer -> hasFullService ? !peer.isInFullService() : peer.isSuspected());
    return peers;
  }
}
