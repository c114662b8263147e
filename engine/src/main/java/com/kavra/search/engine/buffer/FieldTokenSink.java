package com.kavra.search.engine.buffer;

import com.kavra.search.engine.analysis.TokenSink;

/** Receives the tokens of one document, field by field. */
public interface FieldTokenSink extends TokenSink {
  /** Leaves {@code count} positions unused before the next value of the field. */
  void skipPositions(int count);

  /** Assigns the tokens since the last call to a field, which must have none yet. */
  void finishField(int fieldOrdinal, boolean hasPositions);
}
