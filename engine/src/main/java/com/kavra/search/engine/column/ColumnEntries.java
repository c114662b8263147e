package com.kavra.search.engine.column;

import org.jspecify.annotations.Nullable;

/**
 * The latest values of a column that no longer grows, numbered from 0: the entries of its flat
 * array, and then its overflow values.
 */
record ColumnEntries(
    VersionedArray flatValues,
    int flatCount,
    @Nullable SparseDocuments sparseDocuments,
    OverflowValues overflow) {
  int getCount() {
    return flatCount + overflow.getStart(overflow.documentCount());
  }

  long getValue(int entry) {
    return entry < flatCount ? flatValues.get(entry) : overflow.getValue(entry - flatCount);
  }

  int getDocument(int entry) {
    if (entry >= flatCount) {
      return overflow.findDocument(entry - flatCount);
    }
    return sparseDocuments == null ? entry : sparseDocuments.documents()[entry];
  }
}
