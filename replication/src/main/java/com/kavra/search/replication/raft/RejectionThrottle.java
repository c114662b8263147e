package com.kavra.search.replication.raft;

import com.kavra.search.model.FeatureVersion;

/**
 * Limits a follower to one rejection for each gap in the appends of its leader. Every append in
 * flight after a gap fails to match, and a leader of release 0.3.0 or 0.4.0 resends up to 8 MiB for
 * each rejection, which fills its send queue.
 *
 * <p>A leader that has received the rejection continues at a lower index. The rejection may be
 * lost, so it is repeated with exponential backoff. Guarded by the member's lock.
 */
final class RejectionThrottle {
  private static final long NO_GAP = Long.MAX_VALUE;

  private final RaftContext context;
  private long reportedIndex = NO_GAP;
  private long reportNanos;
  private long backoffNanos;

  RejectionThrottle(RaftContext context) {
    this.context = context;
  }

  /** Returns whether to reject the append after {@code previousIndex}, and records it if so. */
  boolean tryReject(long previousIndex) {
    if (context.featureVersion().get().isAtLeast(FeatureVersion.V5)) {
      return true;
    }
    long nowNanos = context.getMonotonicNanos();
    if (previousIndex < reportedIndex) {
      backoffNanos = context.settings().heartbeatInterval().toNanos();
      reportedIndex = previousIndex;
    } else if (nowNanos - reportNanos >= backoffNanos) {
      backoffNanos = Math.min(2 * backoffNanos, 2 * context.getElectionTimeoutNanos());
    } else {
      return false;
    }
    reportNanos = nowNanos;
    return true;
  }

  void recordMatchingAppend() {
    reportedIndex = NO_GAP;
  }
}
