package com.kavra.search.engine.buffer;

import java.lang.ref.WeakReference;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;

/**
 * The large arrays that hold the write buffer, which one chunk passes on to the next. A page fills
 * one region of the G1 collector, which therefore never copies it. The pool holds free pages
 * weakly, so a full or concurrent collection empties it. See journal/pauses.md. Thread-safe.
 */
final class PagePool<T> {
  /** The base 2 logarithm of G1's default region size, from 64 KiB to 8 MiB. */
  static final int REGION_SHIFT =
      Math.clamp(
          (long) Long.SIZE - Long.numberOfLeadingZeros(Runtime.getRuntime().maxMemory() / 2048 - 1),
          16,
          23);

  /** Leaves room for the array's header. */
  static final int PAGE_BYTES = (1 << REGION_SHIFT) - 64;

  /** A chunk takes pages only past this size, so that a small shard stays small. */
  static final int MAX_UNPOOLED_BYTES = (1 << REGION_SHIFT) / 16;

  static final PagePool<byte[]> BYTE_PAGES = new PagePool<>(() -> new byte[PAGE_BYTES]);
  static final PagePool<int[]> INT_PAGES =
      new PagePool<>(() -> new int[PAGE_BYTES / Integer.BYTES]);

  private final Supplier<T> pageFactory;
  private final Queue<WeakReference<T>> freePages = new ConcurrentLinkedQueue<>();

  private PagePool(Supplier<T> pageFactory) {
    this.pageFactory = pageFactory;
  }

  /** Returns a page with arbitrary content. */
  T acquirePage() {
    for (WeakReference<T> free = freePages.poll(); free != null; free = freePages.poll()) {
      T page = free.get();
      if (page != null) {
        return page;
      }
    }
    return pageFactory.get();
  }

  /** Takes back a page that no thread reads any more. */
  void releasePage(T page) {
    freePages.add(new WeakReference<>(page));
  }
}
