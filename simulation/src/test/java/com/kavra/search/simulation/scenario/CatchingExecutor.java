package com.kavra.search.simulation.scenario;

import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.simulation.cluster.InterceptingExecutor;

/** Continues after an injected exception, as the executors of a node do after any. */
final class CatchingExecutor extends InterceptingExecutor {
  static final class InjectedException extends RuntimeException {}

  boolean isRunningTask;

  CatchingExecutor(SerialExecutor delegate) {
    super(delegate);
  }

  @Override
  protected void runTask(Runnable task) {
    isRunningTask = true;
    try {
      task.run();
    } catch (InjectedException _) {
      // The test checks what became of the task's requests.
    } finally {
      isRunningTask = false;
    }
  }
}
