package com.kavra.search.engine.storage.state;

import com.kavra.search.engine.leaf.ReadBatch;
import com.kavra.search.model.ErrorType;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Reads the sources that a node's page cache lacks, so that no search worker takes their page
 * faults. Finding out whether a source is cached takes a system call, so while none has been
 * missing lately, only a sample of the batches does that. Thread-safe. See journal/source-reads.md.
 */
public final class SourceLoader {
  /** Each waits for one batch. An SSD needs about this many reads at a time for its full rate. */
  private static final int THREAD_COUNT = 64;

  private static final int QUEUE_CAPACITY = 1_024;

  /** With this many batches pending, the disk is the limit of the node. */
  private static final int BACKLOG_BATCH_COUNT = 24;

  private static final int SAMPLING_PERIOD = 32;
  private static final long RECENT_MISS_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Has no thread while it is idle, so it needs no shutdown. */
  private final ThreadPoolExecutor executor =
      new ThreadPoolExecutor(
          THREAD_COUNT,
          THREAD_COUNT,
          RECENT_MISS_NANOS,
          TimeUnit.NANOSECONDS,
          new LinkedBlockingQueue<>(QUEUE_CAPACITY),
          Thread.ofPlatform().name("kavra-source-", 0).daemon().factory());

  private final AtomicInteger pendingBatchCount = new AtomicInteger();
  private final long startNanos = System.nanoTime();
  private volatile long lastMissNanos = startNanos;

  public SourceLoader() {
    executor.allowCoreThreadTimeOut(true);
  }

  /** Returns whether a source was missing from the page cache lately. */
  public boolean hasRecentMiss() {
    return lastMissNanos != startNanos && checksEveryBatch();
  }

  /**
   * Returns whether reads wait for the disk, so that it should read nothing that may be in vain.
   */
  boolean hasBacklog() {
    return pendingBatchCount.get() >= BACKLOG_BATCH_COUNT;
  }

  private boolean checksEveryBatch() {
    return System.nanoTime() - lastMissNanos < RECENT_MISS_NANOS;
  }

  /**
   * Returns a batch that {@code filler} has filled, or an empty one if all is likely to be cached.
   */
  public ReadBatch findUncached(Consumer<ReadBatch> filler) {
    ReadBatch batch = new ReadBatch();
    if (checksEveryBatch() || ThreadLocalRandom.current().nextInt(SAMPLING_PERIOD) == 0) {
      filler.accept(batch);
    }
    if (!batch.isEmpty()) {
      lastMissNanos = System.nanoTime();
    }
    return batch;
  }

  /** Reads {@code batch} on another thread. The result fails with a 429 if too many are waiting. */
  CompletableFuture<Void> readInBackground(ReadBatch batch) {
    try {
      CompletableFuture<Void> read = CompletableFuture.runAsync(batch::readRanges, executor);
      pendingBatchCount.incrementAndGet();
      return read.whenComplete((_, _) -> pendingBatchCount.decrementAndGet());
    } catch (RejectedExecutionException _) {
      return CompletableFuture.failedFuture(
          ErrorType.BUSY.createException(
              "%d requests already wait for sources from the disk", QUEUE_CAPACITY));
    }
  }
}
