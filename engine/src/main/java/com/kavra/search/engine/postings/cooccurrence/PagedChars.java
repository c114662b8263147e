package com.kavra.search.engine.postings.cooccurrence;

/** A char array of any length, which is allocated one page at a time. */
final class PagedChars {
  /** A page and its header fill whole regions of G1, which therefore never copies it. */
  private static final int PAGE_LENGTH = (1 << 24) - 32;

  private final long length;
  private final char[][] pages;
  private int allocatedCount;

  PagedChars(long length) {
    this.length = length;
    this.pages = new char[(int) Math.ceilDiv(length, PAGE_LENGTH)][];
  }

  /** Allocates the next page. Returns false if none was missing. */
  boolean allocatePage() {
    if (allocatedCount == pages.length) {
      return false;
    }
    long remainingLength = length - (long) allocatedCount * PAGE_LENGTH;
    pages[allocatedCount++] = new char[(int) Math.min(PAGE_LENGTH, remainingLength)];
    return true;
  }

  int get(long index) {
    return pages[(int) (index / PAGE_LENGTH)][(int) (index % PAGE_LENGTH)];
  }

  void set(long index, int value) {
    pages[(int) (index / PAGE_LENGTH)][(int) (index % PAGE_LENGTH)] = (char) value;
  }

  long getMemoryBytes() {
    return length * Character.BYTES;
  }
}
