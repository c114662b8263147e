package com.kavra.search.engine.buffer;

import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;

/**
 * A buffer field's first {@code documentCount} documents as Lucene terms. Field-level totals are
 * not kept: they come from {@code EngineSnapshot.getFieldStatistics}.
 */
final class BufferTerms extends Terms {
  private static final int UNKNOWN = -1;

  private final BufferField field;
  private final int documentCount;

  BufferTerms(BufferField field, int documentCount) {
    this.field = field;
    this.documentCount = documentCount;
  }

  @Override
  public TermsEnum iterator() {
    return new BufferTermsEnum(field, documentCount);
  }

  /** Returns an upper bound, which includes the terms of later documents. */
  @Override
  public long size() {
    return field.getTerms().getCount();
  }

  @Override
  public long getSumTotalTermFreq() {
    return UNKNOWN;
  }

  @Override
  public long getSumDocFreq() {
    return UNKNOWN;
  }

  @Override
  public int getDocCount() {
    return UNKNOWN;
  }

  @Override
  public boolean hasFreqs() {
    return field.hasPositions();
  }

  @Override
  public boolean hasOffsets() {
    return false;
  }

  @Override
  public boolean hasPositions() {
    return field.hasPositions();
  }

  @Override
  public boolean hasPayloads() {
    return false;
  }
}
