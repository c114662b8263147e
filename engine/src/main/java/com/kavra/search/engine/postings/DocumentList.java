package com.kavra.search.engine.postings;

import com.kavra.search.engine.batch.Compaction;
import com.kavra.search.engine.batch.Scratch;

/**
 * A sorted list with a directory for constant-time probes.
 *
 * <p>The directory divides the leaf into <em>cells</em> of {@code 2^cellShift} documents, and has
 * one long for each <em>bucket</em> of 32 cells: the rank at which the bucket starts, above a bit
 * for each cell that has a member. One load so rejects most documents that are not members, and for
 * the others gives a close lower bound of the rank.
 */
public abstract sealed class DocumentList extends DocumentSet permits HeapList, StoredList {
  /** The base 2 logarithm of the cells in a bucket. */
  static final int BUCKET_SHIFT = 5;

  DocumentList(int size) {
    super(size);
  }

  @Override
  public final int findRanks(
      int[] documents, int count, int[] batchIndexes, int[] ranks, Scratch scratch) {
    int[] flags = scratch.borrowInts();
    flagCandidates(documents, count, flags);
    int memberCount = Compaction.listFlagged(flags, count, batchIndexes);
    if (memberCount > 0) {
      int[] candidates = scratch.borrowInts();
      int candidateCount = Compaction.copyFlagged(documents, flags, count, candidates);
      confirmCandidates(candidates, candidateCount, ranks, flags, scratch);
      Compaction.retainFlagged(ranks, flags, candidateCount);
      memberCount = Compaction.retainFlagged(batchIndexes, flags, candidateCount);
      scratch.release(candidates);
    }
    scratch.release(flags);
    return memberCount;
  }

  @Override
  public final int findMembers(int[] documents, int count, int[] batchIndexes, Scratch scratch) {
    int[] ranks = scratch.borrowInts();
    int memberCount = findRanks(documents, count, batchIndexes, ranks, scratch);
    scratch.release(ranks);
    return memberCount;
  }

  @Override
  public final int retainMembers(int[] documents, int count, Scratch scratch) {
    int[] flags = scratch.borrowInts();
    int[] ranks = scratch.borrowInts();
    flagCandidates(documents, count, flags);
    int candidateCount = Compaction.retainFlagged(documents, flags, count);
    confirmCandidates(documents, candidateCount, ranks, flags, scratch);
    int memberCount = Compaction.retainFlagged(documents, flags, candidateCount);
    scratch.release(ranks);
    scratch.release(flags);
    return memberCount;
  }

  /** Sets {@code flags[i]} to whether the cell of {@code documents[i]} has a member. */
  abstract void flagCandidates(int[] documents, int count, int[] flags);

  /** Sets {@code flags[i]} to whether {@code candidates[i]} is a member, and if so, its rank. */
  abstract void confirmCandidates(
      int[] candidates, int count, int[] ranks, int[] flags, Scratch scratch);

  /** Returns the largest shift that leaves at least {@code minCellsPerMember}. */
  static int computeCellShift(int size, int maxDocument, int minCellsPerMember) {
    long maxCellSize = maxDocument / ((long) Math.max(1, size) * minCellsPerMember);
    return Math.clamp(
        PackedInts.computeBitWidth(maxCellSize) - 1, 0, Integer.SIZE - 1 - BUCKET_SHIFT);
  }

  /** Returns the length of a directory, whose last bucket lies past the leaf. */
  static int countBuckets(int maxDocument, int cellShift) {
    return (maxDocument >>> cellShift >>> BUCKET_SHIFT) + 2;
  }

  static long[] buildDirectory(int[] members, int size, int maxDocument, int cellShift) {
    long[] directory = new long[countBuckets(maxDocument, cellShift)];
    for (int i = 0; i < size; i++) {
      int cell = members[i] >>> cellShift;
      int bucket = cell >>> BUCKET_SHIFT;
      directory[bucket] = (directory[bucket] + (1L << Integer.SIZE)) | 1L << (cell & 31);
    }
    // The high halves hold counts, which become start ranks.
    long start = 0;
    for (int bucket = 0; bucket < directory.length; bucket++) {
      long entry = directory[bucket];
      directory[bucket] = start | (entry & 0xFFFF_FFFFL);
      start += entry & -1L << Integer.SIZE;
    }
    return directory;
  }

  /** Returns 1 if {@code cell} has a member, given the entry of its bucket, else 0. */
  static int getCellBit(long entry, int cell) {
    return (int) entry >>> cell & 1;
  }

  static int getStartRank(long entry) {
    return (int) (entry >>> Integer.SIZE);
  }

  /** Returns a lower bound of the number of members below {@code cell}. */
  static int estimateRank(long entry, int cell) {
    return getStartRank(entry) + Integer.bitCount((int) entry & ((1 << cell) - 1));
  }
}
