package com.kavra.search.engine.counts;

import com.kavra.search.engine.leaf.ByteStringBatch;

/**
 * Adds the values of one document to the counts of one field, or subtracts them. Valid only during
 * {@link LiveCounts#changeField}.
 */
public final class FieldChange {
  private final FieldCounts counts;
  private final int[] columnIndexes;
  private final int sign;

  FieldChange(FieldCounts counts, int[] columnIndexes, int sign) {
    this.counts = counts;
    this.columnIndexes = columnIndexes;
    this.sign = sign;
  }

  /** Counts a document or nested element with {@code length} tokens in the field's totals. */
  public void countLength(int length) {
    if (length > 0) {
      addToEntry(FieldCounts.DOCUMENT_COUNT_ENTRY, sign);
      addToEntry(FieldCounts.TOKEN_COUNT_ENTRY, (long) sign * length);
    }
  }

  /**
   * Counts the distinct terms of a document or nested element, which has the {@code tokens} from
   * index {@code start} to {@code end - 1}.
   */
  public void countTerms(ByteStringBatch tokens, int start, int end) {
    counts.startText();
    for (int tokenIndex = start; tokenIndex < end; tokenIndex++) {
      int entry = counts.findNewEntry(tokens, tokenIndex);
      if (entry != FieldCounts.NO_ENTRY) {
        addToEntry(entry, sign);
      }
    }
  }

  private void addToEntry(int entry, long change) {
    for (int columnIndex : columnIndexes) {
      counts.getColumn(columnIndex).addToCount(entry, change);
    }
  }
}
