package com.kavra.search.cluster.search.fanout;

import java.util.List;

/**
 * Finds the sub-requests of a wide read that are slow although their nodes may answer probes. The
 * other sub-requests show what the read costs, so one that is much later than nearly all of them is
 * hedged, within a {@link RepeatBudget}. While most of that is unspent, hedges start earlier.
 *
 * <p>Time is counted in inspections, of which the {@link Watchdog} makes two in the median time of
 * a sub-request. {@link #recordSubRequest} is thread-safe; the rest is confined to its executor.
 */
final class StragglerDetector {
  /** A read with fewer sub-requests has too few to compare. */
  private static final int MIN_REQUEST_COUNT = 4;

  /**
   * When a request is hedged.
   *
   * @param requestDivisor it must be among the last one in this many of its round
   * @param minLagInspections for at least this long
   * @param ageDivisor and for at least the age at which it became so, divided by this
   */
  private record Rule(int requestDivisor, int minLagInspections, int ageDivisor) {
    boolean areFew(int inFlightCount, int roundRequestCount) {
      return inFlightCount <= Math.ceilDiv(roundRequestCount, requestDivisor);
    }

    boolean isOverdue(int age, int trailingAge) {
      return trailingAge > 0
          && age - trailingAge >= Math.max(minLagInspections, trailingAge / ageDivisor);
    }
  }

  private static final double MIN_HEDGE_DELAY_SHARE = 0.2;

  /** The polling intervals of two nodes can cause this much. */
  private static final long MIN_HEDGE_DELAY_NANOS = 2_000_000;

  private static final Rule EARLY_RULE = new Rule(4, 1, 4);
  private static final Rule LATE_RULE = new Rule(8, 2, 2);

  private final RepeatBudget budget = new RepeatBudget();

  /** Each search of a frame has its own follow-ups, which would leave no hedge for the frames. */
  private final RepeatBudget followUpBudget = new RepeatBudget();

  /** What the detector remembers about one sub-request. */
  static final class Progress {
    private int age;

    /** By each rule, the age at which the request was first among the last few in flight, or 0. */
    private int earlyTrailingAge;

    private int lateTrailingAge;
  }

  void recordSubRequest() {
    budget.recordSubRequest();
    followUpBudget.recordSubRequest();
  }

  /**
   * Returns how much longer to wait for the last requests of a wide read whose others took {@code
   * elapsedNanos}, or -1 for no early hedge. The wait grows as the upper half of the budget is
   * spent, so the hedges go to the slowest requests. Thread-safe.
   */
  long computeHedgeDelayNanos(long elapsedNanos) {
    double spentShare = 2 * (1 - budget.getUnspentShare());
    return spentShare >= 1
        ? -1
        : Math.max(
            MIN_HEDGE_DELAY_NANOS,
            (long) ((double) elapsedNanos * (MIN_HEDGE_DELAY_SHARE + spentShare)));
  }

  /** Marks {@code request} as straggling, which says nothing about its node. Thread-safe. */
  void hedgeEarly(SubRequest request) {
    if (request.isInFlight()
        && !request.isStalled()
        && !request.isStraggling()
        && budget.tryAcquire()) {
      request.markStraggling();
    }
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
    int roundRequestCount = scope.getRoundRequestCount();
    for (SubRequest request : requestsInFlight) {
      if (request.isHeld()) {
        continue;
      }
      Progress progress = request.progress;
      progress.age++;
      if (progress.earlyTrailingAge == 0
          && EARLY_RULE.areFew(requestsInFlight.size(), roundRequestCount)) {
        progress.earlyTrailingAge = progress.age;
      }
      if (progress.lateTrailingAge == 0
          && LATE_RULE.areFew(requestsInFlight.size(), roundRequestCount)) {
        progress.lateTrailingAge = progress.age;
      }
      if (isOverdue(request) && (request.isFollowUp() ? followUpBudget : budget).tryAcquire()) {
        request.getPeer().markLagging(nowNanos);
        request.markStraggling();
      }
    }
  }

  private boolean isOverdue(SubRequest request) {
    Progress progress = request.progress;
    return !request.isStalled()
        && !request.isStraggling()
        && (LATE_RULE.isOverdue(progress.age, progress.lateTrailingAge)
            || (!request.isFollowUp()
                && budget.isMostlyUnspent()
                && EARLY_RULE.isOverdue(progress.age, progress.earlyTrailingAge)));
  }
}
