package com.kavra.search.engine.buffer;

import java.util.Arrays;

/**
 * Pages of ints that the postings lists of one chunk are allocated from. A slice never spans pages,
 * and keeps its address. The first page starts small and is replaced by longer copies. One thread
 * allocates, and any thread may read.
 */
final class SlicePool {
  private static final int PAGE_SHIFT = PagePool.REGION_SHIFT - 2;
  private static final int OFFSET_MASK = (1 << PAGE_SHIFT) - 1;
  private static final int INITIAL_SIZE = 1 << 9;

  /** Replaced as a whole, before any address in the new room is published. */
  private volatile int[][] pages = {new int[INITIAL_SIZE]};

  private int addressLimit = INITIAL_SIZE;
  private int nextAddress;
  private volatile boolean hasLongList;

  /** Returns the address of {@code length} uninitialized ints, at most {@link #INITIAL_SIZE}. */
  int allocate(int length) {
    if (nextAddress + length > addressLimit) {
      grow();
    }
    int address = nextAddress;
    nextAddress += length;
    return address;
  }

  void markLongList() {
    hasLongList = true;
  }

  /** Returns whether a list has so many entries that the chunk should take no more documents. */
  boolean hasLongList() {
    return hasLongList;
  }

  int get(int address) {
    return pages[address >>> PAGE_SHIFT][address & OFFSET_MASK];
  }

  /**
   * Loads the first {@code count} of {@code addresses} into the cache, except those that this
   * thread does not see yet. The result has no meaning.
   */
  int touchAll(int[] addresses, int count) {
    int[][] current = pages;
    int sum = 0;
    for (int i = 0; i < count; i++) {
      int[] page = current[Math.min(addresses[i] >>> PAGE_SHIFT, current.length - 1)];
      sum += page[Math.min(addresses[i] & OFFSET_MASK, page.length - 1)];
    }
    return sum;
  }

  void set(int address, int value) {
    pages[address >>> PAGE_SHIFT][address & OFFSET_MASK] = value;
  }

  /** Copies the first {@code length} ints of the slice at {@code address}. */
  void copySlice(int address, int[] target, int targetOffset, int length) {
    System.arraycopy(
        pages[address >>> PAGE_SHIFT], address & OFFSET_MASK, target, targetOffset, length);
  }

  long getMemoryBytes() {
    int[][] current = pages;
    return (long) current[0].length * Integer.BYTES + (current.length - 1L) * PagePool.PAGE_BYTES;
  }

  /** Returns the pages to their pool. A later read throws. */
  void releasePages() {
    int[][] released = pages;
    pages = new int[1][0];
    Arrays.stream(released).skip(1).forEach(PagePool.INT_PAGES::releasePage);
  }

  private void grow() {
    int[][] current = pages;
    if (addressLimit < PagePool.MAX_UNPOOLED_BYTES / Integer.BYTES) {
      addressLimit *= 2;
      pages = new int[][] {Arrays.copyOf(current[0], addressLimit)};
      return;
    }
    int[][] grown = Arrays.copyOf(current, current.length + 1);
    grown[current.length] = PagePool.INT_PAGES.acquirePage();
    pages = grown;
    nextAddress = Math.multiplyExact(current.length, 1 << PAGE_SHIFT);
    addressLimit = nextAddress + grown[current.length].length;
  }
}
