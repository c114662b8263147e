package com.kavra.search.transport;

import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;

/** Event loops that poll at the interval of a {@link PollingPolicy} while they are busy. */
final class PollingEventLoopGroup extends MultiThreadIoEventLoopGroup {
  private static final long RATE_WINDOW_NANOS = 20_000_000;

  /** With fewer socket events in an interval, sleeping saves no wake-up. */
  private static final int MIN_EVENTS_PER_INTERVAL = 2;

  PollingEventLoopGroup(
      int threadCount,
      ThreadFactory threadFactory,
      IoHandlerFactory ioHandlerFactory,
      PollingPolicy policy) {
    super(threadCount, threadFactory, ioHandlerFactory, policy);
  }

  @Override
  protected IoEventLoop newChild(
      Executor executor, IoHandlerFactory ioHandlerFactory, Object... arguments) {
    PollingPolicy policy = (PollingPolicy) arguments[0];
    return new SingleThreadIoEventLoop(this, executor, ioHandlerFactory) {
      private long lastPollNanos = System.nanoTime();
      private long windowStartNanos = lastPollNanos;
      private long windowEventCount;
      private long nanosPerEvent = RATE_WINDOW_NANOS;

      @Override
      protected int runIo() {
        long nowNanos = System.nanoTime();
        if (nowNanos - windowStartNanos >= RATE_WINDOW_NANOS) {
          nanosPerEvent = (nowNanos - windowStartNanos) / (windowEventCount + 1);
          windowStartNanos = nowNanos;
          windowEventCount = 0;
        }
        long intervalNanos = policy.computeIntervalNanos();
        long pauseNanos = lastPollNanos + intervalNanos - nowNanos;
        if (intervalNanos >= MIN_EVENTS_PER_INTERVAL * nanosPerEvent
            && pauseNanos > 0
            && !hasTasks()) {
          LockSupport.parkNanos(pauseNanos);
          nowNanos += pauseNanos;
        }
        lastPollNanos = nowNanos;
        int eventCount = super.runIo();
        windowEventCount += eventCount;
        return eventCount;
      }
    };
  }
}
