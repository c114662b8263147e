package com.kavra.search.scheduler;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.kavra.search.model.ErrorType;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Heap that a large write is about to allocate. It is checked against the measured use of the heap,
 * so it also covers what no budget counts. Thread-safe. Each instance is closed once.
 */
public final class HeapReservation implements AutoCloseable {
  /** Smaller allocations fit into the heap above {@link #MAX_USED_FRACTION}. */
  private static final long MIN_RESERVED_BYTES = 4 << 20;

  private static final double MAX_USED_FRACTION = 0.9;

  /** The collections that reservations start take at most a tenth of the time. */
  private static final int COLLECTION_INTERVAL_FACTOR = 9;

  private static final HeapReservation NONE = new HeapReservation(0);
  private static final AtomicLong RESERVED_BYTES = new AtomicLong();

  @GuardedBy("HeapReservation.class")
  private static long nextCollectionNanos = System.nanoTime();

  @GuardedBy("HeapReservation.class")
  private static long lastLiveBytes;

  private final long byteCount;

  private HeapReservation(long byteCount) {
    this.byteCount = byteCount;
  }

  /**
   * Reserves {@code byteCount}, or throws a 429. If the heap looks full, it first waits for a
   * collection.
   */
  public static HeapReservation reserveBytes(long byteCount) {
    HeapReservation reservation = reserveUnconditionally(byteCount);
    if (reservation == NONE) {
      return NONE;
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

  /** Reserves {@code byteCount} for work that cannot be refused, so that other work is. */
  public static HeapReservation reserveUnconditionally(long byteCount) {
    if (byteCount < MIN_RESERVED_BYTES) {
      return NONE;
    }
    RESERVED_BYTES.addAndGet(byteCount);
    return new HeapReservation(byteCount);
  }

  public static long getReservedBytes() {
    return RESERVED_BYTES.get();
  }

  @Override
  public void close() {
    if (this != NONE) {
      RESERVED_BYTES.addAndGet(-byteCount);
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
