package com.kavra.search.replication.raft;

import java.time.Duration;

/**
 * Detects packet loss between a leader and one follower. TCP hides the loss, but a retransmission
 * timeout delays the answer to a heartbeat past the next heartbeat.
 *
 * <p>A late answer does not count if it has another explanation: it follows a late one (a pause or
 * a long round trip), the heartbeat was queued behind many entries, or the leader's own timer was
 * late. Not thread-safe.
 */
final class LinkQuality {
  private static final int MIN_DELAY_COUNT = 3;
  private static final long MAX_BYTES_IN_FLIGHT = 256 << 10;
  private static final int TIMER_TOLERANCE_DIVISOR = 10;

  private final long intervalNanos;

  /** One bit for each of the last 64 heartbeats, set if its answer was late without explanation. */
  private long delayBits;

  private long lastRound;
  private long lastHeartbeatNanos;
  private boolean expectsPromptAnswer;

  LinkQuality(Duration heartbeatInterval) {
    intervalNanos = heartbeatInterval.toNanos();
  }

  /** Called when the periodic heartbeat of {@code round} is sent. */
  void recordHeartbeat(long round, long acknowledgedRound, long bytesInFlight, long nowNanos) {
    boolean isAnswerLate = acknowledgedRound < lastRound;
    boolean isTimerPunctual =
        Math.abs(nowNanos - lastHeartbeatNanos - intervalNanos)
            < intervalNanos / TIMER_TOLERANCE_DIVISOR;
    delayBits = (delayBits << 1) | (isAnswerLate && expectsPromptAnswer && isTimerPunctual ? 1 : 0);
    expectsPromptAnswer = !isAnswerLate && bytesInFlight < MAX_BYTES_IN_FLIGHT;
    lastRound = round;
    lastHeartbeatNanos = nowNanos;
  }

  boolean isLossy() {
    return Long.bitCount(delayBits) >= MIN_DELAY_COUNT;
  }
}
