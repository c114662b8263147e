package com.kavra.search.engine.postings;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Reads little-endian numbers at any offset of a mapped file. Thread-safe.
 *
 * <p>It reads through overlapping {@link ByteBuffer} <em>windows</em>, one for each GiB. A {@link
 * MemorySegment} is as fast only once C2 has compiled its caller, which on a new node is seconds
 * away, and on a node with C1 alone is never. See journal/postings-format.md.
 */
final class MappedBytes {
  private static final int WINDOW_SHIFT = 30;
  private static final long MAX_WINDOW_BYTES = Integer.MAX_VALUE - Long.BYTES;
  private static final ValueLayout.OfLong LONG =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  private final MemorySegment segment;
  private final ByteBuffer[] windows;

  MappedBytes(MemorySegment segment) {
    this.segment = segment;
    this.windows = new ByteBuffer[(int) (segment.byteSize() >>> WINDOW_SHIFT) + 1];
    for (int i = 0; i < windows.length; i++) {
      long start = (long) i << WINDOW_SHIFT;
      long length = Math.min(segment.byteSize() - start, MAX_WINDOW_BYTES);
      windows[i] = segment.asSlice(start, length).asByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
    }
  }

  /** Returns the first multiple of 8 from {@code offset} on. */
  static long alignToLong(long offset) {
    return (offset + Long.BYTES - 1) & -Long.BYTES;
  }

  /** Returns the index of {@code offset} in its {@linkplain #getWindow window}. */
  static int toWindowIndex(long offset) {
    return (int) offset & ((1 << WINDOW_SHIFT) - 1);
  }

  long getSize() {
    return segment.byteSize();
  }

  /** Returns a buffer, for absolute reads, that has {@code offset} and nearly 1 GiB after it. */
  ByteBuffer getWindow(long offset) {
    return windows[(int) (offset >>> WINDOW_SHIFT)];
  }

  byte getByte(long offset) {
    return getWindow(offset).get(toWindowIndex(offset));
  }

  char getChar(long offset) {
    return getWindow(offset).getChar(toWindowIndex(offset));
  }

  long getLong(long offset) {
    return getWindow(offset).getLong(toWindowIndex(offset));
  }

  /** Copies {@code count} longs from {@code offset} to the start of {@code target}. */
  void copyLongs(long offset, long[] target, int count) {
    MemorySegment.copy(segment, LONG, offset, target, 0, count);
  }
}
