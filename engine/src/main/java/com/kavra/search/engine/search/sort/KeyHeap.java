package com.kavra.search.engine.search.sort;

import java.util.Arrays;

/** Keeps the lowest {@code capacity} of the keys that are offered. Not thread-safe. */
final class KeyHeap {
  /** A binary max-heap from index 1, which starts full of the highest key. */
  private final long[] keys;

  KeyHeap(int capacity) {
    keys = new long[capacity + 2];
    clear();
  }

  void clear() {
    Arrays.fill(keys, Long.MAX_VALUE);
    // Lets the last node be compared with a sibling.
    keys[keys.length - 1] = Long.MIN_VALUE;
  }

  /** Returns the highest key that is kept, or {@link Long#MAX_VALUE} until the heap is full. */
  long getHighest() {
    return keys[1];
  }

  void offer(long key) {
    if (key >= keys[1]) {
      return;
    }
    int index = 1;
    for (int child = 2; child < keys.length - 1; child = 2 * index) {
      child += keys[child + 1] > keys[child] ? 1 : 0;
      if (keys[child] <= key) {
        break;
      }
      keys[index] = keys[child];
      index = child;
    }
    keys[index] = key;
  }
}
