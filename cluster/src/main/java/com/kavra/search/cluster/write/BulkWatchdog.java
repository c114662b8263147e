package com.kavra.search.cluster.write;

import com.kavra.search.scheduler.SerialExecutor;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Ends the bulks that no step has ended at their timeout, which takes an unexpected exception on
 * the coordinator's executor. Confined to that executor.
 */
final class BulkWatchdog {
  /**
   * Also the least time for which a step can still report the precise outcome of an expired bulk.
   */
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  private final SerialExecutor executor;
  private final Set<PendingBulk> bulks = new LinkedHashSet<>();
  private boolean isCheckScheduled;

  BulkWatchdog(SerialExecutor executor) {
    this.executor = executor;
  }

  void watchBulk(PendingBulk bulk) {
    bulks.add(bulk);
    var _ = bulk.getResult().thenRun(() -> bulks.remove(bulk));
    scheduleCheck();
  }

  private void scheduleCheck() {
    if (!isCheckScheduled && !bulks.isEmpty()) {
      isCheckScheduled = true;
      long nowNanos = executor.getMonotonicNanos();
      executor.schedule(CHECK_INTERVAL, () -> abandonExpiredBulks(nowNanos));
    }
  }

  private void abandonExpiredBulks(long previousCheckNanos) {
    isCheckScheduled = false;
    bulks.stream()
        .filter(bulk -> bulk.isExpired(previousCheckNanos))
        .toList()
        .forEach(PendingBulk::abandonWrites);
    scheduleCheck();
  }
}
