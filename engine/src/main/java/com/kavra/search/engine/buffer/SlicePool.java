package com.kavra.search.engine.buffer;

import java.util.Arrays;

/**
 * Pages of ints that the postings lists of one chunk are allocated from. A slice never spans pages,
 * and keeps its address. One thread allocates, and any thread may read.
 *
 * <p>Pages are large because each access also loads the length of its page, which with many small
 * pages is a second cache miss. The first page starts small and is replaced by longer copies.
 */
final class SlicePool {
  private static final int PAGE_SHIFT = 17;
  private static final int PAGE_SIZE = 1 << PAGE_SHIFT;
  private static final int INITIAL_SIZE = 1 << 10;

  /** Replaced as a whole, before any address in the new room is published. */
  private volatile int[][] pages = {new int[INITIAL_SIZE]};

  private int capacity = INITIAL_SIZE;
  private int nextAddress;

  /** Returns the address of {@code length} unused ints, at most {@link #INITIAL_SIZE}. */
  int allocate(int length) {
    if (nextAddress + length > capacity) {
      grow();
    }
    int address = nextAddress;
    nextAddress += length;
    return address;
  }

  int get(int address) {
    return pages[address >>> PAGE_SHIFT][address & (PAGE_SIZE - 1)];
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
      sum += page[addresses[i] & (page.length - 1)];
    }
    return sum;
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
    return (long) capacity * Integer.BYTES;
  }

  private void grow() {
    int[][] current = pages;
    if (capacity < PAGE_SIZE) {
      capacity *= 2;
      pages = new int[][] {Arrays.copyOf(current[0], capacity)};
      return;
    }
    int[][] grown = Arrays.copyOf(current, current.length + 1);
    grown[current.length] = new int[PAGE_SIZE];
    pages = grown;
    nextAddress = capacity;
    capacity = Math.addExact(capacity, PAGE_SIZE);
  }
}
