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
  /** Only a bulk that expires before the next check gets a timer, so most need none. */
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  private final SerialExecutor executor;
  private final Set<PendingBulk> bulks = new LinkedHashSet<>();
  private boolean isCheckScheduled;

  BulkWatchdog(SerialExecutor executor) {
    this.executor = executor;
  }

  void watchBulk(PendingBulk bulk) {
    if (!tryStartTimer(bulk)) {
      bulks.add(bulk);
      var _ = bulk.getResult().thenRun(() -> bulks.remove(bulk));
      scheduleCheck();
    }
  }

  private void scheduleCheck() {
    if (!isCheckScheduled && !bulks.isEmpty()) {
      isCheckScheduled = true;
      executor.schedule(CHECK_INTERVAL, this::checkBulks);
    }
  }

  private void checkBulks() {
    isCheckScheduled = false;
    bulks.removeIf(this::tryStartTimer);
    scheduleCheck();
  }

  private boolean tryStartTimer(PendingBulk bulk) {
    Duration remainingTime = bulk.computeRemainingTime(executor.getMonotonicNanos());
    if (remainingTime.compareTo(CHECK_INTERVAL) > 0) {
      return false;
    }
    // The steps get one tick to report a precise outcome, also if the process was paused at the
    // deadline.
    scheduleUnlessDone(
        bulk,
        remainingTime,
        () -> scheduleUnlessDone(bulk, ShardChannel.TICK_INTERVAL, bulk::abandonWrites));
    return true;
  }

  private void scheduleUnlessDone(PendingBulk bulk, Duration delay, Runnable task) {
    var _ = bulk.getResult().thenRun(executor.schedule(delay, task)::cancel);
  }
}
