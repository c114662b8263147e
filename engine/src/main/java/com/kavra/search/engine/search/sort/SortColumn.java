package com.kavra.search.engine.search.sort;

import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.result.SortValue;
import com.kavra.search.model.query.Scalar;
import org.jspecify.annotations.Nullable;

/**
 * One sort key, resolved against a mapping. Immutable.
 *
 * <p>In a leaf it gives each document a long <em>key</em>: a document with a lower key sorts
 * earlier. Comparing keys rejects nearly all documents without creating a {@link SortValue}.
 */
public interface SortColumn {
  /** The values of the column in one leaf. Not thread-safe. */
  interface Values {
    /** Returns the value that the response shows. */
    SortValue getValue(int document, float score);
  }

  /** The values and keys of the column in one leaf. Not thread-safe. */
  interface Reader extends Values {
    /** Sets {@code keys[i]} to the key of {@code documents[i]}, which has {@code scores[i]}. */
    void computeKeys(int[] documents, int count, float[] scores, long[] keys);

    /** Returns a key such that lower keys sort before {@code value}, and higher keys after it. */
    long encodeValue(SortValue value);
  }

  /** Returns the reader for a leaf; see {@link LeafContext} for suspension. */
  Reader openReader(LeafContext context);

  /** Like {@link #openReader}, for a column that is not the first, and so needs no keys. */
  default Values openValues(LeafContext context) {
    return openReader(context);
  }

  /** Converts a value of {@code search_after}, or throws {@link IllegalArgumentException}. */
  SortValue parseValue(@Nullable Scalar value);

  /** Returns whether documents with equal keys have equal values. */
  default boolean hasExactKeys() {
    return true;
  }

  /** Returns whether keys of different leaves can be compared. */
  default boolean hasGlobalKeys() {
    return true;
  }

  /**
   * Returns a key of every leaf past which documents sort after {@code value}, which may come from
   * an index in which the field has another type.
   */
  default long computeKeyBound(SortValue value) {
    return Long.MAX_VALUE;
  }
}
