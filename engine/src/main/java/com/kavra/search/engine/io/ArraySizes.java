package com.kavra.search.engine.io;

import com.google.common.math.LongMath;

/**
 * The heap that arrays take under G1, which gives whole regions to one of half a region or more.
 */
public final class ArraySizes {
  private static final int HEADER_BYTES = 16;

  /** G1's default. */
  private static final long REGION_BYTES =
      LongMath.ceilingPowerOfTwo(
          Math.clamp(Runtime.getRuntime().maxMemory() / 2048, 1 << 20, 32 << 20));

  private ArraySizes() {}

  /**
   * Returns the heap of an array whose elements have {@code contentBytes}. For a power of two it
   * can be twice that.
   */
  public static long estimateHeapBytes(long contentBytes) {
    long objectBytes = HEADER_BYTES + contentBytes;
    return objectBytes < REGION_BYTES / 2
        ? contentBytes
        : Math.ceilDiv(objectBytes, REGION_BYTES) * REGION_BYTES;
  }
}
