package com.kavra.search.cluster.node;

import com.kavra.search.scheduler.SerialExecutor;

/** Creates the executors of one node: threads in production, event queues in the simulation. */
public interface SerialExecutorFactory {
  SerialExecutor createExecutor(String name);

  /** Releases an executor from {@link #createExecutor} that has no more work. */
  void shutDownExecutor(SerialExecutor executor);
}
