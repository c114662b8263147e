package com.kavra.search.engine.search.match;

/** A bitmap, with the rank of the first member of each non-zero word. */
final class DenseDocumentSet extends DocumentSet {
  private final long[] bitmap;
  private final int[] wordRanks;

  DenseDocumentSet(long[] bitmap, int[] wordRanks, int size, int maxDocument) {
    super(
        size,
        maxDocument,
        estimateWordScanNanos(WORD_OPERATION_NANOS, (float) size / maxDocument),
        1.2f,
        WORD_OPERATION_NANOS);
    this.bitmap = bitmap;
    this.wordRanks = wordRanks;
  }

  static Builder createDenseBuilder(int[] documents, int size, int maxDocument) {
    long[] bitmap = new long[countWords(maxDocument)];
    int[] wordRanks = new int[bitmap.length];
    return new Builder() {
      @Override
      public void addRange(int start, int end) {
        for (int rank = start; rank < end; rank++) {
          int wordIndex = documents[rank] >>> 6;
          wordRanks[wordIndex] = rank - Long.bitCount(bitmap[wordIndex]);
          bitmap[wordIndex] |= 1L << documents[rank];
        }
      }

      @Override
      public DocumentSet build() {
        return new DenseDocumentSet(bitmap, wordRanks, size, maxDocument);
      }
    };
  }

  @Override
  public long getMemoryBytes() {
    return (long) bitmap.length * Long.BYTES + (long) wordRanks.length * Integer.BYTES;
  }

  @Override
  public int retain(int[] documents, int count, Scratch scratch) {
    int keptCount = 0;
    for (int i = 0; i < count; i++) {
      int document = documents[i];
      documents[keptCount] = document;
      keptCount += getBit(document);
    }
    return keptCount;
  }

  @Override
  public void mark(int[] documents, int count, int[] marks, Scratch scratch) {
    for (int i = 0; i < count; i++) {
      marks[i] += getBit(documents[i]);
    }
  }

  @Override
  public int findRanks(int[] documents, int count, int[] batchIndexes, int[] ranks) {
    int memberCount = 0;
    for (int i = 0; i < count; i++) {
      batchIndexes[memberCount] = i;
      memberCount += getBit(documents[i]);
    }
    for (int i = 0; i < memberCount; i++) {
      int document = documents[batchIndexes[i]];
      int wordIndex = document >>> 6;
      ranks[i] = wordRanks[wordIndex] + Long.bitCount(bitmap[wordIndex] & ((1L << document) - 1));
    }
    return memberCount;
  }

  @Override
  void fillWords(int from, int to, long[] words, Scratch scratch) {
    System.arraycopy(bitmap, from >>> 6, words, 0, countWords(to - from));
  }

  private int getBit(int document) {
    return (int) (bitmap[document >>> 6] >>> document) & 1;
  }
}
