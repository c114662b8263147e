package com.kavra.search.cluster.search.fanout;

import com.kavra.search.scheduler.overload.WorkerLoad;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** Derives the load of an index from the recent reports of its replicas. */
final class ReportedLoads {
  private static final Comparator<WorkerLoad> BY_LOAD =
      Comparator.<WorkerLoad>comparingLong(
              load -> Math.max(WorkerLoad.MIN_STANDING_DELAY_NANOS, load.standingDelayNanos()))
          .thenComparingInt(WorkerLoad::busyPercent);

  private ReportedLoads() {}

  /**
   * Returns the load of the busiest shard of {@code plan}. That of a shard is its least loaded
   * replica's, since routing moves searches there.
   */
  static WorkerLoad findHighestLoad(ReadPlan plan, ReplicaSelector selector, long nowNanos) {
    WorkerLoad highest = WorkerLoad.IDLE;
    for (ReadPlan.Route route : plan.routes()) {
      WorkerLoad load = findLowestLoad(route, selector, nowNanos);
      if (load != null && BY_LOAD.compare(load, highest) > 0) {
        highest = load;
      }
    }
    return highest;
  }

  /** A replica that gets few searches because it is cold or slow counts only if no other does. */
  private static @Nullable WorkerLoad findLowestLoad(
      ReadPlan.Route route, ReplicaSelector selector, long nowNanos) {
    WorkerLoad lowest = null;
    boolean isLowestInFullService = false;
    for (var replica : route.replicas()) {
      PeerState peer = selector.getPeer(replica, nowNanos);
      WorkerLoad load = peer.findWorkerLoad(nowNanos);
      boolean isInFullService = peer.isInFullService();
      if (load != null
          && (lowest == null
              || (isInFullService == isLowestInFullService
                  ? BY_LOAD.compare(load, lowest) < 0
                  : isInFullService))) {
        lowest = load;
        isLowestInFullService = isInFullService;
      }
    }
    return lowest;
  }
}
