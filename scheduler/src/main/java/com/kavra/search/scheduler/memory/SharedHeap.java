package com.kavra.search.scheduler.memory;

import com.google.common.collect.EvictingQueue;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.Closeable;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Collections;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * One limit on the sum of the holders of a heap, whose own limits add up to more. Stored data and
 * definitions come first. Write buffers, log entries and parsing get what those leave. Requests get
 * 429 beyond what those leave, and the search cache has the rest. See journal/memory-limits.md.
 * Thread-safe.
 */
public final class SharedHeap {
  /** The heap of this process. */
  public static final SharedHeap PROCESS =
      new SharedHeap(
          Runtime.getRuntime().maxMemory(),
          ManagementFactory.getGarbageCollectorMXBeans().getFirst().getName().startsWith("ZGC"));

  /** What a node holds without data, with its caches of fixed size. */
  private static final long BASE_BYTES = 32 << 20;

  private static final int MIN_LIMIT_DIVISOR = 8;

  /** Shorter than the stall after which a leader hands over. */
  private static final Duration MAX_WAIT = Duration.ofSeconds(1);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

  /** Data that this many samples have seen is not about to be flushed. */
  private static final int DATA_SAMPLE_COUNT = 60;

  /**
   * The current sizes of a node's holders. They are read under other locks, and must not block.
   *
   * @param dataBytes engines, logs, term statistics and index definitions
   * @param requestBytes the {@link MemoryBudget} with its shared work
   * @param cacheLimiter sets the heap that the cache may hold, and evicts down to it
   */
  public record Holders(
      LongSupplier dataBytes,
      LongSupplier requestBytes,
      LongSupplier cacheBytes,
      LongConsumer cacheLimiter) {
    private static final Holders NONE = new Holders(() -> 0, () -> 0, () -> 0, _ -> {});
  }

  private final long capacityBytes;
  private final long minRequestBytes;

  /** The cache leaves this free, so that requests seldom have to evict. */
  private final long cacheMarginBytes;

  private final AtomicLong reservedBytes = new AtomicLong();
  private final Queue<Long> recentDataBytes = EvictingQueue.create(DATA_SAMPLE_COUNT);
  private volatile long minRecentDataBytes;
  private volatile Holders holders = Holders.NONE;

  /** ZGC has no compressed references, and needs room for what is allocated during a collection. */
  SharedHeap(long heapBytes, boolean usesZgc) {
    capacityBytes =
        usesZgc ? heapBytes / 8 * 5 : Math.max(heapBytes / 3 * 2, heapBytes / 8 * 7 - BASE_BYTES);
    minRequestBytes = heapBytes / 16;
    cacheMarginBytes = heapBytes / 32;
  }

  /** Counts {@code nodeHolders} until the result is closed. */
  public Closeable registerHolders(Holders nodeHolders) {
    holders = nodeHolders;
    return () -> holders = Holders.NONE;
  }

  /** Records the size of the data. Call about once a second. */
  public synchronized void sampleDataBytes() {
    recentDataBytes.add(holders.dataBytes.getAsLong());
    minRecentDataBytes = Collections.min(recentDataBytes);
  }

  /** Returns the most that the data has left for requests in the last minute. */
  long getRecentMaxRequestBytes() {
    return Math.max(
        minRequestBytes,
        capacityBytes - Math.min(minRecentDataBytes, holders.dataBytes.getAsLong()));
  }

  /** Gives the cache what the other holders leave. Call about once a second. */
  public void resizeCache() {
    long freeBytes = getUnusedBytes() - reservedBytes.get();
    holders.cacheLimiter.accept(Math.max(0, freeBytes - cacheMarginBytes));
  }

  /** Evicts from the cache if the other holders have grown into its part. */
  public void trimCache() {
    long cacheBytes = holders.cacheBytes.getAsLong();
    if (cacheBytes > 0 && cacheBytes > getUnusedBytes() - reservedBytes.get()) {
      resizeCache();
    }
  }

  /**
   * Returns what data and requests leave for {@link HeapReservation}s and the cache. May be
   * negative.
   */
  public long getUnusedBytes() {
    Holders current = holders;
    return capacityBytes - current.dataBytes.getAsLong() - current.requestBytes.getAsLong();
  }

  /**
   * Returns the current limit of a holder that can wait or evict, and has {@code ownBytes} of the
   * data: what the other data leaves, from an eighth of {@code limitBytes} to all of it.
   */
  public long computeLimitBytes(long limitBytes, long ownBytes) {
    long otherBytes = holders.dataBytes.getAsLong() - ownBytes;
    return Math.clamp(
        capacityBytes - minRequestBytes - otherBytes, limitBytes / MIN_LIMIT_DIVISOR, limitBytes);
  }

  long getCapacityBytes() {
    return capacityBytes;
  }

  long getReservedBytes() {
    return reservedBytes.get();
  }

  /** Counts a {@link HeapReservation}, or its end if {@code byteCount} is negative. */
  void addReservedBytes(long byteCount) {
    reservedBytes.addAndGet(byteCount);
  }

  /**
   * Returns whether requests may hold {@code byteCount} more, and evicts from the cache for that. A
   * minimum always fits, so that searches and deletes work on a full heap.
   */
  boolean tryAdmitRequestBytes(long byteCount) {
    Holders current = holders;
    long freeBytes = getUnusedBytes() - reservedBytes.get() - byteCount;
    if (freeBytes < 0 && current.requestBytes.getAsLong() + byteCount > minRequestBytes) {
      return false;
    }
    if (current.cacheBytes.getAsLong() > Math.max(0, freeBytes)) {
      current.cacheLimiter.accept(Math.max(0, freeBytes - cacheMarginBytes));
    }
    return true;
  }

  /**
   * Waits while requests hold the heap for {@code byteCount}, which is reserved, so that no others
   * follow them. It has a timeout, because those requests may wait for the caller.
   */
  void awaitUnusedBytes(long byteCount) {
    long deadlineNanos = System.nanoTime() + MAX_WAIT.toNanos();
    while (getUnusedBytes() < byteCount
        && holders.requestBytes.getAsLong() > minRequestBytes
        && System.nanoTime() - deadlineNanos < 0) {
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
  }
}
