package com.kavra.search.transport;

import com.kavra.search.model.codec.BinaryReader;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.function.IntConsumer;

/**
 * Reserves what a response expands to beyond its encoded size, which is reserved already. Buckets
 * take over ten times their encoding. Confined to the thread that decodes the response.
 */
final class DecodingMeter {
  private static final ThreadMXBean THREADS =
      ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

  /** The allocated bytes include garbage, which must not refuse a response that fits. */
  private static final int ALLOCATED_BYTES_PER_RESERVED_BYTE = 2;

  private final BinaryReader reader;
  private final IntConsumer reserver;
  private final long startAllocatedBytes = THREADS.getCurrentThreadAllocatedBytes();
  private long reservedBytes;

  DecodingMeter(BinaryReader reader, IntConsumer reserver) {
    this.reader = reader;
    this.reserver = reserver;
    reservedBytes = reader.getRemainingBytes();
  }

  /** Throws what the reserver throws. */
  void reserveGrowth() {
    long allocatedBytes = THREADS.getCurrentThreadAllocatedBytes() - startAllocatedBytes;
    long heldBytes =
        allocatedBytes / ALLOCATED_BYTES_PER_RESERVED_BYTE + reader.getRemainingBytes();
    if (heldBytes > reservedBytes) {
      reserver.accept(Math.toIntExact(heldBytes - reservedBytes));
      reservedBytes = heldBytes;
    }
  }
}
