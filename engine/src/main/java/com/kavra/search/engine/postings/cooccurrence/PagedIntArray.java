package com.kavra.search.engine.postings.cooccurrence;

import java.util.Arrays;

/** An int array of any length. */
final class PagedIntArray {
  /** A page and its header fill whole regions of G1, which therefore never copies it. */
  private static final int PAGE_LENGTH = (1 << 23) - 16;

  private final int[][] pages;

  PagedIntArray(long length) {
    this.pages = new int[(int) Math.ceilDiv(length, PAGE_LENGTH)][];
    Arrays.setAll(
        pages, page -> new int[(int) Math.min(PAGE_LENGTH, length - (long) page * PAGE_LENGTH)]);
  }

  int get(long index) {
    return pages[(int) (index / PAGE_LENGTH)][(int) (index % PAGE_LENGTH)];
  }

  /**
   * Copies {@code count} elements from {@code index}, at most a page, to {@code target} at {@code
   * offset}.
   */
  void copyTo(long index, int count, int[] target, int offset) {
    int page = (int) (index / PAGE_LENGTH);
    int start = (int) (index - (long) page * PAGE_LENGTH);
    int firstCount = Math.min(count, PAGE_LENGTH - start);
    System.arraycopy(pages[page], start, target, offset, firstCount);
    if (firstCount < count) {
      System.arraycopy(pages[page + 1], 0, target, offset + firstCount, count - firstCount);
    }
  }

  void set(long index, int value) {
    pages[(int) (index / PAGE_LENGTH)][(int) (index % PAGE_LENGTH)] = value;
  }
}
