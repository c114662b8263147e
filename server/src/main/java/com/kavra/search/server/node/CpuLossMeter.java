package com.kavra.search.server.node;

import com.kavra.search.cluster.health.CapacityMeter;
import com.kavra.search.cluster.health.SlowNodeDetector;
import com.kavra.search.cluster.node.ClusterNode;
import com.sun.management.OperatingSystemMXBean;
import java.io.Closeable;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Consumer;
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

  /** An idle node spends no CPU time on the probe. Its samples have little weight. */
  private static final double MIN_PROBED_SHARE = 0.02;

  private static final OperatingSystemMXBean SYSTEM =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

  /** One sample interval. {@code availableCores} are the process's cores without the lost share. */
  record Sample(
      double lostShare, double usedCores, double availableCores, CapacityMeter.Sample capacity) {
    void reportTo(ClusterNode node) {
      SlowNodeDetector detector = node.getSlowNodeDetector();
      node.getCapacityMeter().recordSample(capacity);
      node.getSearchService()
          .getJitterMeter()
          .recordCpuSample(capacity.requestedShare(), capacity.receivedShare());
      detector.recordCpuUse(usedCores, availableCores);
      detector.recordCpuLoss(lostShare);
    }
  }

  private Duration sleep = IDLE_SLEEP;

  private CpuLossMeter() {}

  /** Passes a sample to {@code listener} at every sample interval, until the result is closed. */
  static Closeable start(Consumer<Sample> listener) {
    return Thread.ofPlatform()
            .name("kavra-cpu-loss")
            .daemon()
            .start(() -> new CpuLossMeter().reportLosses(listener))
        ::interrupt;
  }

  private void reportLosses(Consumer<Sample> listener) {
    CpuContention contention = new CpuContention(Path.of("/proc"));
    try (CoreSpeedProbe probe = new CoreSpeedProbe()) {
      double coreSpeed = probe.measureSpeed();
      while (true) {
        long startNanos = System.nanoTime();
        long startCpuNanos = SYSTEM.getProcessCpuTime();
        double stalledShare = measureStalledShare();
        CpuContention.Shares shares = contention.measureShares();
        double lostShare = Math.max(stalledShare, shares.lost());
        double usedCores =
            (double) (SYSTEM.getProcessCpuTime() - startCpuNanos)
                / (System.nanoTime() - startNanos);
        int coreCount = SYSTEM.getAvailableProcessors();
        double requestedShare = Math.min(1, usedCores / coreCount + lostShare);
        if (requestedShare >= MIN_PROBED_SHARE) {
          coreSpeed = probe.measureSpeed();
        }
        // A host steals a share of the time that the machine asks for, and not of all its time.
        double stolenRatio = shares.stolen() == 0 ? 0 : shares.stolen() / shares.requested();
        double receivedShare = 1 - Math.min(1, Math.max(lostShare, stolenRatio));
        listener.accept(
            new Sample(
                lostShare,
                usedCores,
                (1 - lostShare) * coreCount,
                new CapacityMeter.Sample(coreCount, requestedShare, receivedShare, coreSpeed)));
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
