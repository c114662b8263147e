package com.kavra.search.engine.postings;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.postings.set.DocumentSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The exact number of tokens that each document of a leaf has in one field. Thread-safe. */
public interface FieldLengths {
  /** The length of a document that has no value in the field. An empty text has length 0. */
  int MISSING = -1;

  /** Longer fields report this length. */
  int MAX_LENGTH = 65_534;

  /** Returns the token count of {@code document}, or {@link #MISSING}. */
  int get(int document);

  /** Loads the token count of {@code document} into the cache. The result has no meaning. */
  default long touchLength(int document) {
    return 0;
  }

  /**
   * Sets {@code tokenCounts[i] = get(documents[i])} for i below {@code count}. The arrays may be
   * one.
   */
  default void gather(int[] documents, int count, int[] tokenCounts, Scratch scratch) {
    for (int i = 0; i < count; i++) {
      tokenCounts[i] = get(documents[i]);
    }
  }

  /**
   * Like {@link #gather}, for the {@linkplain Bm25#encodeLength codes} of documents that have the
   * field.
   */
  default void gatherNorms(int[] documents, int count, int[] norms, Scratch scratch) {
    gather(documents, count, norms, scratch);
    for (int i = 0; i < count; i++) {
      norms[i] = Bm25.encodeLength(norms[i]);
    }
  }

  /** Copies the token counts of {@code count} documents from {@code firstDocument} on. */
  default void copyLengths(int firstDocument, int[] tokenCounts, int count) {
    for (int i = 0; i < count; i++) {
      tokenCounts[i] = get(firstDocument + i);
    }
  }

  /** Returns a partition of the leaf's blocks, in ascending order of their shortest documents. */
  default List<LengthStratum> getStrata() {
    return LengthStratum.UNKNOWN_LENGTHS;
  }

  /** Returns the documents that lack the field, or null if only their lengths tell. */
  default @Nullable DocumentSet findMissingDocuments() {
    return null;
  }
}
