package com.kavra.search.transport;

import com.kavra.search.scheduler.SerialExecutor;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs short tasks on one of the transport's I/O threads. A timer that a message handler sets, and
 * a message that a timer sends, then wake no other thread. Tasks are dropped once the transport has
 * closed. Thread-safe.
 */
record EventLoopExecutor(EventLoop eventLoop) implements SerialExecutor {
  private static final Logger LOGGER = LoggerFactory.getLogger(EventLoopExecutor.class);

  @Override
  public void execute(Runnable task) {
    try {
      eventLoop.execute(task);
    } catch (RejectedExecutionException e) {
      LOGGER.debug("Dropping a task, because the transport has closed", e);
    }
  }

  @Override
  public ScheduledTask schedule(Duration delay, Runnable task) {
    try {
      Future<?> future =
          eventLoop.schedule(() -> runLoggingFailure(task), delay.toNanos(), TimeUnit.NANOSECONDS);
      return () -> future.cancel(/* mayInterruptIfRunning= */ false);
    } catch (RejectedExecutionException e) {
      LOGGER.debug("Dropping a timer, because the transport has closed", e);
      return () -> {};
    }
  }

  @Override
  public long getMonotonicNanos() {
    return System.nanoTime();
  }

  @Override
  public long getEpochMillis() {
    return System.currentTimeMillis();
  }

  /** Netty logs the failure of an immediate task, but keeps that of a timer in its future. */
  private static void runLoggingFailure(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      LOGGER.error("Uncaught failure in a timer", e);
    }
  }
}
