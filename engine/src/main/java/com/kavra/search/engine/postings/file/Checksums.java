package com.kavra.search.engine.postings.file;

/**
 * The 32-bit checksum of records and lines. It takes three instructions a word and no call, where a
 * CRC costs more to set up than a line costs to read. Each step is a bijection of the 64-bit state,
 * so damage goes unnoticed about once in 2^32 cases.
 */
final class Checksums {
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private Checksums() {}

  /** Returns the state before the first word. Data from another file or offset fails with it. */
  static long createState(long fileSeed, long offset) {
    return fileSeed + offset * MULTIPLIER;
  }

  static long addWord(long state, long word) {
    return Long.rotateLeft((state ^ word) * MULTIPLIER, 29);
  }

  /** Adds the last word, and returns the checksum. */
  static int finishChecksum(long state, int lastWord) {
    return (int) (addWord(state, lastWord) * MULTIPLIER >>> Integer.SIZE);
  }

  /** Returns the low {@code byteCount} bytes of {@code word}, or all from a count of 8 on. */
  static long truncateWord(long word, int byteCount) {
    return word & -1L >>> -(Math.min(byteCount, Long.BYTES) * Byte.SIZE);
  }
}
