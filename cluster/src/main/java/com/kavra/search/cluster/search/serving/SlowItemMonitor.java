package com.kavra.search.cluster.search.serving;

import com.kavra.search.scheduler.SerialExecutor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Sends the reply of a frame whose finished items wait for a slow one (P4). One timer serves all
 * frames, and runs only while there are any. {@link #watchFrame} is thread-safe; the rest is
 * confined to the executor.
 */
final class SlowItemMonitor {
  /**
   * A follow-up costs a round trip, so the wait is also at least as long as the frame's barrier.
   */
  private static final long MAX_WAIT_FOR_LONG_ITEM_NANOS = Duration.ofMillis(3).toNanos();

  /**
   * For an item that waits for the disk, a queue or a core, or that does not yield. It usually ends
   * sooner than a follow-up would, and follow-ups add to the load of a slow machine.
   */
  private static final long MAX_WAIT_NANOS = Duration.ofMillis(16).toNanos();

  /** This many waiting results outweigh the follow-up of a slow item sooner. */
  private static final int MIN_LARGE_ITEM_COUNT = 16;

  private static final Duration CHECK_INTERVAL = Duration.ofMillis(3);

  private final SerialExecutor executor;
  private final Queue<FrameExecution<?, ?>> newFrames = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isCheckScheduled = new AtomicBoolean();
  private final List<FrameExecution<?, ?>> frames = new ArrayList<>();

  SlowItemMonitor(SerialExecutor executor) {
    this.executor = executor;
  }

  /** Watches {@code frame}, of which an item has ended, until it has replied. */
  void watchFrame(FrameExecution<?, ?> frame) {
    newFrames.add(frame);
    scheduleCheck();
  }

  private void scheduleCheck() {
    if (!isCheckScheduled.get() && isCheckScheduled.compareAndSet(false, true)) {
      executor.schedule(CHECK_INTERVAL, this::checkFrames);
    }
  }

  private void checkFrames() {
    try {
      long nowNanos = executor.getMonotonicNanos();
      // A frame is checked from its second tick on, so that a pause of the process defers nothing.
      for (FrameExecution<?, ?> frame : frames) {
        long waitNanos = nowNanos - frame.getLastProgressNanos();
        boolean isLarge = frame.getEndedCount() >= MIN_LARGE_ITEM_COUNT;
        if (waitNanos >= (isLarge ? MAX_WAIT_NANOS / 2 : MAX_WAIT_NANOS)
            || (waitNanos
                    >= Math.max(MAX_WAIT_FOR_LONG_ITEM_NANOS, isLarge ? 0 : frame.getBarrierNanos())
                && frame.waitsForLongItem())) {
          frame.sendReply();
        }
      }
      for (FrameExecution<?, ?> frame = newFrames.poll(); frame != null; frame = newFrames.poll()) {
        frames.add(frame);
      }
      frames.removeIf(FrameExecution::hasReplied);
    } finally {
      isCheckScheduled.set(false);
      if (!frames.isEmpty() || !newFrames.isEmpty()) {
        scheduleCheck();
      }
    }
  }
}
