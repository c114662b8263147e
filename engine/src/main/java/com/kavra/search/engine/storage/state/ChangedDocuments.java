package com.kavra.search.engine.storage.state;

import java.util.BitSet;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * The documents of a leaf that changed since a merge or a checkpoint last copied them. The writer
 * adds a document after changing it, and the copying thread removes it before reading it, so no
 * change is missed.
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

  /** Returns the documents, with at least those that were added before the call. */
  BitSet copyDocuments() {
    return BitSet.valueOf(IntStream.range(0, words.length()).mapToLong(words::get).toArray());
  }

  long getMemoryBytes() {
    return (long) words.length() * Long.BYTES;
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
