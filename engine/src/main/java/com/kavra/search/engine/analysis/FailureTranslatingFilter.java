package com.kavra.search.engine.analysis;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import java.io.IOException;
import java.util.concurrent.CancellationException;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;

/**
 * Turns an exception of any earlier stage into a 400. Some combinations of Lucene's filters throw
 * on some texts, and in a log entry any other exception stops every replica at each replay.
 */
final class FailureTranslatingFilter extends TokenFilter {
  FailureTranslatingFilter(TokenStream input) {
    super(input);
  }

  @Override
  public void reset() throws IOException {
    try {
      super.reset();
    } catch (RuntimeException e) {
      throw translateFailure(e);
    }
  }

  @Override
  public boolean incrementToken() throws IOException {
    try {
      return input.incrementToken();
    } catch (RuntimeException e) {
      throw translateFailure(e);
    }
  }

  @Override
  public void end() throws IOException {
    try {
      super.end();
    } catch (RuntimeException e) {
      throw translateFailure(e);
    }
  }

  private static RuntimeException translateFailure(RuntimeException failure) {
    return failure instanceof KavraException || failure instanceof CancellationException
        ? failure
        : new KavraException(
            ErrorType.ILLEGAL_ARGUMENT,
            "the analyzer's combination of filters cannot process the text: " + failure,
            failure);
  }
}
