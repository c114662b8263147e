package com.kavra.search.engine.storage.write;

import com.kavra.search.engine.buffer.FieldTokenSink;
import com.kavra.search.model.ErrorType;
import org.apache.lucene.index.IndexWriter;

/** Throws a 400 for a token that {@code sink} would drop for its length. */
record TokenLengthChecker(FieldTokenSink sink, String fieldName) implements FieldTokenSink {
  @Override
  public void addToken(byte[] utf8, int offset, int length, int positionIncrement) {
    if (length > IndexWriter.MAX_TERM_LENGTH) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "a token of field [%s] must be at most %d bytes, got %d; shorten the value, or use an analyzer that splits or truncates it",
          fieldName, IndexWriter.MAX_TERM_LENGTH, length);
    }
    sink.addToken(utf8, offset, length, positionIncrement);
  }

  @Override
  public void skipPositions(int count) {
    sink.skipPositions(count);
  }

  @Override
  public void finishField(int fieldOrdinal, boolean hasPositions) {
    sink.finishField(fieldOrdinal, hasPositions);
  }
}
