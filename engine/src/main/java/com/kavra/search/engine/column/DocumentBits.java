package com.kavra.search.engine.column;

import org.apache.lucene.util.Bits;

/** A set of one leaf's documents as of a snapshot. Cheap to create, and not thread-safe. */
public final class DocumentBits implements Bits {
  private final VersionedArray.Reader words;
  private final int documentCount;

  DocumentBits(VersionedArray.Reader words, int documentCount) {
    this.words = words;
    this.documentCount = documentCount;
  }

  /** Returns the bits of the 64 documents from {@code wordIndex * 64}. Bits past the end are 0. */
  public long getWord(int wordIndex) {
    return words.get(wordIndex);
  }

  /** Sets {@code values[i] = getWord(wordIndexes[i])} for i below {@code count}. */
  public void gatherWords(int[] wordIndexes, int count, long[] values) {
    words.gather(wordIndexes, count, values);
  }

  /** Copies {@code count} words from {@code firstWord} to {@code values} at {@code offset}. */
  public void readWords(int firstWord, int count, long[] values, int offset) {
    words.readRange(firstWord, count, values, offset);
  }

  @Override
  public boolean get(int document) {
    return (words.get(document >>> 6) >>> document & 1) != 0;
  }

  @Override
  public int length() {
    return documentCount;
  }
}
