package com.kavra.search.engine.analysis;

import com.kavra.search.model.ErrorType;
import java.io.IOException;
import java.io.Reader;
import org.apache.lucene.analysis.CharFilter;
import org.apache.lucene.analysis.FilteringTokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;

/**
 * Bounds the output of each stage of a chain that a request defines. Stages multiply each other's
 * output, and a last one that drops it all would hide that from a limit on the result.
 */
record ExpansionLimits(int maxCharCount) {
  private static final int MAX_CHAR_COUNT = 256 << 10;

  /** Finding all matches of an expression can take time quadratic in the text. */
  private static final int MAX_MATCHED_CHAR_COUNT = 512;

  /** Returns the limits of a chain that has {@code patternCount} regular expressions. */
  static ExpansionLimits forChain(long patternCount) {
    return new ExpansionLimits(
        patternCount == 0
            ? MAX_CHAR_COUNT
            : (int) (MAX_MATCHED_CHAR_COUNT / Math.sqrt((double) patternCount)));
  }

  Reader limitChars(Reader reader) {
    return new CharFilter(reader) {
      private long charCount;

      @Override
      public int read(char[] buffer, int offset, int length) throws IOException {
        int count = input.read(buffer, offset, length);
        charCount += count;
        checkCharCount(charCount);
        return count;
      }

      @Override
      protected int correct(int offset) {
        return offset;
      }
    };
  }

  TokenStream limitTokens(TokenStream stream) {
    return new FilteringTokenFilter(stream) {
      private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
      private long charCount;

      @Override
      protected boolean accept() {
        charCount += 1 + term.length();
        checkCharCount(charCount);
        return true;
      }
    };
  }

  private void checkCharCount(long charCount) {
    if (charCount > maxCharCount) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "the text and each stage of this analyze request may produce at most %d characters",
          maxCharCount);
    }
  }
}
