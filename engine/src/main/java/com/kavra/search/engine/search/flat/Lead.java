package com.kavra.search.engine.search.flat;

import com.kavra.search.engine.batch.Scratch;
import org.jspecify.annotations.Nullable;

/**
 * The documents of one term, in <em>runs</em> of equal score class, with sets that tell which of
 * them have other terms. A document's index in that order is its <em>position</em>. Immutable.
 */
abstract sealed class Lead permits StoredLead, HeapLead {
  /** The frequency of a class whose documents may have any. */
  static final int UNBOUNDED_FREQUENCY = 0xFF;

  /** What the documents of a {@link PositionFilter} do with another term. */
  enum Relation {
    CONTAINS,
    REPEATS,
    /** The other term has the position after the lead's. */
    FOLLOWS_LEAD,
    PRECEDES_LEAD
  }

  final int size;

  /** For each run, its {@linkplain #packClass class} and its end position. */
  final int[] runs;

  Lead(int size, int[] runs) {
    this.size = size;
    this.runs = runs;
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
    return scoreClass >>> 16;
  }

  static int getOtherFrequency(int scoreClass) {
    return scoreClass >>> 8 & 0xFF;
  }

  static int getNorm(int scoreClass) {
    return scoreClass & 0xFF;
  }

  /** Returns whether the classes and the sets cover {@code termId}, which may be no id. */
  abstract boolean listsTerm(int termId);

  /**
   * Returns at least the positions that have {@code relation} with a listed term, or null if there
   * is no such set. There is one for {@link Relation#CONTAINS}.
   */
  abstract @Nullable PositionFilter openSet(int termId, Relation relation, Scratch scratch);

  /** Returns whether a set of {@link Relation#CONTAINS} has no other positions. */
  abstract boolean hasExactSets();

  /** Replaces each of the first {@code count} of {@code positions} by its document. */
  abstract void convertToDocuments(int[] positions, int count, Scratch scratch);

  abstract long getMemoryBytes();
}
