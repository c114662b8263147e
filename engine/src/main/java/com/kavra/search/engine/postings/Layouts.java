package com.kavra.search.engine.postings;

import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;

/** The numbers of the postings files: little-endian, at any alignment. */
final class Layouts {
  static final ValueLayout.OfByte BYTE = ValueLayout.JAVA_BYTE;
  static final ValueLayout.OfChar CHAR =
      ValueLayout.JAVA_CHAR_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  static final ValueLayout.OfInt INT =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  static final ValueLayout.OfLong LONG =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  private Layouts() {}

  /** Returns the first multiple of 8 from {@code offset} on. */
  static long alignToLong(long offset) {
    return (offset + Long.BYTES - 1) & -Long.BYTES;
  }
}
