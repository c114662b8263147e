package com.kavra.search.engine.analysis;

import com.ibm.icu.text.Normalizer2;
import com.kavra.search.model.ErrorType;
import java.io.IOException;
import java.io.Reader;
import org.apache.lucene.analysis.CharFilter;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;

/**
 * Throws a 413 for a text on which ICU normalization takes quadratic time, which would stall every
 * replica's writer (I12). An instance checks one text or token.
 */
final class IcuInputLimiter {
  /** ICU orders a run of combining characters by insertion sort. */
  private static final int MAX_COMBINING_COUNT = 1024;

  private final Normalizer2 normalizer;
  private char previousChar;
  private int combiningCount;

  private IcuInputLimiter(Normalizer2 normalizer) {
    this.normalizer = normalizer;
  }

  /** Checks the input of a character filter. */
  static Reader limitChars(Reader reader, Normalizer2 normalizer) {
    IcuInputLimiter limiter = new IcuInputLimiter(normalizer);
    return new CharFilter(reader) {
      @Override
      public int read(char[] buffer, int offset, int length) throws IOException {
        int count = input.read(buffer, offset, length);
        if (count > 0) {
          limiter.checkChars(buffer, offset, count);
        }
        return count;
      }

      @Override
      protected int correct(int offset) {
        return offset;
      }
    };
  }

  /** Checks the input of a token filter. */
  static TokenStream limitTokens(TokenStream stream, Normalizer2 normalizer) {
    return new TokenFilter(stream) {
      private final CharTermAttribute term = addAttribute(CharTermAttribute.class);

      @Override
      public boolean incrementToken() throws IOException {
        if (!input.incrementToken()) {
          return false;
        }
        if (term.length() > MAX_COMBINING_COUNT) {
          new IcuInputLimiter(normalizer).checkChars(term.buffer(), 0, term.length());
        }
        return true;
      }
    };
  }

  private void checkChars(char[] buffer, int offset, int count) {
    for (int i = offset; i < offset + count; i++) {
      char current = buffer[i];
      if (!Character.isHighSurrogate(current)) {
        int codePoint =
            Character.isSurrogatePair(previousChar, current)
                ? Character.toCodePoint(previousChar, current)
                : current;
        combiningCount = normalizer.hasBoundaryBefore(codePoint) ? 0 : combiningCount + 1;
        if (combiningCount > MAX_COMBINING_COUNT) {
          throw ErrorType.TOO_LARGE.createException(
              "ICU normalization accepts at most %d consecutive combining characters",
              MAX_COMBINING_COUNT);
        }
      }
      previousChar = current;
    }
  }
}
