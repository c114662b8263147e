package com.kavra.search.engine.buffer;

import java.util.Arrays;

/**
 * Pages of ints that the postings lists of one chunk are allocated from. A slice never spans pages
 * and never moves. One thread allocates, and any thread may read.
 */
final class SlicePool {
  private static final int PAGE_SHIFT = 13;
  private static final int PAGE_SIZE = 1 << PAGE_SHIFT;

  private volatile int[][] pages = new int[8][];
  private int pageCount;
  private int nextAddress;

  /** Returns the address of {@code length} unused ints. */
  int allocate(int length) {
    if (nextAddress + length > pageCount << PAGE_SHIFT) {
      int[][] current = pageCount < pages.length ? pages : Arrays.copyOf(pages, pageCount * 2);
      current[pageCount] = new int[PAGE_SIZE];
      pages = current;
      nextAddress = Math.multiplyExact(pageCount++, PAGE_SIZE);
    }
    int address = nextAddress;
    nextAddress += length;
    return address;
  }

  int get(int address) {
    return pages[address >>> PAGE_SHIFT][address & (PAGE_SIZE - 1)];
  }

  /** Like {@link #get}, but returns 0 for an address whose page this thread does not see yet. */
  int peek(int address) {
    int[][] current = pages;
    int[] page = current[(address >>> PAGE_SHIFT) & (current.length - 1)];
    return page == null ? 0 : page[address & (PAGE_SIZE - 1)];
  }

  void set(int address, int value) {
    pages[address >>> PAGE_SHIFT][address & (PAGE_SIZE - 1)] = value;
  }

  /** Copies the first {@code length} ints of the slice at {@code address}. */
  void copySlice(int address, int[] target, int targetOffset, int length) {
    System.arraycopy(
        pages[address >>> PAGE_SHIFT], address & (PAGE_SIZE - 1), target, targetOffset, length);
  }

  long getMemoryBytes() {
    return (long) pageCount * PAGE_SIZE * Integer.BYTES;
  }
}
