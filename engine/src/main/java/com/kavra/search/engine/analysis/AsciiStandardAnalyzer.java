package com.kavra.search.engine.analysis;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/**
 * The {@code standard} analyzer for ASCII text: the word boundary rules of Unicode Standard Annex
 * 29 that apply to ASCII, then lowercasing. It produces the tokens of Lucene's {@code
 * StandardAnalyzer}, several times faster.
 */
final class AsciiStandardAnalyzer {
  private static final int MAX_TOKEN_LENGTH = 255;

  private static final int LETTER = 1;
  private static final int DIGIT = 2;
  private static final int UNDERSCORE = 4;
  private static final int WORD_CHARACTER = LETTER | DIGIT | UNDERSCORE;

  /** Shifted left by this, LETTER or DIGIT marks punctuation that joins two such characters. */
  private static final int JOINER_SHIFT = 3;

  private static final byte[] CLASSES = createClasses();

  private AsciiStandardAnalyzer() {}

  /** Analyzes {@code text} and returns true, or returns false without a call to {@code sink}. */
  static boolean tryAnalyze(String text, TokenSink sink) {
    byte[] bytes = text.getBytes(UTF_8);
    if (bytes.length != text.length() || mayHaveLongToken(bytes)) {
      return false;
    }
    for (int i = 0; i < bytes.length; i++) {
      int character = bytes[i];
      // Adds 32 to A to Z. Free of branches, so that the loop is vectorized.
      bytes[i] = (byte) (character | ((('A' - 1 - character) & (character - 'Z' - 1)) >> 8 & 32));
    }
    int position = 0;
    while (position < bytes.length) {
      int start = position;
      int seenClasses = 0;
      while (position < bytes.length) {
        int characterClass = CLASSES[bytes[position] & 0x7F];
        if ((characterClass & WORD_CHARACTER) == 0
            && (characterClass == 0 || position == start || !joinsNeighbors(bytes, position))) {
          break;
        }
        seenClasses |= characterClass;
        position++;
      }
      if ((seenClasses & (LETTER | DIGIT)) != 0) {
        sink.addToken(bytes, start, position - start, 1);
      }
      position++;
    }
    return true;
  }

  private static boolean joinsNeighbors(byte[] bytes, int position) {
    return position + 1 < bytes.length
        && (CLASSES[bytes[position]] >> JOINER_SHIFT
                & CLASSES[bytes[position - 1]]
                & CLASSES[bytes[position + 1]])
            != 0;
  }

  /** Returns whether a run without a space is long enough for Lucene to split it. */
  private static boolean mayHaveLongToken(byte[] bytes) {
    int runStart = 0;
    while (runStart + MAX_TOKEN_LENGTH <= bytes.length) {
      int lastSpace = runStart + MAX_TOKEN_LENGTH - 1;
      while (lastSpace >= runStart && bytes[lastSpace] != ' ') {
        lastSpace--;
      }
      if (lastSpace < runStart) {
        return true;
      }
      runStart = lastSpace + 1;
    }
    return false;
  }

  private static byte[] createClasses() {
    byte[] classes = new byte[128];
    Arrays.fill(classes, 'a', 'z' + 1, (byte) LETTER);
    Arrays.fill(classes, '0', '9' + 1, (byte) DIGIT);
    classes['_'] = UNDERSCORE;
    classes[':'] = LETTER << JOINER_SHIFT;
    classes[','] = DIGIT << JOINER_SHIFT;
    classes[';'] = DIGIT << JOINER_SHIFT;
    classes['.'] = (LETTER | DIGIT) << JOINER_SHIFT;
    classes['\''] = (LETTER | DIGIT) << JOINER_SHIFT;
    return classes;
  }
}
