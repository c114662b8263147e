package com.kavra.search.replication.raft;

/**
 * Detects packet loss between a leader and one follower. TCP hides the loss, but a retransmission
 * timeout delays the answer to a heartbeat past the next heartbeat.
 *
 * <p>A run of late answers counts once, so neither a pause nor a long round trip counts as loss.
 * Not thread-safe.
 */
final class LinkQuality {
  private static final int MIN_DELAY_COUNT = 3;

  /**
   * One bit for each of the last 64 heartbeats, set if its answer was the first late one of a run.
   */
  private long delayBits;

  private boolean wasLastAnswerLate;

  void recordHeartbeat(boolean isAnswerLate) {
    delayBits = (delayBits << 1) | (isAnswerLate && !wasLastAnswerLate ? 1 : 0);
    wasLastAnswerLate = isAnswerLate;
  }

  boolean isLossy() {
    return Long.bitCount(delayBits) >= MIN_DELAY_COUNT;
  }
}
