package com.kavra.search.server.http.admission;

import com.kavra.search.scheduler.Scheduler;
import io.netty.channel.EventLoop;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;

/**
 * Event loops that poll at intervals while the search workers have a queue, instead of waking for
 * every request and response. Each wake-up preempts a worker, and a request that arrives during the
 * pause would have waited in that queue anyway. See journal/http-layer.md.
 */
public final class BatchingEventLoopGroup extends MultiThreadIoEventLoopGroup {
  private static final long MAX_PAUSE_NANOS = Duration.ofMillis(1).toNanos();

  /** Keeps the workers busy while the requests that are read after a pause pass their barrier. */
  private static final long RESERVED_QUEUE_NANOS = 500_000;

  public BatchingEventLoopGroup(
      int threadCount,
      ThreadFactory threadFactory,
      IoHandlerFactory ioHandlerFactory,
      Scheduler scheduler) {
    // The superclass creates the loops before a field of this class could be set.
    super(threadCount, threadFactory, ioHandlerFactory, scheduler);
  }

  @Override
  protected IoEventLoop newChild(
      Executor executor, IoHandlerFactory ioHandlerFactory, Object... arguments) {
    return new BatchingEventLoop(this, executor, ioHandlerFactory, (Scheduler) arguments[0]);
  }

  /** Returns the load of {@code eventLoop}, which belongs to a group of this class. */
  public static EventLoopLoad getLoad(EventLoop eventLoop) {
    return ((BatchingEventLoop) eventLoop).load;
  }

  private static final class BatchingEventLoop extends SingleThreadIoEventLoop {
    private final Scheduler scheduler;
    private final EventLoopLoad load;

    BatchingEventLoop(
        BatchingEventLoopGroup group,
        Executor executor,
        IoHandlerFactory ioHandlerFactory,
        Scheduler scheduler) {
      super(group, executor, ioHandlerFactory);
      this.scheduler = scheduler;
      load = new EventLoopLoad(scheduler, System.nanoTime());
    }

    @Override
    protected int runIo() {
      load.finishIteration(System.nanoTime());
      long pauseNanos = scheduler.estimateQueueDelayNanos() - RESERVED_QUEUE_NANOS;
      LockSupport.parkNanos(Math.min(pauseNanos, MAX_PAUSE_NANOS));
      return super.runIo();
    }
  }
}
