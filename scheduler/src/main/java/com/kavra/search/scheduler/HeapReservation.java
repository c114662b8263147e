package com.kavra.search.scheduler;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Heap that a large write is about to allocate. On a small heap it is checked against the measured
 * use of the heap, so it also covers what no budget counts. Thread-safe. Each instance is closed
 * once.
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

  private static final HeapReservation NONE = new HeapReservation(0, /* isRequest= */ false);
  private static final AtomicLong RESERVED_BYTES = new AtomicLong();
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
  }

  /**
   * Reserves {@code byteCount}, or throws a 429. If the heap looks full, it first waits for a
   * collection.
   */
  public static HeapReservation reserveBytes(long byteCount) {
    HeapReservation reservation = reserveUnconditionally(byteCount);
    if (reservation == NONE || Runtime.getRuntime().maxMemory() > MAX_COLLECTED_HEAP_BYTES) {
      return reservation;
    }
    long limitBytes = (long) (MAX_USED_FRACTION * (double) Runtime.getRuntime().maxMemory());
    if (readUsedBytes() + RESERVED_BYTES.get() > limitBytes
        && measureLiveBytes() + RESERVED_BYTES.get() > limitBytes) {
      reservation.close();
      throw ErrorType.BUSY.createException(
          "the write needs %d bytes of memory, which would take the node past the limit of its heap, %d bytes; retry later, or send smaller requests",
          byteCount, limitBytes);
    }
    return reservation;
  }

  /**
   * Like {@link #reserveBytes}, but also fails while other requests hold a sixth of the heap. That
   * leaves room for the log entries that a follower cannot refuse.
   */
  public static HeapReservation reserveForRequest(long byteCount) {
    if (byteCount < MIN_RESERVED_BYTES) {
      return NONE;
    }
    try {
      if (REQUEST_BYTES.getAndAdd(byteCount) >= MAX_REQUEST_BYTES) {
        throw ErrorType.BUSY.createException(
            "the large writes in flight on the node have reached their memory limit of %d bytes; retry later",
            MAX_REQUEST_BYTES);
      }
      return new HeapReservation(reserveBytes(byteCount).byteCount, /* isRequest= */ true);
    } catch (KavraException e) {
      REQUEST_BYTES.addAndGet(-byteCount);
      throw e;
    }
  }

  /** Reserves {@code byteCount} for work that cannot be refused, so that other work is. */
  public static HeapReservation reserveUnconditionally(long byteCount) {
    if (byteCount < MIN_RESERVED_BYTES) {
      return NONE;
    }
    RESERVED_BYTES.addAndGet(byteCount);
    return new HeapReservation(byteCount, /* isRequest= */ false);
  }

  public static long getReservedBytes() {
    return RESERVED_BYTES.get();
  }

  @Override
  public void close() {
    if (this != NONE) {
      RESERVED_BYTES.addAndGet(-byteCount);
      REQUEST_BYTES.addAndGet(isRequest ? -byteCount : 0);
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
