package com.kavra.search.engine.column;

import org.jspecify.annotations.Nullable;

/**
 * The latest values of a column that no longer grows, numbered from 0: the entries of its flat
 * array, then its overflow values, and then a copy of its overrides. The values of a {@link
 * StoredColumn} replace the flat array. Not thread-safe.
 */
record ColumnEntries(
    VersionedArray flatValues,
    int flatCount,
    @Nullable SparseDocuments sparseDocuments,
    StoredValues.@Nullable EntryReader storedValues,
    OverflowValues overflow,
    OverflowValues overrides) {

  int getCount() {
    return getOverridesStart() + overrides.getStart(overrides.documentCount());
  }

  /** Returns these entries with the override of a document that follows all earlier ones. */
  ColumnEntries appendOverride(int document, UpdatedValues override) {
    long[] values =
        switch (override) {
          case UpdatedValues.Single single -> new long[] {single.value()};
          case UpdatedValues.Multiple multiple -> multiple.values();
          case UpdatedValues.Term _ -> throw new IllegalArgumentException("a term is no override");
        };
    return new ColumnEntries(
        flatValues,
        flatCount,
        sparseDocuments,
        storedValues,
        overflow,
        overrides.append(document, values, values.length));
  }

  ColumnEntries dropOverrides() {
    return new ColumnEntries(
        flatValues, flatCount, sparseDocuments, storedValues, overflow, OverflowValues.EMPTY);
  }

  private int getOverridesStart() {
    return flatCount + overflow.getStart(overflow.documentCount());
  }

  long getValue(int entry) {
    if (entry < flatCount) {
      return storedValues == null ? flatValues.get(entry) : storedValues.getValueAt(entry);
    }
    int overrideIndex = entry - getOverridesStart();
    return overrideIndex < 0
        ? overflow.getValue(entry - flatCount)
        : overrides.getValue(overrideIndex);
  }

  int getDocument(int entry) {
    if (entry >= flatCount) {
      int overrideIndex = entry - getOverridesStart();
      return overrideIndex < 0
          ? overflow.findDocument(entry - flatCount)
          : overrides.findDocument(overrideIndex);
    }
    if (storedValues != null) {
      return storedValues.getDocumentAt(entry);
    }
    return sparseDocuments == null ? entry : sparseDocuments.documents()[entry];
  }
}
