package com.kavra.search.engine.search.match;

import java.util.Arrays;

/**
 * A sorted array with a directory for constant-time probes.
 *
 * <p>The directory is a bitmap with one bit for each cell of {@code 2^cellShift} documents, sized
 * so that 6 to 12% of the cells have a member. It rejects most non-members with one load, and the
 * number of set bits before a cell is a close lower bound of the rank of the cell's members.
 */
final class SparseDocumentSet extends DocumentSet {
  private static final int MIN_CELLS_PER_MEMBER = 8;
  private static final int MAX_LINEAR_STEPS = 8;

  /** Ends with {@link Integer#MAX_VALUE}, which stops every search. */
  private final int[] members;

  private final int cellShift;
  private final long[] cells;
  private final int[] wordRanks;

  private SparseDocumentSet(
      int[] members, int maxDocument, int cellShift, long[] cells, int[] wordRanks) {
    super(
        members.length - 1,
        maxDocument,
        0.3f * members.length / maxDocument,
        2f,
        WORD_OPERATION_NANOS + (float) members.length / maxDocument);
    this.members = members;
    this.cellShift = cellShift;
    this.cells = cells;
    this.wordRanks = wordRanks;
  }

  static Builder createSparseBuilder(int[] documents, int size, int maxDocument) {
    int maxCellSize = Math.max(1, maxDocument / (Math.max(1, size) * MIN_CELLS_PER_MEMBER));
    int cellShift = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(maxCellSize);
    long[] cells = new long[(maxDocument >>> cellShift >>> 6) + 1];
    int[] wordRanks = new int[cells.length];
    return new Builder() {
      @Override
      public void addRange(int start, int end) {
        for (int rank = start; rank < end; rank++) {
          int cell = documents[rank] >>> cellShift;
          long word = cells[cell >>> 6];
          // Keeps the rank of the word's first member, without a branch.
          wordRanks[cell >>> 6] |= rank & (int) ~((word | -word) >> 63);
          cells[cell >>> 6] = word | 1L << cell;
        }
      }

      @Override
      public DocumentSet build() {
        int[] members =
            documents.length == size + 1 ? documents : Arrays.copyOf(documents, size + 1);
        members[size] = Integer.MAX_VALUE;
        return new SparseDocumentSet(members, maxDocument, cellShift, cells, wordRanks);
      }
    };
  }

  @Override
  public long getMemoryBytes() {
    return (long) members.length * Integer.BYTES
        + (long) cells.length * (Long.BYTES + Integer.BYTES);
  }

  @Override
  public int retain(int[] documents, int count, Scratch scratch) {
    int candidateCount = 0;
    for (int i = 0; i < count; i++) {
      int document = documents[i];
      documents[candidateCount] = document;
      candidateCount += getCellBit(document);
    }
    int[] ranks = scratch.borrowInts();
    for (int i = 0; i < candidateCount; i++) {
      ranks[i] = estimateRank(documents[i]);
    }
    int keptCount = 0;
    for (int i = 0; i < candidateCount; i++) {
      int document = documents[i];
      documents[keptCount] = document;
      keptCount += isZero(members[findCeiling(document, ranks[i])] - document);
    }
    scratch.release(ranks);
    return keptCount;
  }

  @Override
  public int findRanks(int[] documents, int count, int[] batchIndexes, int[] ranks) {
    int candidateCount = 0;
    for (int i = 0; i < count; i++) {
      batchIndexes[candidateCount] = i;
      candidateCount += getCellBit(documents[i]);
    }
    for (int i = 0; i < candidateCount; i++) {
      ranks[i] = estimateRank(documents[batchIndexes[i]]);
    }
    int memberCount = 0;
    for (int i = 0; i < candidateCount; i++) {
      int document = documents[batchIndexes[i]];
      int rank = findCeiling(document, ranks[i]);
      batchIndexes[memberCount] = batchIndexes[i];
      ranks[memberCount] = rank;
      memberCount += isZero(members[rank] - document);
    }
    return memberCount;
  }

  @Override
  public void scan(int from, int to, Scratch scratch, BatchConsumer consumer) {
    int[] documents = scratch.borrowInts();
    int end = countBelow(to);
    for (int start = countBelow(from); start < end; start += Scratch.BATCH_SIZE) {
      int count = Math.min(end - start, Scratch.BATCH_SIZE);
      System.arraycopy(members, start, documents, 0, count);
      consumer.accept(documents, count);
    }
    scratch.release(documents);
  }

  @Override
  public int count(int from, int to, Scratch scratch) {
    return countBelow(to) - countBelow(from);
  }

  @Override
  void fillWords(int from, int to, long[] words, Scratch scratch) {
    Arrays.fill(words, 0, countWords(to - from), 0);
    orWords(from, to, words, scratch);
  }

  @Override
  void orWords(int from, int to, long[] words, Scratch scratch) {
    setBits(members, countBelow(from), countBelow(to), from, words);
  }

  private int getCellBit(int document) {
    int cell = document >>> cellShift;
    return (int) (cells[cell >>> 6] >>> cell) & 1;
  }

  /** Returns a lower bound of the rank of {@code document}, whose word of cells is not zero. */
  private int estimateRank(int document) {
    int cell = document >>> cellShift;
    return wordRanks[cell >>> 6] + Long.bitCount(cells[cell >>> 6] & ((1L << cell) - 1));
  }

  /** Returns the rank of the first member that is at least {@code document}. */
  private int findCeiling(int document, int lowerBound) {
    // The first step is free of branches, since it is needed too often to be predicted.
    int rank = lowerBound + ((members[lowerBound] - document) >>> 31);
    while (members[rank] < document) {
      if (++rank - lowerBound > MAX_LINEAR_STEPS) {
        int index = Arrays.binarySearch(members, rank, members.length, document);
        return index >= 0 ? index : ~index;
      }
    }
    return rank;
  }

  private int countBelow(int document) {
    if (document == 0) {
      return 0;
    }
    for (int wordIndex = document >>> cellShift >>> 6; wordIndex < cells.length; wordIndex++) {
      if (cells[wordIndex] != 0) {
        return findCeiling(document, wordRanks[wordIndex]);
      }
    }
    return getSize();
  }
}
