package com.kavra.search.transport;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;

/**
 * An event loop that polls at intervals while other nodes send it many sub-requests. Those arrive
 * on many connections, so the loop would otherwise wake for each request and each reply. A node
 * that serves its own clients from its own replicas adds no delay. See journal/transport.md.
 */
final class PollingEventLoop extends SingleThreadIoEventLoop {
  private static final long POLL_INTERVAL_NANOS = Duration.ofMillis(1).toNanos();
  private static final long RATE_WINDOW_NANOS = Duration.ofMillis(50).toNanos();

  /** With rarer requests, too few events share a wake-up. */
  private static final long MAX_NANOS_PER_REQUEST = Duration.ofMillis(2).toNanos();

  private final List<Runnable> tasksAfterPoll = new ArrayList<>();
  private long pollCount;
  private long lastPollNanos = System.nanoTime();
  private long windowStartNanos = lastPollNanos;
  private long windowRequestCount;
  private boolean isPolling;

  private PollingEventLoop(IoEventLoopGroup group, Executor executor, IoHandlerFactory factory) {
    super(group, executor, factory);
  }

  static EventLoopGroup createGroup(
      int threadCount, ThreadFactory threadFactory, IoHandlerFactory ioHandlerFactory) {
    return new MultiThreadIoEventLoopGroup(threadCount, threadFactory, ioHandlerFactory) {
      @Override
      protected IoEventLoop newChild(
          Executor executor, IoHandlerFactory factory, Object... arguments) {
        return new PollingEventLoop(this, executor, factory);
      }
    };
  }

  /** Counts an interactive request that another thread will answer. Called on the loop. */
  void recordSubRequest() {
    windowRequestCount++;
  }

  /** Returns how often the loop has polled its sockets. Called on the loop. */
  long getPollCount() {
    return pollCount;
  }

  /** Runs {@code task} after the next poll. Called on the loop. */
  void executeAfterNextPoll(Runnable task) {
    tasksAfterPoll.add(task);
  }

  @Override
  protected int runIo() {
    long nowNanos = System.nanoTime();
    long windowNanos = nowNanos - windowStartNanos;
    if (windowNanos >= RATE_WINDOW_NANOS) {
      isPolling = windowRequestCount * MAX_NANOS_PER_REQUEST >= windowNanos;
      windowStartNanos = nowNanos;
      windowRequestCount = 0;
    }
    if (isPolling) {
      LockSupport.parkNanos(lastPollNanos + POLL_INTERVAL_NANOS - nowNanos);
      lastPollNanos = System.nanoTime();
    }
    pollCount++;
    tasksAfterPoll.forEach(this::execute);
    tasksAfterPoll.clear();
    return super.runIo();
  }

  /** There is no poll after the shutdown, and a deferred task may have requests to fail. */
  @Override
  protected boolean confirmShutdown() {
    boolean isConfirmed = super.confirmShutdown();
    while (isConfirmed && !tasksAfterPoll.isEmpty()) {
      tasksAfterPoll.removeLast().run();
    }
    return isConfirmed;
  }
}
