package com.kavra.search.server.http.admission;

import com.google.common.collect.Streams;
import com.kavra.search.scheduler.Scheduler;
import io.netty.channel.EventLoop;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * Event loops that poll at intervals while the search workers have a queue, instead of waking for
 * every request and response. Each wake-up preempts a worker, and a request that arrives during the
 * pause would have waited in that queue anyway. See journal/http-layer.md.
 */
public final class BatchingEventLoopGroup extends MultiThreadIoEventLoopGroup {
  private static final long MAX_PAUSE_NANOS = Duration.ofMillis(1).toNanos();

  /** Keeps the workers busy while the requests that are read after a pause pass their barrier. */
  private static final long RESERVED_QUEUE_NANOS = 500_000;

  /**
   * An overloaded node has more work queued, and each wake-up costs it answers. This includes the
   * iteration, since a longer cycle would limit the refusals that a pool of connections can get.
   */
  private static final long OVERLOAD_CYCLE_NANOS = Duration.ofMillis(5).toNanos();

  private static final int MAX_USUAL_CONNECTIONS_PER_LOOP = 128;

  private final int usualLoopCount;
  private final LongSupplier connectionCount;
  private final List<IoEventLoop> loops;
  private final AtomicInteger nextIndex = new AtomicInteger();

  /**
   * Creates {@code maxLoopCount} loops. Few loops form larger batches, so only {@code
   * usualLoopCount} take connections until there are as many as an overload opens, whose refusals
   * need more.
   */
  public BatchingEventLoopGroup(
      int usualLoopCount,
      int maxLoopCount,
      LongSupplier connectionCount,
      ThreadFactory threadFactory,
      IoHandlerFactory ioHandlerFactory,
      Scheduler scheduler) {
    // The superclass creates the loops before a field of this class could be set.
    super(maxLoopCount, threadFactory, ioHandlerFactory, scheduler);
    this.usualLoopCount = usualLoopCount;
    this.connectionCount = connectionCount;
    loops = Streams.stream(this).map(IoEventLoop.class::cast).toList();
  }

  @Override
  public IoEventLoop next() {
    int loopCount =
        connectionCount.getAsLong() > (long) usualLoopCount * MAX_USUAL_CONNECTIONS_PER_LOOP
            ? loops.size()
            : usualLoopCount;
    return loops.get(Math.floorMod(nextIndex.getAndIncrement(), loopCount));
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
    private long pollNanos = System.nanoTime();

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
      long nowNanos = System.nanoTime();
      load.finishIteration(nowNanos);
      long pauseNanos = scheduler.estimateQueueDelayNanos() - RESERVED_QUEUE_NANOS;
      LockSupport.parkNanos(
          scheduler.isSheddingLoad()
              ? Math.min(pauseNanos / 2, OVERLOAD_CYCLE_NANOS - (nowNanos - pollNanos))
              : Math.min(pauseNanos, MAX_PAUSE_NANOS));
      pollNanos = System.nanoTime();
      return super.runIo();
    }
  }
}
