package com.kavra.search.engine.postings;

/** The exact number of tokens that each document of a leaf has in one field. Thread-safe. */
public interface FieldLengths {
  /** The length of a document that has no value in the field. An empty text has length 0. */
  int MISSING = -1;

  /** Longer fields report this length. */
  int MAX_LENGTH = 65_534;

  /** Returns the token count of {@code document}, or {@link #MISSING}. */
  int get(int document);

  /**
   * Sets {@code tokenCounts[i] = get(documents[i])} for i below {@code count}. The arrays may be
   * one.
   */
  default void gather(int[] documents, int count, int[] tokenCounts) {
    for (int i = 0; i < count; i++) {
      tokenCounts[i] = get(documents[i]);
    }
  }
}
