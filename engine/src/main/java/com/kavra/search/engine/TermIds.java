package com.kavra.search.engine;

import org.apache.lucene.util.BytesRef;

/**
 * The values of a keyword field in one leaf, in which no document has more than one. Thread-safe.
 */
public interface TermIds {
  /** The id of a document without a value. */
  int NONE = -1;

  /** Returns a number that exceeds the id of every document of the snapshot. */
  int getTermCount();

  /** Sets {@code result} to a view of the term with {@code id}, and returns it. */
  BytesRef getTerm(int id, BytesRef result);

  /** Sets {@code ids[i]} to the id of the term of {@code documents[i]}, or to {@link #NONE}. */
  void gatherIds(int[] documents, int count, int[] ids);
}
