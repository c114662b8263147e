package com.kavra.search.replication.raft;

import com.kavra.search.replication.log.LogListener;
import com.kavra.search.replication.raft.storage.LogStore;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Notices that a member's disk, or the thread that applies its entries, has stopped. Such a member
 * still sends heartbeats, so no election would replace it.
 *
 * <p>Time is counted in checks and not read from a clock, so a pause of the whole process is no
 * stall. Guarded by the member's lock.
 */
final class LogStallDetector {
  static final Duration CHECK_INTERVAL = Duration.ofMillis(800);

  private static final int CHECKS_UNTIL_STALLED = 2;
  private static final int CHECKS_UNTIL_HUNG = 4;

  /** Keeps the leadership away from a disk that stalls repeatedly. */
  private static final int CHECKS_UNTIL_RELIABLE = 12;

  private final LogStore store;
  private final LogListener listener;
  private CompletableFuture<Void> listenerProbe = CompletableFuture.completedFuture(null);
  private long lastBatchNumber = -1;
  private int diskWaitCheckCount;
  private int listenerWaitCheckCount;
  private long checksSinceStall = CHECKS_UNTIL_RELIABLE;

  LogStallDetector(LogStore store, LogListener listener) {
    this.store = store;
    this.listener = listener;
  }

  /** Called every {@link #CHECK_INTERVAL}. */
  void checkProgress() {
    long batchNumber = store.getRunningBatchNumber();
    diskWaitCheckCount =
        batchNumber >= 0 && batchNumber == lastBatchNumber ? diskWaitCheckCount + 1 : 0;
    lastBatchNumber = batchNumber;

    if (listenerProbe.isDone()) {
      listenerWaitCheckCount = 0;
      listenerProbe = listener.awaitEventsHandled();
    } else {
      listenerWaitCheckCount++;
    }
    checksSinceStall = isStalled() ? 0 : checksSinceStall + 1;
  }

  boolean isStalled() {
    return Math.max(diskWaitCheckCount, listenerWaitCheckCount) >= CHECKS_UNTIL_STALLED;
  }

  /** Returns whether the stall has lasted longer than a busy disk usually takes. */
  boolean isHung() {
    return Math.max(diskWaitCheckCount, listenerWaitCheckCount) >= CHECKS_UNTIL_HUNG;
  }

  boolean hasStalledRecently() {
    return checksSinceStall < CHECKS_UNTIL_RELIABLE;
  }
}
