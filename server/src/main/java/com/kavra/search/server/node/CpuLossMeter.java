package com.kavra.search.server.node;

import com.kavra.search.cluster.health.SlowNodeDetector;
import java.io.Closeable;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.DoubleConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures the share of its cores' time that this process needs and does not get, because all of it
 * is stopped or because other processes run. Its own load counts as neither. Confined to its
 * thread.
 */
final class CpuLossMeter {

  private static final Logger LOGGER = LoggerFactory.getLogger(CpuLossMeter.class);

  /**
   * A thread of normal priority wakes sooner than this, even if the process saturates its cores.
   */
  private static final long MIN_STALL_NANOS = Duration.ofMillis(20).toNanos();

  /** It does not divide 100 ms, which is the period of a cgroup's CPU quota. */
  private static final Duration IDLE_SLEEP = Duration.ofMillis(70);

  /** Used after a stall, because the part of one that overlaps a sleep is not seen. */
  private static final Duration PRECISE_SLEEP = Duration.ofMillis(5);

  private Duration sleep = IDLE_SLEEP;

  private CpuLossMeter() {}

  /** Passes a share to {@code listener} at every sample interval, until the result is closed. */
  static Closeable start(DoubleConsumer listener) {
    return Thread.ofPlatform()
            .name("kavra-cpu-loss")
            .daemon()
            .start(() -> new CpuLossMeter().reportLosses(listener))
        ::interrupt;
  }

  private void reportLosses(DoubleConsumer listener) {
    CpuContention contention = new CpuContention(Path.of("/proc"));
    try {
      while (true) {
        listener.accept(Math.max(measureStalledShare(), contention.measureLostShare()));
      }
    } catch (InterruptedException _) {
      LOGGER.debug("The measurement of lost CPU time has ended");
    }
  }

  private double measureStalledShare() throws InterruptedException {
    long startNanos = System.nanoTime();
    long wakeNanos = startNanos;
    long stalledNanos = 0;
    while (wakeNanos - startNanos < SlowNodeDetector.CPU_SAMPLE_INTERVAL.toNanos()) {
      long dueNanos = wakeNanos + sleep.toNanos();
      Thread.sleep(sleep);
      wakeNanos = System.nanoTime();
      if (wakeNanos - dueNanos >= MIN_STALL_NANOS) {
        stalledNanos += wakeNanos - dueNanos;
        sleep = PRECISE_SLEEP;
      }
    }
    sleep = stalledNanos > 0 ? PRECISE_SLEEP : IDLE_SLEEP;
    return (double) stalledNanos / (wakeNanos - startNanos);
  }
}
