package com.kavra.search.engine.postings;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A list in an array. Its directory is built by the first probe, since many are only scanned. */
final class HeapList extends DocumentList {
  private static final int MIN_CELLS_PER_MEMBER = 8;
  private static final int MAX_LINEAR_STEPS = 8;

  private final int[] members;
  private final int maxDocument;
  private final int cellShift;

  /** Threads that race to build it store equal arrays. */
  private volatile long @Nullable [] directory;

  HeapList(int[] members, int size, int maxDocument) {
    super(size);
    this.members = members;
    this.maxDocument = maxDocument;
    this.cellShift = computeCellShift(size, maxDocument, MIN_CELLS_PER_MEMBER);
  }

  @Override
  public long getMemoryBytes() {
    return (long) members.length * Integer.BYTES
        + (long) countBuckets(maxDocument, cellShift) * Long.BYTES;
  }

  @Override
  public int findRanks(int[] documents, int count, int[] batchIndexes, int[] ranks) {
    if (getSize() == 0) {
      return 0;
    }
    long[] entries = getDirectory();
    int candidateCount = 0;
    for (int i = 0; i < count; i++) {
      int cell = documents[i] >>> cellShift;
      batchIndexes[candidateCount] = i;
      candidateCount += getCellBit(entries[cell >>> BUCKET_SHIFT], cell);
    }
    int memberCount = 0;
    for (int i = 0; i < candidateCount; i++) {
      int document = documents[batchIndexes[i]];
      int cell = document >>> cellShift;
      int rank = findNearestRank(document, estimateRank(entries[cell >>> BUCKET_SHIFT], cell));
      batchIndexes[memberCount] = batchIndexes[i];
      ranks[memberCount] = rank;
      memberCount += ((members[rank] ^ document) - 1) >>> 31;
    }
    return memberCount;
  }

  @Override
  public int countBelow(int document) {
    if (document == 0 || document >= maxDocument) {
      return document == 0 ? 0 : getSize();
    }
    int index = Arrays.binarySearch(members, 0, getSize(), document);
    return index >= 0 ? index : ~index;
  }

  @Override
  public void copyMembers(int fromDocument, int[] target, int offset, int count) {
    System.arraycopy(members, countBelow(fromDocument), target, offset, count);
  }

  private long[] getDirectory() {
    long[] entries = directory;
    if (entries == null) {
      entries = buildDirectory(members, getSize(), maxDocument, cellShift);
      directory = entries;
    }
    return entries;
  }

  /**
   * Returns the rank of the first member that is at least {@code document}, or else of the last.
   */
  private int findNearestRank(int document, int lowerBound) {
    int lastRank = getSize() - 1;
    // The first step is free of branches, since it is needed too often to be predicted.
    int rank = Math.min(lastRank, lowerBound + ((members[lowerBound] - document) >>> 31));
    while (members[rank] < document && rank < lastRank) {
      if (++rank - lowerBound > MAX_LINEAR_STEPS) {
        return Math.min(lastRank, countBelow(document));
      }
    }
    return rank;
  }
}
