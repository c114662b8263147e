package com.kavra.search.engine.buffer;

import com.kavra.search.engine.postings.FieldTerms;
import com.kavra.search.engine.postings.TermIterator;

/** The terms of a buffer field's first {@code documentCount} documents. */
record BufferTerms(BufferField field, int documentCount) implements FieldTerms {
  @Override
  public boolean hasPositions() {
    return field.hasPositions();
  }

  @Override
  public TermIterator openIterator() {
    return new BufferTermIterator(field, documentCount);
  }
}
