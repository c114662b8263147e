package com.kavra.search.engine.analysis;

import java.io.IOException;
import java.util.function.UnaryOperator;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.jspecify.annotations.Nullable;

/**
 * Gives the tokens of Lucene's {@code NGramTokenFilter}. That one finds each gram by counting code
 * points from the start of its token, which takes minutes for a long value after the {@code
 * keyword} tokenizer.
 */
final class GramFilter extends TokenFilter {
  private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
  private final PositionIncrementAttribute increment =
      addAttribute(PositionIncrementAttribute.class);
  private final int minLength;
  private final int maxLength;
  private final boolean preservesOriginal;
  private @Nullable State originalState;
  private String original = "";
  private boolean isOriginalPending;
  private int pendingIncrement;

  /** The char index of the next gram, its length, and the code points from there to the end. */
  private int start;

  private int length;
  private int remainingLength;

  private GramFilter(TokenStream input, int minLength, int maxLength, boolean preservesOriginal) {
    super(input);
    this.minLength = minLength;
    this.maxLength = maxLength;
    this.preservesOriginal = preservesOriginal;
  }

  static UnaryOperator<TokenStream> createFilter(ComponentParameters parameters) {
    parameters.checkSupported("min_gram", "max_gram", "preserve_original");
    int minLength = parameters.getInt("min_gram", 1, 1, Tokenizers.MAX_TOKEN_LENGTH);
    int maxLength = parameters.getInt("max_gram", 2, minLength, Tokenizers.MAX_TOKEN_LENGTH);
    boolean preservesOriginal = parameters.getBoolean("preserve_original", false);
    return stream -> new GramFilter(stream, minLength, maxLength, preservesOriginal);
  }

  @Override
  public boolean incrementToken() throws IOException {
    while (remainingLength < minLength && !isOriginalPending) {
      if (!input.incrementToken()) {
        return false;
      }
      startToken();
    }
    restoreState(originalState);
    increment.setPositionIncrement(pendingIncrement);
    pendingIncrement = 0;
    if (remainingLength < minLength) {
      isOriginalPending = false;
      term.append(original);
      return true;
    }
    term.append(original, start, original.offsetByCodePoints(start, length));
    if (++length > Math.min(maxLength, remainingLength)) {
      start = original.offsetByCodePoints(start, 1);
      length = minLength;
      remainingLength--;
    }
    return true;
  }

  @Override
  public void reset() throws IOException {
    super.reset();
    remainingLength = 0;
    isOriginalPending = false;
    pendingIncrement = 0;
  }

  @Override
  public void end() throws IOException {
    super.end();
    increment.setPositionIncrement(pendingIncrement);
    original = "";
  }

  private void startToken() {
    original = term.toString();
    term.setEmpty();
    originalState = captureState();
    pendingIncrement += increment.getPositionIncrement();
    start = 0;
    length = minLength;
    remainingLength = original.codePointCount(0, original.length());
    isOriginalPending =
        preservesOriginal && (remainingLength < minLength || remainingLength > maxLength);
  }
}
