package com.kavra.search.server.http;

import com.google.common.collect.ImmutableList;
import io.netty.channel.EventLoop;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.EventExecutor;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Event loops that poll at intervals while the search workers have a queue, instead of waking for
 * every request and response. Each wake-up preempts a worker, and a request that arrives during the
 * pause would have waited in that queue anyway. See journal/http-layer.md.
 */
final class BatchingEventLoopGroup extends MultiThreadIoEventLoopGroup {
  private static final long MAX_PAUSE_NANOS = Duration.ofMillis(1).toNanos();

  /** Keeps the workers busy while the requests that are read after a pause pass their barrier. */
  private static final long RESERVED_QUEUE_NANOS = 500_000;

  private final List<EventExecutor> loops = ImmutableList.copyOf(this);
  private final AtomicInteger nextIndex = new AtomicInteger();
  private final BooleanSupplier isOverloaded;

  /**
   * Refusing a surge can take more than {@code threadCount} loops, so as many again share the
   * connections that open while {@code isOverloaded} holds.
   */
  BatchingEventLoopGroup(
      int threadCount,
      ThreadFactory threadFactory,
      IoHandlerFactory ioHandlerFactory,
      LongSupplier queueDelayNanos,
      BooleanSupplier isOverloaded) {
    // The superclass creates the loops before a field of this class could be set.
    super(2 * threadCount, threadFactory, ioHandlerFactory, queueDelayNanos);
    this.isOverloaded = isOverloaded;
  }

  @Override
  public IoEventLoop next() {
    int loopCount = isOverloaded.getAsBoolean() ? loops.size() : loops.size() / 2;
    return (IoEventLoop) loops.get(Math.floorMod(nextIndex.getAndIncrement(), loopCount));
  }

  @Override
  protected IoEventLoop newChild(
      Executor executor, IoHandlerFactory ioHandlerFactory, Object... arguments) {
    return new BatchingEventLoop(this, executor, ioHandlerFactory, (LongSupplier) arguments[0]);
  }

  /** Returns the load of {@code eventLoop}, which belongs to a group of this class. */
  static EventLoopLoad getLoad(EventLoop eventLoop) {
    return ((BatchingEventLoop) eventLoop).load;
  }

  private static final class BatchingEventLoop extends SingleThreadIoEventLoop {
    private final LongSupplier queueDelayNanos;
    private final EventLoopLoad load = new EventLoopLoad(System.nanoTime());

    BatchingEventLoop(
        BatchingEventLoopGroup group,
        Executor executor,
        IoHandlerFactory ioHandlerFactory,
        LongSupplier queueDelayNanos) {
      super(group, executor, ioHandlerFactory);
      this.queueDelayNanos = queueDelayNanos;
    }

    @Override
    protected int runIo() {
      load.finishIteration(System.nanoTime());
      long pauseNanos = queueDelayNanos.getAsLong() - RESERVED_QUEUE_NANOS;
      LockSupport.parkNanos(Math.min(pauseNanos, MAX_PAUSE_NANOS));
      return super.runIo();
    }
  }
}
