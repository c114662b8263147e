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
final class ExpansionLimits {
  private static final int MAX_CHAR_COUNT = 256 << 10;

  private ExpansionLimits() {}

  static Reader limitChars(Reader reader) {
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

  static TokenStream limitTokens(TokenStream stream) {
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

  private static void checkCharCount(long charCount) {
    if (charCount > MAX_CHAR_COUNT) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "each tokenizer and filter of an analyze request may produce at most %d characters",
          MAX_CHAR_COUNT);
    }
  }
}
