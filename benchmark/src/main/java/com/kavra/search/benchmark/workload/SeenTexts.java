package com.kavra.search.benchmark.workload;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Remembers which query texts were sent, in a 32 MB Bloom filter with one hash function. It may
 * call a new text seen, but never the reverse. Thread-safe.
 */
public final class SeenTexts {
  private static final int BIT_COUNT_LOG2 = 28;

  private final AtomicLongArray bits = new AtomicLongArray((1 << BIT_COUNT_LOG2) / Long.SIZE);

  /** Records {@code text} and returns whether it is certainly new. Word order is ignored. */
  boolean addText(Text text) {
    int bit = (int) (hashText(text) >>> (Long.SIZE - BIT_COUNT_LOG2));
    long mask = 1L << (bit % Long.SIZE);
    return (bits.getAndAccumulate(bit / Long.SIZE, mask, (word, set) -> word | set) & mask) == 0;
  }

  /** Returns a hash that does not depend on the order of the words. */
  static long hashText(Text text) {
    long hash = 0;
    for (int position = 0; position < text.getLength(); position++) {
      hash += Seeds.deriveSeed(0, text.getTermId(position));
    }
    return hash;
  }
}
