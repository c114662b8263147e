package com.kavra.search.scheduler.memory;

import com.google.common.math.LongMath;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.kavra.search.model.ErrorType;
import java.time.Duration;

/**
 * Heap that a large write is about to allocate, within the {@link HeapAccounts}. On a small heap it
 * is checked against the measured use of the heap, so it also covers what no budget counts.
 * Thread-safe. Each instance is closed once.
 */
public final class HeapReservation implements AutoCloseable {
  /** Smaller allocations fit into the heap above {@link #MAX_USED_FRACTION}. */
  private static final long MIN_RESERVED_BYTES = 4 << 20;

  private static final double MAX_USED_FRACTION = 0.9;

  /**
   * A collection of a larger heap would stall searches and elections, and a write is a small part
   * of it.
   */
  private static final long MAX_COLLECTED_HEAP_BYTES = 768 << 20;

  /** The collections that reservations start take at most a twentieth of the time. */
  private static final int COLLECTION_INTERVAL_FACTOR = 19;

  /** Shorter than the stall after which a leader hands over. */
  private static final Duration MAX_WAIT = Duration.ofSeconds(1);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

  @GuardedBy("HeapReservation.class")
  private static long nextCollectionNanos = System.nanoTime();

  @GuardedBy("HeapReservation.class")
  private static long lastLiveBytes;

  private final HeapAccounts heap = HeapAccounts.getCurrent();
  private final HeapAccount account;
  private final long byteCount;

  private HeapReservation(long requestedBytes, boolean isRequest) {
    account = isRequest ? heap.largeRequests : heap.largeAllocations;
    byteCount = requestedBytes < MIN_RESERVED_BYTES ? 0 : requestedBytes;
    // Only the earlier reservations count, so that one of any size is possible.
    if (byteCount > 0
        && !account.tryAddBytes(
            byteCount, LongMath.saturatedAdd(account.getMaxBytes() - 1, byteCount))) {
      throw ErrorType.BUSY.createException(
          "the large writes in flight on the node have reached their memory limit of %d bytes; retry later",
          account.getMaxBytes());
    }
  }

  /**
   * Reserves {@code byteCount}, or throws a 429. If a small heap looks full, it first waits for a
   * collection.
   */
  public static HeapReservation reserveBytes(long byteCount) {
    return new HeapReservation(byteCount, /* isRequest= */ false).checkFreeHeap();
  }

  /**
   * Like {@link #reserveBytes}, but also fails while other requests hold a sixth of the heap. That
   * leaves room for the log entries that a follower cannot refuse.
   */
  public static HeapReservation reserveForRequest(long byteCount) {
    return new HeapReservation(byteCount, /* isRequest= */ true).checkFreeHeap();
  }

  /** Reserves {@code byteCount} for work that cannot be refused, so that other work is. */
  public static HeapReservation reserveUnconditionally(long byteCount) {

    HeapReservation reservation = new HeapReservation(byteCount, /* isRequest= */ false);
    if (reservation.byteCount > 0) {
      reservation.heap.trimCache();
    }
    return reservation;
  }

  /**
   * Like {@link #reserveUnconditionally}, and then blocks for up to 1 s while requests hold that
   * heap. It has a timeout, because those requests may wait for the caller.
   */
  public static HeapReservation reserveAndAwaitBytes(long byteCount) {
    HeapReservation reservation = reserveUnconditionally(byteCount);
    long deadlineNanos = System.nanoTime() + MAX_WAIT.toNanos();
    while (reservation.isHeldByRequests() && System.nanoTime() - deadlineNanos < 0) {
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
    return reservation;
  }

  @Override
  public void close() {
    if (byteCount > 0) {
      account.addBytes(-byteCount);
    }
  }

  private boolean isHeldByRequests() {
    return byteCount > 0
        && heap.getBytesForLogEntry() + heap.largeRequests.getUsedBytes() < byteCount
        && heap.requests.getUsedBytes() > heap.requests.getGuaranteedBytes();
  }

  /** Returns this reservation, or closes it and throws a 429. */
  private HeapReservation checkFreeHeap() {
    if (byteCount == 0) {
      return this;
    }
    if (heap.getFreeBytes() >= 0) {
      heap.trimCache();
      if (fitsMeasuredHeap()) {
        return this;
      }
    }
    close();
    throw ErrorType.BUSY.createException(
        "the write needs %d bytes of memory, which would take the node past the limit of its heap, %d bytes; retry later, or send smaller requests",
        byteCount, heap.getCapacityBytes());
  }

  private boolean fitsMeasuredHeap() {
    long heapBytes = Runtime.getRuntime().maxMemory();
    // Earlier requests have allocated their copies, so the measurement includes those.
    long unallocatedBytes =
        heap.largeAllocations.getUsedBytes() + (account == heap.largeRequests ? byteCount : 0);
    long maxLiveBytes = (long) (MAX_USED_FRACTION * (double) heapBytes) - unallocatedBytes;
    return heapBytes > MAX_COLLECTED_HEAP_BYTES
        || readUsedBytes() <= maxLiveBytes
        || measureLiveBytes() <= maxLiveBytes;
  }

  /** Collects the garbage of a small heap, unless that was done recently. */
  static void collectSmallHeap() {
    if (Runtime.getRuntime().maxMemory() <= MAX_COLLECTED_HEAP_BYTES) {
      measureLiveBytes();
    }
  }

  private static synchronized long measureLiveBytes() {
    long startNanos = System.nanoTime();
    if (startNanos - nextCollectionNanos >= 0) {
      System.gc();
      long endNanos = System.nanoTime();
      nextCollectionNanos = endNanos + COLLECTION_INTERVAL_FACTOR * (endNanos - startNanos);
      lastLiveBytes = readUsedBytes();
    }
    return lastLiveBytes;
  }

  /** Includes garbage. */
  private static long readUsedBytes() {
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
