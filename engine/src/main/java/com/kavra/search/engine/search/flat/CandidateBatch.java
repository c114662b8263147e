package com.kavra.search.engine.search.flat;

import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.scheduler.CurrentTask;
import org.jspecify.annotations.Nullable;

/**
 * Candidates that are evaluated together, so that the cache misses of each stage overlap. Batches
 * start small, because the first ones tighten the threshold or finish the count. Not thread-safe.
 */
abstract sealed class CandidateBatch permits HitBatch, CountBatch {
  /** Leaves room for the 64 positions of a word. */
  static final int MAX_SIZE = Scratch.BATCH_SIZE / 2;

  final FlatLeaf leaf;
  final Scratch scratch;

  /** The candidates, which are positions of a lead until they are flushed. */
  final int[] documents;

  /** The clause that proposes the candidates. */
  @Nullable LeafClause clause;

  int count;
  int targetSize;
  private int remainingCount;

  /** Borrows an array, until {@link #releaseArrays}. */
  CandidateBatch(FlatLeaf leaf, int maxCandidateCount, Scratch scratch) {
    this.leaf = leaf;
    this.scratch = scratch;
    this.documents = scratch.borrowInts();
    this.remainingCount = maxCandidateCount;
  }

  final void releaseArrays() {
    scratch.release(documents);
  }

  /** Returns how many more candidates may be evaluated before the general executor takes over. */
  final int getRemainingCount() {
    return remainingCount;
  }

  final boolean isFull() {
    return count >= targetSize;
  }

  final void addPosition(int position) {
    documents[count++] = position;
  }

  /** Adds {@code firstPosition} plus the index of each of {@code bits}. */
  final void addPositions(int firstPosition, long bits) {
    int size = count;
    for (long rest = bits; rest != 0; rest &= rest - 1) {
      documents[size++] = firstPosition + Long.numberOfTrailingZeros(rest);
    }
    count = size;
  }

  /** Evaluates the candidates, which are positions of {@code scan}. Returns whether to continue. */
  final boolean flushPositions(PositionScan scan) {
    if (count > 0) {
      scan.lead.convertToDocuments(documents, count, scratch);
    }
    return flushDocuments(scan.isExact());
  }

  /**
   * Evaluates the candidates, which are documents. Returns whether to continue.
   *
   * @param matchesClause whether all are known to match {@link #clause}
   */
  final boolean flushDocuments(boolean matchesClause) {
    if (count == 0) {
      return true;
    }
    CurrentTask.pollPreemption();
    remainingCount -= count;
    boolean continues = evaluateDocuments(requireNonNull(clause), matchesClause);
    count = 0;
    return continues && remainingCount >= 0;
  }

  /** Evaluates the first {@link #count} of {@link #documents}, and returns whether to continue. */
  abstract boolean evaluateDocuments(LeafClause source, boolean matchesClause);
}
