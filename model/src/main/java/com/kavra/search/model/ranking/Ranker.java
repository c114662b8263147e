package com.kavra.search.model.ranking;

/** A function from the features of documents to their scores. Immutable. */
interface Ranker {
  /**
   * Returns the score of each of {@code count} documents.
   *
   * @param columns by feature, its value in each document, or NaN
   * @param preemptionPoll runs between steps, and may throw
   */
  float[] predictScores(float[][] columns, int count, Runnable preemptionPoll);

  /** Returns whether the caller must replace NaN by 0. */
  boolean readsMissingAsZero();

  long estimateMemoryBytes();
}
