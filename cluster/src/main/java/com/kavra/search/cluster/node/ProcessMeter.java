package com.kavra.search.cluster.node;

import com.kavra.search.scheduler.SerialExecutor;

/** Reads the memory sizes and CPU clocks of a node's process. No method blocks. */
public interface ProcessMeter {
  /** Returns the memory of the machine or container. */
  long getMemoryBytes();

  long getMaxHeapBytes();

  /** Returns the CPU time of all search tasks so far. */
  long getSearchCpuNanos();

  /** Returns whether the searches are those of a warm-up, and not of clients. */
  boolean areSearchesSynthetic();

  /** Returns the CPU time of an executor of the node's {@link SerialExecutorFactory} so far. */
  long getCpuNanos(SerialExecutor executor);
}
