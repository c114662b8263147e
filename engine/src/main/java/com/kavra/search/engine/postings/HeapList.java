package com.kavra.search.engine.postings;

import com.kavra.search.engine.batch.Scratch;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A list in an array. Its directory is built by the first probe, since many are only scanned. */
final class HeapList extends DocumentList {
  private static final int MIN_CELLS_PER_MEMBER = 8;
  private static final int MAX_LINEAR_STEPS = 8;

  static final HeapList EMPTY = new HeapList(new int[0], 0, Integer.MAX_VALUE);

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
  void flagCandidates(int[] documents, int count, int[] flags) {
    long[] entries = getDirectory();
    for (int i = 0; i < count; i++) {
      int cell = documents[i] >>> cellShift;
      flags[i] = getCellBit(entries[cell >>> BUCKET_SHIFT], cell);
    }
  }

  @Override
  void confirmCandidates(int[] candidates, int count, int[] ranks, int[] flags, Scratch scratch) {
    long[] entries = getDirectory();
    for (int i = 0; i < count; i++) {
      int cell = candidates[i] >>> cellShift;
      ranks[i] = findNearestRank(candidates[i], estimateRank(entries[cell >>> BUCKET_SHIFT], cell));
      flags[i] = ((members[ranks[i]] ^ candidates[i]) - 1) >>> 31;
    }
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
