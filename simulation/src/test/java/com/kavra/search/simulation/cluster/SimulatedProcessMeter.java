package com.kavra.search.simulation.cluster;

import com.kavra.search.cluster.node.ProcessMeter;
import com.kavra.search.scheduler.SerialExecutor;
import java.time.Duration;

/** CPU clocks that stand still unless a test advances them. */
public final class SimulatedProcessMeter implements ProcessMeter {
  private long searchCpuNanos;
  private boolean areSearchesSynthetic;

  public void setSearchesSynthetic(boolean areSynthetic) {
    areSearchesSynthetic = areSynthetic;
  }

  public void addSearchCpuTime(Duration cpuTime) {
    searchCpuNanos += cpuTime.toNanos();
  }

  @Override
  public long getMemoryBytes() {
    return 4L << 30;
  }

  @Override
  public long getMaxHeapBytes() {
    return 1L << 30;
  }

  @Override
  public long getSearchCpuNanos() {
    return searchCpuNanos;
  }

  @Override
  public boolean areSearchesSynthetic() {
    return areSearchesSynthetic;
  }

  @Override
  public long getCpuNanos(SerialExecutor executor) {
    return 0;
  }
}
