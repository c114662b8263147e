package com.kavra.search.engine.buffer;

import com.kavra.search.engine.io.ArraySizes;
import java.util.Arrays;

/**
 * Pages of bytes that the ids and source records of one chunk are allocated from. A record never
 * spans pages. Its location is a page number above an offset. One thread allocates, and any thread
 * may read.
 */
final class RecordPages {
  private static final int INITIAL_PAGE_BYTES = 1 << 10;

  /** A longer record gets an array of its own, which bounds the unused end of a page. */
  private static final int MAX_SHARED_RECORD_BYTES = PagePool.PAGE_BYTES / 8;

  /** Replaced as a whole, before any location in the new page is published. */
  private volatile byte[][] pages = {};

  private long nextLocation;
  private int remainingBytes;
  private long memoryBytes;

  static int getOffset(long location) {
    return (int) location;
  }

  byte[] getPage(long location) {
    return pages[(int) (location >>> Integer.SIZE)];
  }

  /** Returns the location of {@code length} uninitialized bytes, at least 1. */
  long allocate(int length) {
    if (length > MAX_SHARED_RECORD_BYTES) {
      return addPage(new byte[length]);
    }
    if (length > remainingBytes) {
      byte[] page =
          memoryBytes < PagePool.MAX_UNPOOLED_BYTES
              ? new byte[Math.max(length, INITIAL_PAGE_BYTES + (int) memoryBytes)]
              : PagePool.BYTE_PAGES.acquirePage();
      nextLocation = addPage(page);
      remainingBytes = page.length;
    }
    remainingBytes -= length;
    nextLocation += length;
    return nextLocation - length;
  }

  long getMemoryBytes() {
    return memoryBytes;
  }

  /** Returns the pages to their pool. A later read throws. */
  void releasePages() {
    byte[][] released = pages;
    pages = new byte[0][];
    Arrays.stream(released)
        .filter(page -> page.length == PagePool.PAGE_BYTES)
        .forEach(PagePool.BYTE_PAGES::releasePage);
  }

  private long addPage(byte[] page) {
    byte[][] grown = Arrays.copyOf(pages, pages.length + 1);
    grown[grown.length - 1] = page;
    pages = grown;
    memoryBytes += ArraySizes.estimateHeapBytes(page.length);
    return (grown.length - 1L) << Integer.SIZE;
  }
}
