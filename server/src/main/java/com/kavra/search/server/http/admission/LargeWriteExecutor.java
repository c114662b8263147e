package com.kavra.search.server.http.admission;

import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Parses and renders the writes that would stall an event loop. Its queue is bounded by the memory
 * budget, and its threads exist only while they are needed. Thread-safe.
 */
public final class LargeWriteExecutor implements Executor, AutoCloseable {
  private static final long MAX_QUEUE_DELAY_NANOS = Duration.ofMillis(250).toNanos();

  /** A loader that waits for each of a few large batches is never refused for being slow. */
  private static final int MIN_OVERLOAD_QUEUE_LENGTH = 32;

  private record QueuedWork(Runnable work, long submitNanos) implements Runnable {
    @Override
    public void run() {
      work.run();
    }
  }

  private final ThreadPoolExecutor threads;

  public LargeWriteExecutor(int threadCount, ThreadFactory threadFactory) {
    threads =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            30,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            threadFactory);
    threads.allowCoreThreadTimeOut(true);
  }

  @Override
  public void execute(Runnable work) {
    threads.execute(new QueuedWork(work, System.nanoTime()));
  }

  /** Like {@link #execute}, but throws a 429 if {@link #isOverloaded}. */
  public void executeOrRefuse(Runnable work) {
    if (isOverloaded(System.nanoTime())) {
      throw RequestAdmission.createRefusal();
    }
    execute(work);
  }

  /** Returns whether writes arrive faster than they are parsed. */
  boolean isOverloaded(long nowNanos) {
    return threads.getQueue().size() >= MIN_OVERLOAD_QUEUE_LENGTH
        && threads.getQueue().peek() instanceof QueuedWork oldest
        && nowNanos - oldest.submitNanos() > MAX_QUEUE_DELAY_NANOS;
  }

  @Override
  public void close() {
    threads.shutdown();
  }
}
