package com.kavra.search.scheduler.memory;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.kavra.search.model.ErrorType;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Heap that a large write is about to allocate, within the {@link SharedHeap}. On a small heap it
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

  private static final SharedHeap HEAP = SharedHeap.PROCESS;
  private static final HeapReservation NONE = new HeapReservation(0, /* isRequest= */ false);

  private static final AtomicLong REQUEST_BYTES = new AtomicLong();
  private static final long MAX_REQUEST_BYTES = Runtime.getRuntime().maxMemory() / 6;

  @GuardedBy("HeapReservation.class")
  private static long nextCollectionNanos = System.nanoTime();

  @GuardedBy("HeapReservation.class")
  private static long lastLiveBytes;

  private final long byteCount;
  private final boolean isRequest;

  private HeapReservation(long byteCount, boolean isRequest) {
    this.isRequest = isRequest;
    this.byteCount = byteCount;
    HEAP.addReservedBytes(byteCount);
  }

  /**
   * Reserves {@code byteCount}, or throws a 429. If a small heap looks full, it first waits for a
   * collection.
   */
  public static HeapReservation reserveBytes(long byteCount) {
    return byteCount < MIN_RESERVED_BYTES
        ? NONE
        : new HeapReservation(byteCount, /* isRequest= */ false).checkFreeHeap();
  }

  /**
   * Like {@link #reserveBytes}, but also fails while other requests hold a sixth of the heap. That
   * leaves room for the log entries that a follower cannot refuse.
   */
  public static HeapReservation reserveForRequest(long byteCount) {
    if (byteCount < MIN_RESERVED_BYTES) {
      return NONE;
    }
    if (REQUEST_BYTES.getAndAdd(byteCount) >= MAX_REQUEST_BYTES) {
      REQUEST_BYTES.addAndGet(-byteCount);
      throw ErrorType.BUSY.createException(
          "the large writes in flight on the node have reached their memory limit of %d bytes; retry later",
          MAX_REQUEST_BYTES);
    }
    return new HeapReservation(byteCount, /* isRequest= */ true).checkFreeHeap();
  }

  /** Reserves {@code byteCount} for work that cannot be refused, so that other work is. */
  public static HeapReservation reserveUnconditionally(long byteCount) {
    if (byteCount < MIN_RESERVED_BYTES) {
      return NONE;
    }
    HeapReservation reservation = new HeapReservation(byteCount, /* isRequest= */ false);
    HEAP.trimCache();
    return reservation;
  }

  /**
   * Like {@link #reserveUnconditionally}, and then blocks for up to 1 s while requests hold that
   * heap.
   */
  public static HeapReservation reserveAndAwaitBytes(long byteCount) {
    HeapReservation reservation = reserveUnconditionally(byteCount);
    if (reservation != NONE) {
      HEAP.awaitUnusedBytes(byteCount);
    }
    return reservation;
  }

  public static long getReservedBytes() {
    return HEAP.getReservedBytes();
  }

  /** Returns what data, requests and their reservations leave for a log entry. May be negative. */
  public static long getBytesForLogEntry() {
    return HEAP.getUnusedBytes() - REQUEST_BYTES.get();
  }

  @Override
  public void close() {
    if (this != NONE) {
      HEAP.addReservedBytes(-byteCount);
      REQUEST_BYTES.addAndGet(isRequest ? -byteCount : 0);
    }
  }

  /** Returns this reservation, or closes it and throws a 429. */
  private HeapReservation checkFreeHeap() {
    if (HEAP.getReservedBytes() <= HEAP.getUnusedBytes()) {
      HEAP.trimCache();
      if (fitsMeasuredHeap()) {
        return this;
      }
    }
    close();
    throw ErrorType.BUSY.createException(
        "the write needs %d bytes of memory, which would take the node past the limit of its heap, %d bytes; retry later, or send smaller requests",
        byteCount, HEAP.getCapacityBytes());
  }

  private boolean fitsMeasuredHeap() {
    long heapBytes = Runtime.getRuntime().maxMemory();
    // Earlier requests have allocated their copies, so the measurement includes those.
    long unallocatedBytes =
        HEAP.getReservedBytes() - REQUEST_BYTES.get() + (isRequest ? byteCount : 0);
    long maxLiveBytes = (long) (MAX_USED_FRACTION * (double) heapBytes) - unallocatedBytes;
    return heapBytes > MAX_COLLECTED_HEAP_BYTES
        || readUsedBytes() <= maxLiveBytes
        || measureLiveBytes() <= maxLiveBytes;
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
