package com.kavra.search.engine.storage.state;

import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntConsumer;

/**
 * The documents of a leaf that changed since a merge last copied them. The writer adds a document
 * after changing it, and the merge removes it before reading it, so no change is missed.
 */
public final class ChangedDocuments {
  private final AtomicLongArray words;

  ChangedDocuments(int documentCount) {
    words = new AtomicLongArray(Math.ceilDiv(documentCount, Long.SIZE));
  }

  public void add(int document) {
    addAll(document >>> 6, 1L << document);
  }

  /** Adds those of the 64 documents from {@code 64 * wordIndex} that have a bit. */
  void addAll(int wordIndex, long documentBits) {
    words.accumulateAndGet(wordIndex, documentBits, (word, bits) -> word | bits);
  }

  /** Removes every document, passes each to {@code consumer}, and returns their number. */
  public int drain(IntConsumer consumer) {
    int drainedCount = 0;
    for (int wordIndex = 0; wordIndex < words.length(); wordIndex++) {
      long word = words.get(wordIndex) == 0 ? 0 : words.getAndSet(wordIndex, 0);
      drainedCount += Long.bitCount(word);
      for (; word != 0; word &= word - 1) {
        consumer.accept(wordIndex * Long.SIZE + Long.numberOfTrailingZeros(word));
      }
    }
    return drainedCount;
  }
}
