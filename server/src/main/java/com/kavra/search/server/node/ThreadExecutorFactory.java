package com.kavra.search.server.node;

import com.kavra.search.cluster.node.SerialExecutorFactory;
import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.scheduler.ThreadSerialExecutor;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Gives each executor a thread, and stops those that remain when it is closed. Thread-safe. */
final class ThreadExecutorFactory implements SerialExecutorFactory, AutoCloseable {
  private final Map<SerialExecutor, ThreadSerialExecutor> executors = new ConcurrentHashMap<>();

  @Override
  public SerialExecutor createExecutor(String name) {
    ThreadSerialExecutor executor = new ThreadSerialExecutor("kavra-" + name);
    executors.put(executor, executor);
    return executor;
  }

  @Override
  public void shutDownExecutor(SerialExecutor executor) {
    ThreadSerialExecutor removed = executors.remove(executor);
    if (removed != null) {
      removed.close();
    }
  }

  /** Returns the CPU time of the thread of {@code executor}, or 0 once it has been shut down. */
  long getCpuNanos(SerialExecutor executor) {
    ThreadSerialExecutor running = executors.get(executor);
    return running == null ? 0 : running.getCpuNanos();
  }

  @Override
  public void close() {
    executors.keySet().forEach(this::shutDownExecutor);
  }
}
