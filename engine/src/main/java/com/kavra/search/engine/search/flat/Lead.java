package com.kavra.search.engine.search.flat;

import com.kavra.search.engine.batch.Scratch;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * The documents of one term, in <em>runs</em> of equal score class, with sets that tell which of
 * them have other terms. A document's index in that order is its <em>position</em>. Immutable.
 */
abstract sealed class Lead permits StoredLead, HeapLead {
  /** The frequency of a class whose documents may have any. */
  static final int UNBOUNDED_FREQUENCY = 0xFF;

  /** Marks a class whose length code and frequency of the lead are those of each document. */
  static final int EXACT_FLAG = 1 << 24;

  final int size;

  /** By run, its {@linkplain #packClass class}. */
  final int[] runClasses;

  /** By run, the position after its last. */
  final int[] runEnds;

  /**
   * The first position of the longest run. Its documents ascend and lie closest together, so
   * reading their columns misses the cache least.
   */
  final int densestPosition;

  Lead(int size, int[] runClasses, int[] runEnds) {
    this.size = size;
    this.runClasses = runClasses;
    this.runEnds = runEnds;
    int longestStart = 0;
    for (int run = 0, start = 0, maxLength = 0; run < runEnds.length; start = runEnds[run++]) {
      if (runEnds[run] - start > maxLength) {
        maxLength = runEnds[run] - start;
        longestStart = start;
      }
    }
    densestPosition = longestStart;
  }

  final int getRunStart(int run) {
    return run == 0 ? 0 : runEnds[run - 1];
  }

  /**
   * Returns the class of the documents with a length code of at least {@code norm}, and at most the
   * given frequencies of the lead and of each term that it {@linkplain #listsTerm lists}.
   */
  static int packClass(int leadFrequency, int otherFrequency, int norm) {
    return Math.min(leadFrequency, UNBOUNDED_FREQUENCY) << 16
        | Math.min(otherFrequency, UNBOUNDED_FREQUENCY) << 8
        | norm;
  }

  static int getLeadFrequency(int scoreClass) {
    return scoreClass >>> 16 & 0xFF;
  }

  static int getOtherFrequency(int scoreClass) {
    return scoreClass >>> 8 & 0xFF;
  }

  static int getNorm(int scoreClass) {
    return scoreClass & 0xFF;
  }

  /** Returns whether the classes and the sets cover {@code termId}, which may be no id. */
  abstract boolean listsTerm(int termId);

  /** Returns at least the positions that have a listed term. */
  abstract PositionFilter openSet(int termId);

  /**
   * Returns at least the positions that have {@code relation} with a listed term, or null if there
   * is no such set.
   *
   * @param termSet the result of {@link #openSet} for that term
   */
  abstract @Nullable PositionFilter openSubset(
      int termId, PositionFilter termSet, TermRelation relation);

  /** Returns exactly the positions that have a keyword value, or null if there is no such set. */
  @Nullable PositionFilter openKeywordSet(int fieldOrdinal, BytesRef value) {
    return null;
  }

  /** Returns whether the result of {@link #openSet} has no other positions. */
  abstract boolean hasExactSets();

  /** Replaces each of the first {@code count} of {@code positions} by its document. */
  abstract void convertToDocuments(int[] positions, int count, Scratch scratch);

  /**
   * Copies the documents of {@code count} positions from {@code firstPosition} to {@code target}.
   */
  abstract void copyDocuments(int firstPosition, int count, int[] target);

  @Nullable UnboundedRuns findUnboundedRuns() {
    return null;
  }

  abstract long getMemoryBytes();
}
