package com.kavra.search.cluster.search.fanout;

import java.util.List;

/**
 * Finds the sub-requests of a wide read that are slow although their nodes may answer probes. The
 * other sub-requests show what the read costs, so one that takes half as long again as nearly all
 * of them is hedged, within a {@link RepeatBudget}.
 *
 * <p>Time is counted in inspections, of which the {@link Watchdog} makes two in the median time of
 * a sub-request. {@link #recordSubRequest} is thread-safe; the rest is confined to its executor.
 */
final class StragglerDetector {
  /** A read with fewer sub-requests has too few to compare. */
  private static final int MIN_REQUEST_COUNT = 4;

  /** At most one sub-request in this many can be a straggler. */
  private static final int STRAGGLER_DIVISOR = 8;

  private static final int MIN_LAG_INSPECTIONS = 2;

  private final RepeatBudget budget = new RepeatBudget();

  /** What the detector remembers about one sub-request. */
  static final class Progress {
    private int age;

    /** The age at which the request was first among the last few in flight, or 0. */
    private int trailingSinceAge;
  }

  void recordSubRequest() {
    budget.recordSubRequest();
  }

  /** Returns whether stragglers of {@code scope} are detected. */
  static boolean isComparable(ReadScope scope) {
    return scope.getRequestCount() >= MIN_REQUEST_COUNT && !scope.isExpensive();
  }

  /** Marks the stragglers of {@code scope}, which notifies their listeners. */
  void inspectScope(ReadScope scope, long nowNanos) {
    if (!isComparable(scope)) {
      return;
    }
    List<SubRequest> requestsInFlight = scope.getRequestsInFlight();
    boolean areFew =
        requestsInFlight.size() <= Math.ceilDiv(scope.getRoundRequestCount(), STRAGGLER_DIVISOR);
    for (SubRequest request : requestsInFlight) {
      Progress progress = request.progress;
      progress.age++;
      if (areFew && progress.trailingSinceAge == 0) {
        progress.trailingSinceAge = progress.age;
      }
      if (areFew && isOverdue(request) && budget.tryAcquire()) {
        request.getPeer().markLagging(nowNanos);
        request.markStraggling();
      }
    }
  }

  private static boolean isOverdue(SubRequest request) {
    Progress progress = request.progress;

    return !request.isStalled()
        && !request.isStraggling()
        && progress.age - progress.trailingSinceAge
            >= Math.max(MIN_LAG_INSPECTIONS, progress.trailingSinceAge / 2);
  }
}
