package com.kavra.search.server.node;

import com.kavra.search.cluster.node.ProcessMeter;
import com.kavra.search.scheduler.SearchClass;
import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.scheduler.workers.CoreScheduler;
import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.Arrays;

/** The {@link ProcessMeter} of a node that runs on real threads. */
final class JvmProcessMeter implements ProcessMeter {
  private final long memoryBytes =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
  private final CoreScheduler scheduler;
  private final ThreadExecutorFactory executors;

  JvmProcessMeter(CoreScheduler scheduler, ThreadExecutorFactory executors) {
    this.scheduler = scheduler;
    this.executors = executors;
  }

  @Override
  public long getMemoryBytes() {
    return memoryBytes;
  }

  @Override
  public long getMaxHeapBytes() {
    return Runtime.getRuntime().maxMemory();
  }

  @Override
  public long getSearchCpuNanos() {
    return Arrays.stream(SearchClass.values())
        .mapToLong(searchClass -> scheduler.getMetrics(searchClass).cpuNanos().sum())
        .sum();
  }

  @Override
  public boolean areSearchesSynthetic() {
    return scheduler.areSearchesSynthetic();
  }

  @Override
  public long getCpuNanos(SerialExecutor executor) {
    return executors.getCpuNanos(executor);
  }
}
