package com.kavra.search.model.script;

import java.util.List;

/** The values of one field in the documents of one leaf, as {@code doc['field']} shows them. */
public interface ScriptField {
  /** The term id of a document that has several terms. One without a term has -1. */
  int SEVERAL_TERMS = -2;

  /** Returns the values in ascending order: longs, doubles, booleans, instants or strings. */
  List<Object> listValues(int document);

  /**
   * Sets {@code valueCounts[i]} and {@code firstValues[i]} for {@code documents[i]}. A value is a
   * long, the bits of a double, 0 or 1 for a boolean, or epoch milliseconds. A keyword field sets
   * only {@code firstValues}, to term ids.
   */
  void gatherValues(int[] documents, int count, long[] valueCounts, long[] firstValues);
}
