package com.kavra.search.engine.segment;

/**
 * A Bloom filter of a segment's id hashes, with all bits of an id in one word. A new id is looked
 * up in every segment, and the filter spares 98% of those reads of the id table, which is ten times
 * as large and may not be in memory. Thread-safe once it is filled.
 */
final class IdFilter {
  private static final int IDS_PER_WORD = 6;

  /** Mixes the hash, whose low bits are equal within a partition. */
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final long[] words;

  IdFilter(int idCount) {
    words = new long[idCount / IDS_PER_WORD + 1];
  }

  void add(long idHash) {
    words[getWordIndex(idHash)] |= computeBits(idHash);
  }

  /** Returns 0 if the id may have been added. Free of branches. */
  long getMissingBits(long idHash) {
    return computeBits(idHash) & ~words[getWordIndex(idHash)];
  }

  long getMemoryBytes() {
    return (long) words.length * Long.BYTES;
  }

  private int getWordIndex(long idHash) {
    return (int) ((idHash >>> Integer.SIZE) * words.length >>> Integer.SIZE);
  }

  private static long computeBits(long idHash) {
    long mixed = idHash * MULTIPLIER;
    return 1L << (mixed >>> 58)
        | 1L << (mixed >>> 52)
        | 1L << (mixed >>> 46)
        | 1L << (mixed >>> 40);
  }
}
