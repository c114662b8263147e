package com.kavra.search.cluster.write;

import com.kavra.search.scheduler.SerialExecutor;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands requests from the HTTP threads to the coordinator's executor, at most once in each batch
 * delay. An idle node starts a request at once. On a busy one, the requests of one delay share a
 * thread wake-up and one message to each shard. Thread-safe, and bounded by admission.
 */
final class BulkRequestQueue {
  private static final Logger LOGGER = LoggerFactory.getLogger(BulkRequestQueue.class);

  private final SerialExecutor executor;
  private final BulkWatchdog watchdog;
  private final long batchDelayNanos;
  private final Queue<PendingBulk> bulks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isDrainScheduled = new AtomicBoolean();
  private volatile long lastDrainNanos;

  BulkRequestQueue(SerialExecutor executor, Duration batchDelay) {
    this.executor = executor;
    this.watchdog = new BulkWatchdog(executor);
    this.batchDelayNanos = batchDelay.toNanos();
    lastDrainNanos = executor.getMonotonicNanos() - batchDelayNanos;
  }

  void addBulk(PendingBulk bulk) {
    bulks.add(bulk);
    if (!isDrainScheduled.get() && isDrainScheduled.compareAndSet(false, true)) {
      long remainingNanos = lastDrainNanos + batchDelayNanos - executor.getMonotonicNanos();
      executor.schedule(Duration.ofNanos(Math.max(0, remainingNanos)), this::drainBulks);
    }
  }

  private void drainBulks() {
    lastDrainNanos = executor.getMonotonicNanos();
    isDrainScheduled.set(false);
    for (PendingBulk bulk = bulks.poll(); bulk != null; bulk = bulks.poll()) {
      watchdog.watchBulk(bulk);
      try {
        bulk.startNextChunk();
      } catch (RuntimeException e) {
        LOGGER.error("A bulk request failed unexpectedly, and ends at its timeout", e);
      }
    }
  }
}
