package com.kavra.search.engine.postings;

/** A bitmap in arrays, with the rank of each word. */
final class HeapBitmap extends DocumentBitmap {
  private final long[] words;
  private final int[] wordRanks;

  HeapBitmap(long[] words, int[] wordRanks, int size) {
    super(size);
    this.words = words;
    this.wordRanks = wordRanks;
  }

  static HeapBitmap fromWords(long[] words, int size) {
    int[] wordRanks = new int[words.length];
    for (int i = 1; i < words.length; i++) {
      wordRanks[i] = wordRanks[i - 1] + Long.bitCount(words[i - 1]);
    }
    return new HeapBitmap(words, wordRanks, size);
  }

  @Override
  public long getMemoryBytes() {
    return (long) words.length * (Long.BYTES + Integer.BYTES);
  }

  @Override
  public void copyWords(int firstWord, long[] target, int count) {
    System.arraycopy(words, firstWord, target, 0, count);
  }

  @Override
  long getWord(int wordIndex) {
    return words[wordIndex];
  }

  @Override
  int countBelowWord(int wordIndex) {
    return wordRanks[wordIndex];
  }
}
