package com.kavra.search.engine.column;

/**
 * The values that a field had when its segment was written, in the {@link StoredColumnsFile}. As on
 * the heap, a document has a flat value, a list of values, or neither. Thread-safe.
 */
sealed interface StoredColumn permits StoredElements, StoredValues {
  /** Reads by document. Ascending documents are fastest. Not thread-safe. */
  interface Reader {
    /** Returns the first document from {@code document} on with a value, or Integer.MAX_VALUE. */
    int findNextDocument(int document);

    /** Returns the flat value of {@code document}, or {@link NumericColumn#ABSENT}. */
    long getFlatValue(int document);

    /** Moves to {@code document}, and returns the length of its list, or 0 if it has none. */
    int locateList(int document);

    /** Returns a value of the last located list. */
    long getListValue(int valueIndex);

    /** Returns a lower bound of the values in {@code block}. */
    default long getBlockMinimum(int block) {
      return Long.MIN_VALUE;
    }

    /** Returns an upper bound of the values in {@code block}. */
    default long getBlockMaximum(int block) {
      return Long.MAX_VALUE;
    }

    /** Sets {@code values[i] = getFlatValue(documents[i])} for i below {@code count}. */
    default void gatherFlatValues(int[] documents, int count, long[] values) {
      for (int i = 0; i < count; i++) {
        values[i] = getFlatValue(documents[i]);
      }
    }

    /** Sets {@code values[i] = getFlatValue(start + i)} for i below {@code count}. */
    default void readFlatValues(int start, int count, long[] values) {
      for (int i = 0; i < count; i++) {
        values[i] = getFlatValue(start + i);
      }
    }
  }

  Reader openReader();

  /** Returns whether a document has a list. */
  boolean isMultiValued();

  long getMinimum();

  long getMaximum();
}
