package com.kavra.search.engine.analysis;

import java.io.IOException;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.AnalyzerWrapper;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;

/** Ends a text once its tokens have over {@code maxLength} characters, with a separator each. */
final class LengthLimitingAnalyzer extends AnalyzerWrapper {
  private final Analyzer delegate;
  private final long maxLength;

  LengthLimitingAnalyzer(Analyzer delegate, long maxLength) {
    super(GLOBAL_REUSE_STRATEGY);
    this.delegate = delegate;
    this.maxLength = maxLength;
  }

  @Override
  protected Analyzer getWrappedAnalyzer(String fieldName) {
    return delegate;
  }

  @Override
  protected TokenStreamComponents wrapComponents(
      String fieldName, TokenStreamComponents components) {
    return new TokenStreamComponents(
        components.getSource(),
        new TokenFilter(components.getTokenStream()) {
          private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
          private long length;

          @Override
          public boolean incrementToken() throws IOException {
            if (length > maxLength || !input.incrementToken()) {
              return false;
            }
            length += term.length() + 1;
            return true;
          }

          @Override
          public void reset() throws IOException {
            super.reset();
            length = 0;
          }
        });
  }
}
