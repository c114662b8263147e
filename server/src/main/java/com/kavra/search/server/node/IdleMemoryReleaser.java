package com.kavra.search.server.node;

import com.kavra.search.cluster.node.SerialExecutorFactory;
import com.kavra.search.scheduler.SerialExecutor;
import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;

/**
 * Returns heap to the operating system once the process has become idle. The serial collector
 * shrinks the heap only in a full collection, which an idle node never needs, so it would keep the
 * size of its last bulk load. Confined to its executor.
 */
final class IdleMemoryReleaser {
  /**
   * Set by config/shared-node.options, where it takes an idle node from 650 MB to under 300 MB. Off
   * elsewhere because a dedicated node would only have to grow its heap again, and the collection
   * pauses it. See journal/scale-bottlenecks.md.
   */
  private static final String ENABLING_PROPERTY = "kavra.release.idle.memory";

  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(10);
  private static final Duration MAX_IDLE_CPU_TIME = Duration.ofMillis(200);
  private static final long MIN_HEAP_GROWTH_BYTES = 16 << 20;

  private final SerialExecutor executor;
  private final OperatingSystemMXBean system =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private long lastCpuNanos;
  private long releasedHeapBytes = Runtime.getRuntime().totalMemory();

  private IdleMemoryReleaser(SerialExecutor executor) {
    this.executor = executor;
  }

  static void startIfEnabled(SerialExecutorFactory executors) {
    if (Boolean.getBoolean(ENABLING_PROPERTY)) {
      new IdleMemoryReleaser(executors.createExecutor("idle-memory")).checkPeriodically();
    }
  }

  private void checkPeriodically() {
    boolean isIdle = system.getProcessCpuTime() - lastCpuNanos < MAX_IDLE_CPU_TIME.toNanos();
    if (isIdle && Runtime.getRuntime().totalMemory() - releasedHeapBytes > MIN_HEAP_GROWTH_BYTES) {
      System.gc();
      releasedHeapBytes = Runtime.getRuntime().totalMemory();
    }
    lastCpuNanos = system.getProcessCpuTime();
    executor.schedule(CHECK_INTERVAL, this::checkPeriodically);
  }
}
